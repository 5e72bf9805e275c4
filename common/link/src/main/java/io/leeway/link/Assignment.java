package io.leeway.link;

import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Fingerprint;
import io.leeway.model.roster.Member;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.List;

/**
 * Gives a relay its zone's roster, and starts a session in which nothing has been said yet. Later
 * frames of the session name sources and metrics by their positions here.
 *
 * @param active false for the relay that stands by
 * @param spreadUs over how long after a beat the whole fleet reports
 */
public record Assignment(
    long session,
    boolean active,
    Timetable timetable,
    long spreadUs,
    List<Metric> metrics,
    List<Enrolled> sources)
    implements Frame {

  /**
   * A source, with {@link io.leeway.model.roster.Member#fingerprint} of its labels.
   *
   * @param lostGauges the declared metrics that only its earlier agents had as gauges
   * @param salt that of the key that it enrolled with
   * @param fingerprintOfLabels that of its labels alone, or zero if it is not given
   */
  public record Enrolled(
      String id,
      Fingerprint fingerprint,
      Limits limits,
      List<String> lostGauges,
      long salt,
      long fingerprintOfLabels) {
    /** Stands at each position that no source has. */
    public static final Enrolled VACANT = new Enrolled("", Fingerprint.NONE, Limits.NONE);

    /** Of a source that has lost no gauge. */
    public Enrolled(String id, Fingerprint fingerprint, Limits limits) {
      this(id, fingerprint, limits, List.of(), 0, 0);
    }

    /** Whether the roster chose it as a member by labels that its agent no longer has. */
    public boolean isRelabelled(Member stated, Fingerprint statedFingerprint) {
      return !statedFingerprint.equals(fingerprint)
          && fingerprintOfLabels != 0
          && fingerprintOfLabels != stated.fingerprintOfLabels();
    }

    public boolean isVacant() {
      return id.isEmpty();
    }

    void write(WireWriter out) {
      fingerprint.write(out.text(id));
      limits.write(out);
      out.texts(lostGauges).unsigned(salt).unsigned(fingerprintOfLabels);
    }

    static Enrolled read(WireReader in) {
      return new Enrolled(
          in.text(),
          Fingerprint.read(in),
          Limits.read(in),
          in.texts(),
          in.unsigned(),
          in.unsigned());
    }
  }

  /** Returns the positions that have sources. */
  public BitSet occupied() {
    BitSet occupied = new BitSet();
    for (int position = 0; position < sources.size(); position++) {
      occupied.set(position, !sources.get(position).isVacant());
    }
    return occupied;
  }

  public Assignment withSources(List<Enrolled> roster) {
    return new Assignment(session, active, timetable, spreadUs, metrics, roster);
  }

  @Override
  public void write(WireWriter out) {
    out.unsigned(session)
        .flag(active)
        .unsigned(timetable.leaseUs())
        .unsigned(spreadUs)
        .list(metrics, Metric::write);
    out.list(sources, Enrolled::write);
  }

  static Assignment read(WireReader in) {
    return new Assignment(
        in.unsigned(),
        in.flag(),
        new Timetable(in.unsigned()),
        Math.max(ReportTimes.SPREAD_US, Math.min(ReportTimes.WIDEST_SPREAD_US, in.unsigned())),
        in.list(Metric::read),
        in.list(Enrolled::read));
  }
}
