package io.leeway.coordinator.explain;

import io.leeway.protocol.number.Range;

/**
 * One gauge of one member.
 *
 * @param reading its value at the last beat, widened by the uncertainty about the time
 * @param noise the deviation of its move from one beat to the next
 */
record MeasuredMember(String id, int zone, Range reading, double noise) {
  double value() {
    return reading.middle();
  }
}
