package io.leeway.agent.series;

import static io.leeway.agent.series.FeedConfig.NewCounters.START_AT_FIRST_VALUE;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.agent.series.FeedConfig.NewCounters;
import io.leeway.agent.series.Summary.Fold;
import io.leeway.protocol.expression.WindowCall;
import java.util.function.DoubleBinaryOperator;

/** What each {@link WindowCall.Function} does. */
final class Windows {
  private static final DoubleBinaryOperator PER_SECOND = (sum, coveredS) -> sum / coveredS;
  private static final DoubleBinaryOperator FIRST = (first, second) -> first;
  private static final DoubleBinaryOperator SECOND = (first, second) -> second;
  private static final DoubleBinaryOperator DIFFERENCE = (before, after) -> after - before;
  private static final DoubleBinaryOperator RESET = (before, after) -> after < before ? 1 : 0;

  private Windows() {}

  static Stage stageOf(WindowCall call, NewCounters newCounters) {
    long windowUs = MICROSECONDS.convert(call.window());
    DoubleBinaryOperator perWindow = (sum, coveredS) -> sum * (windowUs / 1e6 / coveredS);
    return switch (call.function()) {
      case RATE -> new StepWindow(windowUs, Windows::rise, PER_SECOND, newCounters);
      case IRATE -> new StepWindow(0, Windows::rise, PER_SECOND, newCounters);
      case INCREASE -> new StepWindow(windowUs, Windows::rise, perWindow, newCounters);
      case DELTA -> new StepWindow(windowUs, DIFFERENCE, perWindow, START_AT_FIRST_VALUE);
      case IDELTA -> new StepWindow(0, DIFFERENCE, FIRST, START_AT_FIRST_VALUE);
      case CHANGES -> new StepWindow(windowUs, Windows::change, FIRST, START_AT_FIRST_VALUE);
      case RESETS -> new StepWindow(windowUs, RESET, FIRST, START_AT_FIRST_VALUE);
      case MIN_OVER_TIME -> new PaneWindow(windowUs, new Fold(Values::min, FIRST));
      case MAX_OVER_TIME -> new PaneWindow(windowUs, new Fold(Values::max, FIRST));
      case SUM_OVER_TIME -> new PaneWindow(windowUs, new Fold(Double::sum, FIRST));
      case AVG_OVER_TIME -> new PaneWindow(windowUs, new Fold(Double::sum, (sum, n) -> sum / n));
      case COUNT_OVER_TIME -> new PaneWindow(windowUs, new Fold(FIRST, SECOND));
      case LAST_OVER_TIME -> new PaneWindow(windowUs, new Fold(SECOND, FIRST));
      case PRESENT_OVER_TIME -> new PaneWindow(windowUs, new Fold(FIRST, (value, n) -> 1));
      case DERIV, PREDICT_LINEAR, STDDEV_OVER_TIME, STDVAR_OVER_TIME ->
          new PaneWindow(windowUs, new Moments(call));
    };
  }

  /** A counter that has fallen was reset, and has risen from zero since. No rise is below 0. */
  private static double rise(double before, double after) {
    if (!Double.isFinite(before) || after < Math.min(before, 0)) {
      return Double.NaN;
    }
    return after < before ? after : after - before;
  }

  private static double change(double before, double after) {
    return before == after || (Double.isNaN(before) && Double.isNaN(after)) ? 0 : 1;
  }
}
