package io.leeway.agent.series.window;

import static io.leeway.agent.series.value.Arithmetic.ONE;
import static io.leeway.agent.series.value.Arithmetic.ZERO;
import static io.leeway.agent.series.value.Arithmetic.dividedBy;
import static io.leeway.agent.series.value.Arithmetic.minus;
import static io.leeway.agent.series.value.Arithmetic.plus;
import static io.leeway.agent.series.value.Arithmetic.times;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.number.Range;
import org.jspecify.annotations.Nullable;

/**
 * Means and sums of squared deviations, for variances and for lines of best fit. They are merged by
 * the formulas of Chan, Golub and LeVeque, which lose no precision when values are large and close.
 */
record Moments(WindowCall call) implements Summary {
  private static final int COUNT = 0;
  private static final int MEAN_TIME = 1;
  private static final int MEAN_VALUE = 2;
  private static final int TIME_TIME = 3;
  private static final int TIME_VALUE = 4;
  private static final int VALUE_VALUE = 5;

  @Override
  public int fields() {
    return 6;
  }

  @Override
  public void describe(long timeUs, long doubtUs, Range value, Values summary) {
    summary.set(COUNT, ONE);
    summary.set(MEAN_TIME, Windows.seconds(timeUs).hull(Windows.seconds(timeUs + doubtUs)));
    summary.set(MEAN_VALUE, value);
    summary.set(TIME_TIME, ZERO);
    summary.set(TIME_VALUE, ZERO);
    summary.set(VALUE_VALUE, ZERO);
  }

  @Override
  public void merge(Values earlier, int at, Values later, int from) {
    Range count = plus(earlier.get(at + COUNT), later.get(from + COUNT));
    Range share = dividedBy(later.get(from + COUNT), count);
    Range weight = times(earlier.get(at + COUNT), share);
    Range timeApart = minus(later.get(from + MEAN_TIME), earlier.get(at + MEAN_TIME));
    Range valueApart = minus(later.get(from + MEAN_VALUE), earlier.get(at + MEAN_VALUE));
    earlier.set(at + COUNT, count);
    earlier.set(
        at + MEAN_TIME, between(earlier.get(at + MEAN_TIME), later.get(from + MEAN_TIME), share));
    add(earlier, at + MEAN_VALUE, times(valueApart, share));
    add(earlier, at + TIME_TIME, times(times(timeApart, timeApart), weight));
    add(earlier, at + TIME_VALUE, times(times(timeApart, valueApart), weight));
    add(earlier, at + VALUE_VALUE, times(times(valueApart, valueApart), weight));
    for (int field = TIME_TIME; field <= VALUE_VALUE; field++) {
      add(earlier, at + field, later.get(from + field));
    }
  }

  @Override
  public @Nullable Range result(Values summary, long nowUs, long slipUs) {
    boolean isLine =
        call.function() == WindowCall.Function.DERIV
            || call.function() == WindowCall.Function.PREDICT_LINEAR;
    if (isLine && summary.get(COUNT).equals(ONE)) {
      return null;
    } else if (!Arithmetic.isFinite(summary.get(MEAN_VALUE))) {
      return Arithmetic.UNKNOWN;
    } else if (isLine) {
      return fromLine(summary, nowUs, slipUs);
    }
    Range variance = dividedBy(summary.get(VALUE_VALUE), summary.get(COUNT));
    return call.function() == WindowCall.Function.STDVAR_OVER_TIME
        ? variance
        : Arithmetic.standardDeviation(variance);
  }

  private Range fromLine(Values summary, long nowUs, long slipUs) {
    Range slope =
        slipUs == 0
            ? dividedBy(summary.get(TIME_VALUE), summary.get(TIME_TIME))
            : slopeDespite(slipUs, summary);
    if (call.function() == WindowCall.Function.DERIV) {
      return slope;
    }
    Range asked = secondsAround(nowUs + MICROSECONDS.convert(call.selector().offset()), slipUs);
    Range ahead = plus(minus(asked, summary.get(MEAN_TIME)), Range.exactly(call.horizonS()));
    return plus(summary.get(MEAN_VALUE), times(slope, ahead));
  }

  /**
   * The errors of the times deviate from their mean by at most half the slip, as a root mean
   * square. The inequalities of Cauchy and Schwarz and of the triangle bound what that does to the
   * sums.
   */
  private static Range slopeDespite(long slipUs, Values summary) {
    Range errors = times(secondsAround(0, (slipUs + 1) / 2), rootOf(summary, COUNT));
    Range spread = plus(rootOf(summary, TIME_TIME), errors);
    Range timeValue = plus(summary.get(TIME_VALUE), times(errors, rootOf(summary, VALUE_VALUE)));
    return dividedBy(timeValue, times(spread, spread));
  }

  private static Range rootOf(Values summary, int field) {
    return Arithmetic.standardDeviation(summary.get(field));
  }

  private static Range secondsAround(long timeUs, long errorUs) {
    return Windows.seconds(timeUs - errorUs).hull(Windows.seconds(timeUs + errorUs));
  }

  /**
   * Goes a share of the way from one range to another, each end apart, so that doubt does not pile
   * up.
   */
  private static Range between(Range from, Range to, Range share) {
    return new Range(
        between(from.lo(), to.lo(), share).lo(), between(from.hi(), to.hi(), share).hi());
  }

  private static Range between(double from, double to, Range share) {
    return plus(Range.exactly(from), times(Windows.difference(from, to), share));
  }

  private static void add(Values values, int index, Range amount) {
    values.set(index, plus(values.get(index), amount));
  }
}
