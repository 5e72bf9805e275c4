package io.leeway.simulation.trial;

import io.leeway.core.answer.Answer;

/**
 * How much was checked. A trial in which nothing is bounded would keep every promise too easily.
 */
public record Tally(long faults, long bounded, long widened, long unavailable, long notices) {
  static final Tally NONE = new Tally(0, 0, 0, 0, 0);
  static final Tally FAULT = new Tally(1, 0, 0, 0, 0);
  static final Tally NOTICE = new Tally(0, 0, 0, 0, 1);

  static Tally of(Answer answer) {
    return switch (answer.status()) {
      case BOUNDED -> new Tally(0, 1, 0, 0, 0);
      case WIDENED -> new Tally(0, 0, 1, 0, 0);
      case UNAVAILABLE -> new Tally(0, 0, 0, 1, 0);
    };
  }

  Tally plus(Tally other) {
    return new Tally(
        faults + other.faults,
        bounded + other.bounded,
        widened + other.widened,
        unavailable + other.unavailable,
        notices + other.notices);
  }
}
