package io.leeway.simulation.invariant;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Result;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.truth.TrueSteps;
import io.leeway.simulation.truth.TrueSteps.Span;

/**
 * A window over answers holds the function of the true steps. A step that the coordinators once had
 * is never taken for a gap, and is still there after the loss of any one disk.
 */
public final class TrueWindows {
  /** The truth here is rounded to floating point. */
  private static final double ROUNDING = 1e-12;

  /** A tolerant window may lack one step in so many. */
  private static final int STEPS_PER_GAP = 20;

  private final TrueSteps steps;

  public TrueWindows(TrueSteps steps) {
    this.steps = steps;
  }

  /** Checks a window's value, of which the truth is given. */
  public void checkValue(Result result, double truth, Span span, Object answer) {
    Range range = result.range();
    double slack = ROUNDING * Math.abs(truth);
    require(
        range == null || (range.lo() <= truth + slack && truth - slack <= range.hi()),
        "the true value, " + truth + ", is outside the range",
        answer);
    require(
        result.actOn() == null || lacksOnlyUnseen(result, span),
        "it is usable without a step that was seen",
        answer);
  }

  /** Checks an alert on whether the greatest step of an expression is above a level. */
  public void checkPeak(Result result, String expression, long level, Span span, Object answer) {
    boolean holds = steps.of(expression, span).getMax() > level;
    if (result.alert() == AlertState.FIRING) {
      require(holds, "it is wrongly firing", answer);
    } else if (result.alert() == AlertState.CLEAR && holds) {
      require(
          requireNonNull(result.alertDecision()).basis() != Basis.ALL,
          "it is wrongly clear",
          answer);
      require(!steps.wasSeenAbove(expression, level, span), "a lost step has cleared it", answer);
    }
  }

  /** Checks a tolerant window while all is calm, and no two disks have failed together. */
  public void checkKept(Result result, Span span, Object answer) {
    require(lacksOnlyUnseen(result, span), "it lacks a step that was seen", answer);
    require(
        result.actOn() != null || STEPS_PER_GAP * steps.unseenIn(span) > span.until() - span.from(),
        "it is not usable, although it has few gaps",
        answer);
  }

  private boolean lacksOnlyUnseen(Result result, Span span) {
    long missingUs = result.coverage().gaps().missingUs();
    return missingUs == 0 || missingUs <= steps.unseenIn(span) * steps.stepUs();
  }

  private void require(boolean kept, String complaint, Object answer) {
    if (!kept) {
      throw new Violation(this, complaint + ": " + answer);
    }
  }
}
