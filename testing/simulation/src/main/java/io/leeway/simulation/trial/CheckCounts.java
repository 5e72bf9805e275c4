package io.leeway.simulation.trial;

import io.leeway.coordinator.answer.Answer;

/**
 * How much was checked. A trial in which nothing is bounded would keep every promise too easily.
 */
public record CheckCounts(
    long faults, long bounded, long widened, long unavailable, long notices, long estimates) {
  static final CheckCounts NONE = new CheckCounts(0, 0, 0, 0, 0, 0);
  static final CheckCounts FAULT = new CheckCounts(1, 0, 0, 0, 0, 0);
  static final CheckCounts NOTICE = new CheckCounts(0, 0, 0, 0, 1, 0);
  static final CheckCounts ESTIMATE = new CheckCounts(0, 0, 0, 0, 0, 1);

  static CheckCounts of(Answer answer) {
    return switch (answer.status()) {
      case BOUNDED -> new CheckCounts(0, 1, 0, 0, 0, 0);
      case WIDENED -> new CheckCounts(0, 0, 1, 0, 0, 0);
      case UNAVAILABLE -> new CheckCounts(0, 0, 0, 1, 0, 0);
    };
  }

  CheckCounts plus(CheckCounts other) {
    return new CheckCounts(
        faults + other.faults,
        bounded + other.bounded,
        widened + other.widened,
        unavailable + other.unavailable,
        notices + other.notices,
        estimates + other.estimates);
  }
}
