package io.leeway.relay.evidence;

import io.leeway.model.membership.RunState;
import io.leeway.model.membership.UndescribedRun;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.number.Range;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What one source last told of each of its gauges. It outlasts a session, so that the next can
 * compare a silent source with the ranges that it assumes, which may be narrower.
 */
public final class LastHeard {
  /** The gauge was somewhere in a range, no later than a time. */
  record Held(Range range, long untilUs) {}

  private final Map<String, Held> byGauge = new HashMap<>();

  /** A known reading replaces whatever was held before its instant. */
  public void onReport(SourceReport said) {
    List<String> gauges = said.gauges();
    long instantUs = said.report().instantUs();
    for (int gauge = 0; gauge < gauges.size(); gauge++) {
      Reading reading = said.report().readings().get(gauge);
      if (reading.isKnown()) {
        byGauge.merge(
            gauges.get(gauge),
            new Held(new Range(reading.lo(), reading.hi()), instantUs),
            (earlier, fresh) -> earlier.untilUs() < instantUs ? fresh : both(earlier, fresh));
      }
    }
    forgetAllBut(gauges);
  }

  public void onMove(List<String> gauges, Move move) {
    if (!Double.isNaN(move.value())) {
      byGauge.merge(gauges.get(move.gauge()), heldBy(move), LastHeard::both);
      forgetAllBut(gauges);
    }
  }

  /** Another relay has been hearing the source, and may know better. */
  public void forget() {
    byGauge.clear();
  }

  /**
   * Compares the values with the ranges that are assumed of a run that the roster does not
   * describe.
   */
  public UndescribedRun compare(Member member, RunState state, List<Metric> metrics) {
    UndescribedRun run = new UndescribedRun(member, state);
    for (Metric metric : metrics) {
      Held held = byGauge.get(metric.name());
      if (held != null) {
        Range assumed = member.assumedRange(metric);
        run.noteCompared(
            metric, held.range().lo() < assumed.lo(), held.range().hi() > assumed.hi());
      }
    }
    return run;
  }

  Map<String, Held> byGauge() {
    return byGauge;
  }

  private static Held heldBy(Move move) {
    return new Held(new Range(move.value(), move.value()), move.when().latestUs());
  }

  private static Held both(Held one, Held other) {
    return new Held(one.range().hull(other.range()), Math.max(one.untilUs(), other.untilUs()));
  }

  private void forgetAllBut(List<String> gauges) {
    if (byGauge.size() > gauges.size()) {
      byGauge.keySet().retainAll(gauges);
    }
  }
}
