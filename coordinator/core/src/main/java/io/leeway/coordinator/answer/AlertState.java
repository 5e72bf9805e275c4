package io.leeway.coordinator.answer;

import io.leeway.model.formula.Truth;

/** Whether an alert's condition holds. From the least alarming to the most. */
public enum AlertState {
  /** It certainly does not. */
  CLEAR,
  /** The evidence allows either. */
  UNKNOWN,
  /** It certainly does. */
  FIRING;

  /** By one instant alone. */
  public static AlertState of(Truth condition) {
    return switch (condition) {
      case FALSE -> CLEAR;
      case UNKNOWN -> UNKNOWN;
      case TRUE -> FIRING;
    };
  }
}
