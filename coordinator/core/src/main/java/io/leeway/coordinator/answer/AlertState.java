package io.leeway.coordinator.answer;

import io.leeway.model.metric.Range;
import io.leeway.model.metric.Threshold;
import org.jspecify.annotations.Nullable;

/** Whether an alert's condition holds. From the least alarming to the most. */
public enum AlertState {
  /** It certainly does not. */
  CLEAR,
  /** The evidence allows either. */
  UNKNOWN,
  /** It certainly does. */
  FIRING;

  /** By one instant alone, at which the value is in this range or, if that is null, anywhere. */
  public static AlertState of(Threshold threshold, @Nullable Range range) {
    if (range == null || threshold.passes(range.lo()) != threshold.passes(range.hi())) {
      return UNKNOWN;
    }
    return threshold.passes(range.lo()) ? FIRING : CLEAR;
  }
}
