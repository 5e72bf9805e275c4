package io.leeway.agent;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;

/**
 * How fast some counters have risen, together, over a window. For one thread.
 *
 * <p>The window is made of the steps from one sample to the next. A step whose rise cannot be known
 * is left out, time and all, and not guessed at: one in which a counter was reset, came or went, or
 * one so long that a reset could hide in it.
 */
public final class Rate {
  private record Step(long middleUs, long lengthUs, double rise) {}

  private final long windowUs;
  private final long longestStepUs;
  private final Deque<Step> steps = new ArrayDeque<>();
  private Map<?, Double> lastTotals = Map.of();
  private long lastAtUs;

  public Rate(Duration window, Duration longestStep) {
    this.windowUs = MICROSECONDS.convert(window);
    this.longestStepUs = MICROSECONDS.convert(longestStep);
  }

  public double perSecond(long nowUs, double total) {
    return perSecond(nowUs, Map.of("", total));
  }

  /** Takes each counter's total, by name. Returns NaN if the window has no step. */
  public double perSecond(long nowUs, Map<?, Double> totals) {
    double rise = riseTo(totals);
    long lengthUs = nowUs - lastAtUs;
    if (Double.isFinite(rise) && lengthUs <= longestStepUs) {
      steps.add(new Step(lastAtUs + lengthUs / 2, lengthUs, rise));
    }
    lastTotals = totals;
    lastAtUs = nowUs;
    steps.removeIf(step -> nowUs - step.middleUs() > windowUs);

    double windowRise = 0;
    long coveredUs = 0;
    for (Step step : steps) {
      windowRise += step.rise();
      coveredUs += step.lengthUs();
    }
    return coveredUs == 0 ? Double.NaN : windowRise * 1e6 / coveredUs;
  }

  /** Counters are compared one by one, since the rise of one could mask the reset of another. */
  private double riseTo(Map<?, Double> totals) {
    if (totals.isEmpty() || totals.size() != lastTotals.size()) {
      return Double.NaN;
    }
    double rise = 0;
    for (Map.Entry<?, Double> total : totals.entrySet()) {
      double own = total.getValue() - lastTotals.getOrDefault(total.getKey(), Double.NaN);
      rise += own >= 0 ? own : Double.NaN;
    }
    return rise;
  }
}
