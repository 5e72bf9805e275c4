package io.leeway.link;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a relay passes on between beats, for estimates and notices. It is evidence for no answer.
 *
 * @param beatUs the beat since which sums have changed
 * @param movesHeard how many the relay has received since it last said, passed on or not
 * @param othersHeard likewise, of alarms and of reports for instants between beats
 */
public record Moves(
    long session,
    long beatUs,
    int movesHeard,
    int othersHeard,
    List<OfSource> sources,
    List<OfZone> zone)
    implements Frame {
  /** Each move costs a coordinator a look at every subject of its gauge. */
  private static final int MOST_READ = 10_000;

  /**
   * One source's move.
   *
   * @param value what it is now; NaN if that is not known
   * @param change what is to be added to each sum that it is in
   * @param spikeAt when the source held the value, if that may be news to a max or a min
   */
  public record OfSource(
      int position, int metric, double value, float change, @Nullable TimeInterval spikeAt) {
    /** The same move, for a frame whose sums start from a later beat. */
    public OfSource withoutChange() {
      return new OfSource(position, metric, value, 0, spikeAt);
    }

    void write(WireWriter out) {
      out.unsigned(position).unsigned(metric).float64(value).float32(change);
      out.optional(spikeAt, (when, o) -> o.bracket(when));
    }

    static OfSource read(WireReader in) {
      return new OfSource(
          in.index(), in.index(), in.float64(), in.float32(), in.optional(WireReader::bracket));
    }
  }

  /** Every source's value of a metric has risen by this share of what it was at the beat. */
  public record OfZone(int metric, float share) {
    void write(WireWriter out) {
      out.unsigned(metric).float32(share);
    }

    static OfZone read(WireReader in) {
      return new OfZone(in.index(), in.float32());
    }
  }

  /**
   * Returns as many of the moves as a coordinator will read. It refuses any of a source or a metric
   * that the session does not have.
   */
  public Moves checked(int sourceCount, int metricCount) {
    for (OfSource move : sources) {
      require(move.position() < sourceCount && move.metric() < metricCount, "an unknown gauge");
    }
    zone.forEach(move -> require(move.metric() < metricCount, "an unknown metric"));
    return new Moves(
        session,
        beatUs,
        movesHeard,
        othersHeard,
        sources.subList(0, Math.min(sources.size(), MOST_READ)),
        zone.subList(0, Math.min(zone.size(), Roster.MAX_METRICS)));
  }

  @Override
  public int reports() {
    Set<Integer> moved = new HashSet<>();
    sources.forEach(move -> moved.add(move.position()));
    return moved.size() + Math.min(1, zone.size());
  }

  @Override
  public void write(WireWriter out) {
    out.unsigned(session).signed(beatUs).unsigned(movesHeard).unsigned(othersHeard);
    out.list(sources, OfSource::write).list(zone, OfZone::write);
  }

  static Moves read(WireReader in) {
    return new Moves(
        in.unsigned(),
        in.signed(),
        in.index(),
        in.index(),
        in.list(OfSource::read),
        in.list(OfZone::read));
  }
}
