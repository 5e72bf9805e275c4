package io.leeway.agent.series.window;

import static io.leeway.agent.series.value.Arithmetic.ONE;
import static io.leeway.agent.series.value.Arithmetic.ZERO;
import static io.leeway.agent.series.value.Arithmetic.dividedBy;
import static io.leeway.agent.series.value.Arithmetic.minus;
import static io.leeway.agent.series.value.Arithmetic.plus;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.number.Range;
import org.jspecify.annotations.Nullable;

/**
 * The sum of the steps between a series' samples, for a {@link PartialWindow}. As in Prometheus's
 * {@code extrapolatedRate}, the sum is extended a little towards each end of the window, and a rate
 * is that over the window's whole length.
 */
record ExtrapolatedSteps(WindowCall call, StepWindow.Step step) implements Summary {
  private static final int COUNT = 0;
  private static final int SUM = 1;
  private static final int FIRST = 2;
  private static final int FIRST_US = 3;
  private static final int LAST = 4;
  private static final int LAST_US = 5;

  /** A series is taken to reach an end of the window that is fewer steps away than this. */
  private static final double NEAR_STEPS = 1.1;

  private static final Range HALF = Range.exactly(0.5);

  @Override
  public int fields() {
    return 6;
  }

  @Override
  public void describe(long timeUs, long doubtUs, Range value, Values summary) {
    summary.set(COUNT, ONE);
    summary.set(SUM, ZERO);
    summary.set(FIRST, value);
    summary.set(FIRST_US, (double) timeUs, (double) (timeUs + doubtUs));
    summary.copy(LAST, summary, FIRST, 2);
  }

  @Override
  public void merge(Values earlier, int at, Values later, int from) {
    Range between =
        Arithmetic.isUnknown(later.get(from + FIRST))
            ? Arithmetic.UNKNOWN
            : step.between(earlier.lo(at + LAST), later.lo(from + FIRST));
    earlier.set(at + COUNT, plus(earlier.get(at + COUNT), later.get(from + COUNT)));
    earlier.set(at + SUM, plus(earlier.get(at + SUM), plus(between, later.get(from + SUM))));
    earlier.copy(at + LAST, later, from + LAST, 2);
  }

  @Override
  public @Nullable Range result(Values summary, long nowUs, long slipUs) {
    boolean hasAStep = summary.lo(COUNT) > 1;
    return switch (call.function()) {
      case CHANGES, RESETS -> summary.get(SUM);
      case RATE ->
          hasAStep
              ? dividedBy(extended(summary, nowUs, slipUs), Windows.seconds(lengthUs()))
              : null;
      default -> hasAStep ? extended(summary, nowUs, slipUs) : null;
    };
  }

  private Range extended(Values summary, long nowUs, long slipUs) {
    Range sum = summary.get(SUM);
    Range steps = minus(summary.get(COUNT), ONE);
    Range errorUs = new Range((double) -slipUs, (double) slipUs);
    Range coveredUs = plus(minus(summary.get(LAST_US), summary.get(FIRST_US)), errorUs);
    Range stepUs = dividedBy(coveredUs, steps);
    if (!Arithmetic.isFinite(sum) || stepUs.lo() <= 0) {
      return Arithmetic.UNKNOWN;
    }
    Range perStep = dividedBy(sum, steps);
    Range before =
        perStep.times(stepsAcross(summary.lo(FIRST_US) - nowUs + lengthUs(), errorUs, stepUs));
    Range after = perStep.times(stepsAcross(nowUs - summary.lo(LAST_US), errorUs, stepUs));
    if (call.function() != WindowCall.Function.DELTA && summary.lo(FIRST) >= 0) {
      // A counter is not extended to below zero.
      before = before.min(summary.get(FIRST));
    }
    return plus(sum, plus(before, after));
  }

  /** Returns how many steps a series is extended by, towards an end that is so far away. */
  private static Range stepsAcross(double gapUs, Range errorUs, Range stepUs) {
    Range steps = dividedBy(plus(Range.exactly(gapUs), errorUs).max(ZERO), stepUs);
    if (steps.lo() >= NEAR_STEPS) {
      return HALF;
    }
    return steps.hi() < NEAR_STEPS ? steps : steps.hull(HALF);
  }

  private long lengthUs() {
    return MICROSECONDS.convert(call.window());
  }
}
