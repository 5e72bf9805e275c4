package io.leeway.agent;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.Map;

/**
 * How fast some counters have risen, together, over a window. For one thread.
 *
 * <p>The window is made of the steps from one sample to the next. A step's rise is the sum of the
 * rises of the counters that are in both its samples, so others may come and go.
 *
 * <p>One step in which a counter was reset is left out, time and all. After any other step that
 * cannot be measured, the rate is unknown and the window starts again, so old steps are never
 * reported in place of new ones.
 */
public final class Rate {
  private record Step(long middleUs, long lengthUs, double rise) {}

  private final long windowUs;
  private final long longestStepUs;
  private final Deque<Step> steps = new ArrayDeque<>();
  private Map<?, Double> lastTotals = Map.of();
  private long lastAtUs;
  private long measuredUntilUs;

  /** A step longer than {@code longestStep} is not measured, since a reset could hide in it. */
  public Rate(Duration window, Duration longestStep) {
    this.windowUs = MICROSECONDS.convert(window);
    this.longestStepUs = MICROSECONDS.convert(longestStep);
  }

  public double update(long nowUs, double total) {
    return update(nowUs, Map.of("", total));
  }

  /** Takes each counter's total, by name. Returns the rate per second, or NaN if it is unknown. */
  public double update(long nowUs, Map<?, Double> totals) {
    boolean known = totals.values().stream().allMatch(Double::isFinite);
    Map<?, Double> current = known ? totals : Map.of();
    addStep(nowUs, risesTo(current));
    lastTotals = current;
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

  private void addStep(long nowUs, DoubleSummaryStatistics rises) {
    long lengthUs = nowUs - lastAtUs;
    boolean reset = rises.getMin() < 0;
    boolean followsGap = measuredUntilUs != lastAtUs;
    if (rises.getCount() == 0 || lengthUs > longestStepUs || (reset && followsGap)) {
      steps.clear();
    } else if (!reset) {
      steps.add(new Step(lastAtUs + lengthUs / 2, lengthUs, rises.getSum()));
      measuredUntilUs = nowUs;
    }
  }

  /** Counters are compared one by one, since the rise of one could mask the reset of another. */
  private DoubleSummaryStatistics risesTo(Map<?, Double> totals) {
    DoubleSummaryStatistics rises = new DoubleSummaryStatistics();
    totals.forEach(
        (name, total) -> {
          Double last = lastTotals.get(name);
          if (last != null) {
            rises.accept(isLostInRounding(total - last, total) ? Double.NaN : total - last);
          }
        });
    return rises;
  }

  /** Past 2^53 a double cannot count by ones, so a small rise may be mostly rounding. */
  private static boolean isLostInRounding(double rise, double total) {
    return Math.ulp(total) > 1 && Math.abs(rise) < 1_000 * Math.ulp(total);
  }
}
