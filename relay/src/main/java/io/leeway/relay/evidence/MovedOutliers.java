package io.leeway.relay.evidence;

import io.leeway.link.Assignment;
import io.leeway.link.evidence.Outliers;
import io.leeway.model.metric.Metric;
import io.leeway.protocol.datagram.Move;
import io.leeway.protocol.number.Range;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Remembers the sources that have told of a value outside their range between beats, until a report
 * of a later instant gives that gauge. A server may well die between its spike and its next report.
 */
final class MovedOutliers {
  private final Assignment assignment;
  private final Map<Integer, Outliers> byMetric = new HashMap<>();

  /** By position, the latest time at which such a value may have been held. */
  private final long[] heldAtUs;

  MovedOutliers(Assignment assignment) {
    this.assignment = assignment;
    this.heldAtUs = new long[assignment.sources().size()];
  }

  void onMove(int source, String gauge, Move move) {
    List<Metric> metrics = assignment.metrics();
    for (int metric = 0; metric < metrics.size(); metric++) {
      if (metrics.get(metric).name().equals(gauge)) {
        Range assumed = metrics.get(metric).assumedRange(assignment.sources().get(source).limits());
        boolean isAbove = move.value() > assumed.hi();
        if (isAbove || move.value() < assumed.lo()) {
          Outliers outliers = byMetric.computeIfAbsent(metric, Outliers::none);
          (isAbove ? outliers.above() : outliers.below()).set(source);
          heldAtUs[source] = Math.max(heldAtUs[source], move.when().latestUs());
        }
      }
    }
  }

  /** Returns those that still stand, given the sources whose gauge is known at an instant. */
  Outliers remaining(int metric, BitSet measured, long instantUs) {
    Outliers outliers = byMetric.get(metric);
    if (outliers == null) {
      return Outliers.none(metric);
    }
    BitSet heardSince = new BitSet();
    outliers.all().stream()
        .filter(source -> measured.get(source) && heldAtUs[source] < instantUs)
        .forEach(heardSince::set);
    byMetric.put(metric, outliers.besides(heardSince));
    return outliers.besides(heardSince);
  }
}
