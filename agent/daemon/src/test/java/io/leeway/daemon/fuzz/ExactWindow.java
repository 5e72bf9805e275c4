package io.leeway.daemon.fuzz;

import static io.leeway.daemon.fuzz.Real.ONE;
import static io.leeway.daemon.fuzz.Real.ZERO;

import io.leeway.protocol.expression.WindowCall;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.BinaryOperator;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One series' window, which holds the samples after its start and up to its end.
 *
 * @param samples the series' values by the index of their sample, with any that a step into the
 *     window starts from
 * @param askedAtUs when the last sample was asked for, which a prediction looks ahead from
 * @param origin what a counter that the sample before lacked has risen from, if anything
 */
record ExactWindow(
    WindowCall call,
    NavigableMap<Integer, Real> samples,
    IntToLongFunction timeUs,
    int start,
    int end,
    long askedAtUs,
    @Nullable Real origin) {
  private static final Real NAN = Real.of(Double.NaN);

  /** Returns the function's value, or null. */
  @Nullable Real result() {
    List<Real> values = List.copyOf(samples.tailMap(start, false).values());
    if (values.isEmpty()) {
      return null;
    }
    Real covered = seconds(end).minus(seconds(start));
    Real length = Real.of((double) call.window().toSeconds());
    Real stretch = covered.isBelow(length) ? length.dividedBy(covered) : ONE;
    return switch (call.function()) {
      case RATE, IRATE -> steps(ExactWindow::rise, true).dividedBy(covered);
      case INCREASE -> steps(ExactWindow::rise, true).times(stretch);
      case DELTA -> steps((a, b) -> b.minus(a), false).times(stretch);
      case IDELTA -> steps((a, b) -> b.minus(a), false);
      case CHANGES -> steps((a, b) -> a.equals(b) ? ZERO : ONE, false);
      case RESETS -> steps((a, b) -> b.isBelow(a) ? ONE : ZERO, false);
      case MIN_OVER_TIME -> Statistics.min(values);
      case MAX_OVER_TIME -> Statistics.max(values);
      case SUM_OVER_TIME -> Statistics.sum(values);
      case AVG_OVER_TIME -> Statistics.mean(values);
      case COUNT_OVER_TIME -> Real.of(values.size());
      case LAST_OVER_TIME -> values.get(values.size() - 1);
      case PRESENT_OVER_TIME -> ONE;
      case STDVAR_OVER_TIME -> Statistics.covariance(values, values);
      case STDDEV_OVER_TIME -> Statistics.covariance(values, values).sqrt();
      case DERIV, PREDICT_LINEAR -> values.size() < 2 ? null : fromLine(values);
    };
  }

  private Real steps(BinaryOperator<Real> step, boolean isOfCounters) {
    Real sum = ZERO;
    for (Map.Entry<Integer, Real> sample : samples.tailMap(start, false).entrySet()) {
      Map.Entry<Integer, Real> before = samples.lowerEntry(sample.getKey());
      if (before == null) {
        sum =
            isOfCounters && origin != null ? sum.plus(step.apply(origin, sample.getValue())) : sum;
      } else {
        sum = sum.plus(step.apply(before.getValue(), sample.getValue()));
      }
    }
    return sum;
  }

  private static Real rise(Real before, Real after) {
    if (!before.isFinite() || !after.isFinite() || (after.isBelow(before) && after.isBelow(ZERO))) {
      return NAN;
    }
    return after.isBelow(before) ? after : after.minus(before);
  }

  private Real fromLine(List<Real> values) {
    List<Real> times = samples.tailMap(start, false).keySet().stream().map(this::seconds).toList();
    Real slope =
        Statistics.covariance(times, values).dividedBy(Statistics.covariance(times, times));
    if (call.function() == WindowCall.Function.DERIV) {
      return slope;
    }
    Real ahead = Real.of(call.horizonS() + (double) call.selector().offset().toSeconds());
    Real elapsed =
        Real.of((double) askedAtUs)
            .dividedBy(Real.of(1e6))
            .plus(ahead)
            .minus(Statistics.mean(times));
    return Statistics.mean(values).plus(slope.times(elapsed));
  }

  private Real seconds(int index) {
    return Real.of((double) timeUs.applyAsLong(index)).dividedBy(Real.of(1e6));
  }
}
