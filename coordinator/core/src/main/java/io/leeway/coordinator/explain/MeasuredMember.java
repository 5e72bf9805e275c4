package io.leeway.coordinator.explain;

import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;

/**
 * One metric of one member.
 *
 * @param reading in ticks, and widened by the uncertainty about the time
 * @param noise its typical move from beat to beat, in the metric's unit
 */
record MeasuredMember(String id, int zone, Metric metric, Interval reading, double noise) {
  double value() {
    return reading.middle() * metric.tick();
  }
}
