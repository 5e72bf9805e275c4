package io.leeway.relay;

import io.leeway.link.Probe;
import io.leeway.link.evidence.Layout;
import io.leeway.protocol.datagram.ExpressionOrder;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Limits what a zone sends beyond the digests that its answers need, whatever its data, clocks and
 * bounds. Moves give way first, and then probes. See journal/traffic-ceiling.md.
 *
 * <p>The unit is the zone's quota: what it would send in a beat with no filters, which is one
 * report for each group. What is left for probes when digests take a whole quota belongs to the
 * tokens in equal parts, so one token's probes cannot use up another's.
 */
final class TrafficCeiling {
  /** A zone with few groups may still send 6% of what its sources would stream. */
  private static final double REPORTS_PER_SOURCE_SECOND = 0.3;

  private static final double LEAST_REPORTS_PER_SECOND = 36;

  /** Probes are answered while the zone sends no more than so many quotas a beat. */
  private static final double QUOTAS_WITH_PROBES = 1.5;

  /** A surge may go over either limit by so many quotas in all. */
  private static final double BURST = 3;

  /** So many quotas a beat are left for probes, however much the digests take. */
  private static final double FOR_PROBES = QUOTAS_WITH_PROBES - 1;

  /** By token, how many quotas its probes have taken beyond its part. */
  private final Map<Integer, Double> overByToken = new HashMap<>();

  private double overForMoves;
  private double overForProbes;
  private long drainedAtUs;
  private double quota = Double.POSITIVE_INFINITY;

  TrafficCeiling(long nowUs) {
    this.drainedAtUs = nowUs;
  }

  /** Lets time pass for a zone of this size. */
  void advance(int sources, int groups, long beatUs, long nowUs) {
    double beats = (double) (nowUs - drainedAtUs) / beatUs;
    overForMoves = Math.max(0, overForMoves - beats);
    overForProbes = Math.max(0, overForProbes - QUOTAS_WITH_PROBES * beats);
    if (!overByToken.isEmpty()) {
      double part = FOR_PROBES * beats / overByToken.size();
      overByToken.replaceAll((token, over) -> over - part);
      overByToken.values().removeIf(over -> over <= 0);
    }
    drainedAtUs = nowUs;
    double perSecond = Math.max(REPORTS_PER_SOURCE_SECOND * sources, LEAST_REPORTS_PER_SECOND);
    quota = Math.max(groups, perSecond * beatUs / 1e6);
  }

  /** Counts a frame, and the reports in it. An excess is forgotten within a few calm beats. */
  void onSent(int reports) {
    double quotas = (1 + reports) / quota;
    overForMoves = Math.min(2 * BURST, overForMoves + quotas);
    overForProbes = Math.min(2 * BURST, overForProbes + quotas);
  }

  boolean allowsMoves() {
    return overForMoves < BURST;
  }

  boolean allowsProbes() {
    return overForProbes < BURST + QUOTAS_WITH_PROBES;
  }

  /** Returns those of a probe's requests that are to be answered, and charges their tokens. */
  List<Probe.Request> admit(List<Probe.Request> requests, Layout layout) {
    Map<Integer, BitSet> groups = new HashMap<>();
    for (Probe.Request request : requests) {
      groups
          .computeIfAbsent(layout.token(request.number()), first -> new BitSet())
          .set(layout.groupNumber(request.number()));
    }
    groups.keySet().removeIf(token -> !allowsProbes() && !isWithinItsPart(token));
    groups.forEach(
        (token, asked) -> {
          double over = overByToken.getOrDefault(token, 0.0) + (1 + asked.cardinality()) / quota;
          overByToken.put(token, Math.min(BURST, over));
        });
    return requests.stream()
        .filter(request -> groups.containsKey(layout.token(request.number())))
        .toList();
  }

  /** Questions have no part, and get only what standing queries leave. */
  private boolean isWithinItsPart(int token) {
    return token != ExpressionOrder.TOKEN_OF_QUESTIONS
        && overByToken.getOrDefault(token, 0.0) < FOR_PROBES;
  }
}
