package io.leeway.coordinator.evaluation;

import io.leeway.model.metric.Interval;

/**
 * What probes of one term are to achieve.
 *
 * @param interval the interval that is too wide
 * @param ticks the width to which the members that reported are to narrow it
 */
record ProbeTarget(Interval interval, double ticks) {
  /** One that serves both. */
  ProbeTarget and(ProbeTarget other) {
    return new ProbeTarget(interval.hull(other.interval), Math.min(ticks, other.ticks));
  }
}
