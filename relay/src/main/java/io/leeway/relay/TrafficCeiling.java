package io.leeway.relay;

/**
 * Limits what a zone sends beyond the digests that its answers need, whatever its data, clocks and
 * bounds. Moves give way first, and then probes. See journal/traffic-ceiling.md.
 *
 * <p>The unit is the zone's quota: what it would send in a beat with no filters, which is one
 * report for each group.
 */
final class TrafficCeiling {
  /** A zone with few groups may still send 6% of what its sources would stream. */
  private static final double REPORTS_PER_SOURCE_SECOND = 0.3;

  private static final double LEAST_REPORTS_PER_SECOND = 36;

  /** Probes are answered while the zone sends no more than so many quotas a beat. */
  private static final double QUOTAS_WITH_PROBES = 1.5;

  /** A surge may go over either limit by so many quotas in all. */
  private static final double BURST = 3;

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
}
