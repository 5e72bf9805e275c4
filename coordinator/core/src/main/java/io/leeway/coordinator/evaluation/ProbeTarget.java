package io.leeway.coordinator.evaluation;

import io.leeway.coordinator.probe.ProbePlanner.Pacing;
import io.leeway.model.metric.Interval;

/**
 * What probes of one term are to achieve.
 *
 * @param interval the interval that is too wide
 * @param ticks the width to which the members that reported are to narrow it
 * @param safeTicks a width that costs more probes, and is less likely to need a second pass
 */
record ProbeTarget(Interval interval, double ticks, double safeTicks) {
  ProbeTarget(Interval interval, double ticks) {
    this(interval, ticks, ticks);
  }

  /** The width to aim for in the time that is left. */
  double aim(Pacing pacing) {
    return pacing.hasTimeForTwoPasses() ? ticks : safeTicks;
  }

  /** One that serves both. */
  ProbeTarget and(ProbeTarget other) {
    return new ProbeTarget(
        interval.hull(other.interval),
        Math.min(ticks, other.ticks),
        Math.min(safeTicks, other.safeTicks));
  }
}
