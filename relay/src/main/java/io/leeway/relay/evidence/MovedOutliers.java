package io.leeway.relay.evidence;

import io.leeway.link.Assignment;
import io.leeway.link.evidence.Outliers;
import io.leeway.model.metric.Metric;
import io.leeway.protocol.number.Range;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Remembers the sources that have told of a value outside their range between beats or before this
 * session, until a report of a later instant gives that gauge. A server may well die between its
 * spike and its next report.
 */
final class MovedOutliers {
  private final Assignment assignment;
  private final Map<Integer, Outliers> byMetric = new HashMap<>();

  private final Map<Integer, BitSet> compared = new HashMap<>();

  /** By position, the latest time at which such a value may have been held. */
  private final long[] heldAtUs;

  MovedOutliers(Assignment assignment) {
    this.assignment = assignment;
    this.heldAtUs = new long[assignment.sources().size()];
  }

  void compare(int source, LastHeard heard) {
    List<Metric> metrics = assignment.metrics();
    for (int metric = 0; metric < metrics.size(); metric++) {
      LastHeard.Held held = heard.of(metrics.get(metric).name());
      if (held != null) {
        compared.computeIfAbsent(metric, first -> new BitSet()).set(source);
        Range assumed = metrics.get(metric).assumedRange(assignment.sources().get(source).limits());
        boolean isAbove = held.range().hi() > assumed.hi();
        boolean isBelow = held.range().lo() < assumed.lo();
        if (isAbove || isBelow) {
          Outliers outliers = byMetric.computeIfAbsent(metric, Outliers::none);
          outliers.above().set(source, isAbove);
          outliers.below().set(source, isBelow);
          heldAtUs[source] = Math.max(heldAtUs[source], held.untilUs());
        }
      }
    }
  }

  /** Returns the sources whose last value has been compared, but for some. */
  BitSet comparedBesides(int metric, BitSet measured) {
    BitSet rest = (BitSet) compared.getOrDefault(metric, new BitSet()).clone();
    rest.andNot(measured);
    return rest;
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
