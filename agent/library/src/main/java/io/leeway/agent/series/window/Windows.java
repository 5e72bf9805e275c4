package io.leeway.agent.series.window;

import static io.leeway.agent.series.value.Arithmetic.ONE;
import static io.leeway.agent.series.value.Arithmetic.UNKNOWN;
import static io.leeway.agent.series.value.Arithmetic.ZERO;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.window.StepWindow.Scale;
import io.leeway.agent.series.window.Summary.Fold;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.number.Range;
import java.util.function.BinaryOperator;

/** What each {@link WindowCall.Function} does. */
public final class Windows {
  private static final Range US_PER_SECOND = Range.exactly(1e6);
  private static final BinaryOperator<Range> LATER = (earlier, later) -> later;

  private Windows() {}

  public static Stage stageOf(WindowCall call) {
    long windowUs = MICROSECONDS.convert(call.window());
    return switch (call.function()) {
      case RATE -> new StepWindow(windowUs, Windows::rise, true, Scale.PER_SECOND);
      case IRATE -> new StepWindow(0, Windows::rise, true, Scale.PER_SECOND);
      case INCREASE -> new StepWindow(windowUs, Windows::rise, true, Scale.PER_WINDOW);
      case DELTA -> new StepWindow(windowUs, Windows::difference, false, Scale.PER_WINDOW);
      case IDELTA -> new StepWindow(0, Windows::difference, false, Scale.NONE);
      case CHANGES -> new StepWindow(windowUs, Windows::change, false, Scale.NONE);
      case RESETS -> new StepWindow(windowUs, Windows::reset, false, Scale.NONE);
      default -> new SlidingWindow(windowUs, summaryOf(call));
    };
  }

  /** Returns what gives the function's value for all the samples in some stretch of time. */
  public static Summary summaryOf(WindowCall call) {
    return switch (call.function()) {
      case RATE, IRATE, INCREASE -> new ExtrapolatedSteps(call, Windows::rise);
      case DELTA, IDELTA -> new ExtrapolatedSteps(call, Windows::difference);
      case CHANGES -> new ExtrapolatedSteps(call, Windows::change);
      case RESETS -> new ExtrapolatedSteps(call, Windows::reset);
      case MIN_OVER_TIME -> Fold.of(Arithmetic::min);
      case MAX_OVER_TIME -> Fold.of(Arithmetic::max);
      case SUM_OVER_TIME -> Fold.of(Arithmetic::plus);
      case AVG_OVER_TIME -> new Summary.Mean();
      case COUNT_OVER_TIME -> new Fold(it -> ONE, Arithmetic::plus);
      case LAST_OVER_TIME -> Fold.of(LATER);
      case PRESENT_OVER_TIME -> new Fold(it -> ONE, LATER);
      case DERIV, PREDICT_LINEAR, STDDEV_OVER_TIME, STDVAR_OVER_TIME -> new Moments(call);
    };
  }

  static Range seconds(long microseconds) {
    return Arithmetic.dividedBy(Range.exactly((double) microseconds), US_PER_SECOND);
  }

  /** Returns whether a counter has fallen and yet kept over half, so that it may have slipped. */
  static boolean isSmallFall(double before, double after) {
    return after < before && after > before / 2;
  }

  /**
   * Returns how far a counter has risen. One that has fallen was reset, and has risen from zero
   * since. After a small fall, the result also holds the fall itself. A counter that is too large
   * for a double to count by ones has been rounded, so it may have risen although its samples are
   * equal.
   */
  private static Range rise(double before, double after) {
    if (!Double.isFinite(before) || !Double.isFinite(after) || after < Math.min(before, 0)) {
      return UNKNOWN;
    }
    Range rise = difference(after < before ? 0 : before, after);
    if (after >= Arithmetic.WHOLE_NUMBERS_END) {
      double rounding = Math.ulp(after);
      rise = Arithmetic.finiteOrUnknown(rise.plus(new Range(-rounding, rounding)).max(ZERO));
    }
    return isSmallFall(before, after) ? rise.hull(difference(before, after)) : rise;
  }

  static Range difference(double before, double after) {
    double least = Range.sumAtMost(after, -before);
    double most = 0 - Range.sumAtMost(before, -after);
    return Double.isFinite(least) && Double.isFinite(most) ? new Range(least, most) : UNKNOWN;
  }

  private static Range change(double before, double after) {
    return Arithmetic.isSame(before, after) ? ZERO : ONE;
  }

  private static Range reset(double before, double after) {
    return after < before ? ONE : ZERO;
  }
}
