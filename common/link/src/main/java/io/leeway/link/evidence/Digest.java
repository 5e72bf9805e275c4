package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Ticks;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A relay's evidence about one instant, as a difference from what it has said in this session. More
 * digests for the instant may follow, as late reports come in and probes are answered.
 *
 * @param first the first of this instant. Later ones build on it, and prove nothing without it
 * @param present the sources that vouched for the instant: each is inside the filter last passed on
 * @param twins the sources that are left out because two agents claim them
 * @param complete no more reports are expected
 * @param scaleFactors scale every centre, before the updates set some of them anew
 * @param plan the id of the plan whose pools are meant
 * @param kept the pools of that plan whose present sources, less those updated for this instant,
 *     add up to their centres give or take the slack
 * @param sums what a probe asked for
 */
public record Digest(
    long session,
    long sentAtUs,
    long instantUs,
    boolean first,
    BitSet present,
    BitSet twins,
    boolean complete,
    List<ScaleFactor> scaleFactors,
    List<Update> updates,
    long plan,
    BitSet kept,
    List<Sum> sums)
    implements Frame {

  /** The whole zone's values of a metric have moved by about this factor. */
  public record ScaleFactor(int metric, float factor) {
    public long scale(long centre) {
      return Ticks.clamp(Math.round(centre * (double) factor));
    }

    void write(WireWriter out) {
      out.unsigned(metric).float32(factor);
    }

    static ScaleFactor read(WireReader in) {
      return new ScaleFactor(in.index(), in.float32());
    }
  }

  /** A source's sample of each metric, or null where its value is unknown. */
  public record Update(int position, List<@Nullable Sample> samples) {
    void write(WireWriter out) {
      out.unsigned(position).unsigned(samples.size());
      samples.forEach(sample -> out.optional(sample, Sample::write));
    }

    static Update read(WireReader in) {
      int position = in.index();
      List<@Nullable Sample> samples = new ArrayList<>();
      for (int left = in.length(); left > 0; left--) {
        samples.add(in.optional(Sample::read));
      }
      return new Update(position, samples);
    }
  }

  /** The sum of the readings of a whole group. */
  public record Sum(SourceSet group, Interval value) {
    void write(WireWriter out) {
      group.write(out);
      value.write(out);
    }

    static Sum read(WireReader in) {
      return new Sum(SourceSet.read(in), Interval.read(in));
    }
  }

  @Override
  public int reports() {
    return updates.size() + sums.size() + (scaleFactors.isEmpty() ? 0 : 1);
  }

  @Override
  public void write(WireWriter out) {
    out.unsigned(session).signed(sentAtUs).signed(instantUs).flag(first);
    out.bits(present).bits(twins).flag(complete);
    out.list(scaleFactors, ScaleFactor::write).list(updates, Update::write);
    out.unsigned(plan).bits(kept).list(sums, Sum::write);
  }

  public static Digest read(WireReader in) {
    return new Digest(
        in.unsigned(),
        in.signed(),
        in.signed(),
        in.flag(),
        in.bits(),
        in.bits(),
        in.flag(),
        in.list(ScaleFactor::read),
        in.list(Update::read),
        in.unsigned(),
        in.bits(),
        in.list(Sum::read));
  }
}
