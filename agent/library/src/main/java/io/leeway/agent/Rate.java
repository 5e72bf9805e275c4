package io.leeway.agent;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.protocol.time.TimeInterval;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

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
  /** The share of a rate that doubt about the times of its samples may change it by. */
  private static final double LARGEST_DOUBT = 0.01;

  /** Stands for the totals that are yet to be made. */
  private static final Map<Object, Double> NOTHING_COUNTED = Map.of(new Object(), 0.0);

  /** Each end of a step is dated by the middle of its read. */
  private record Step(TimeInterval start, TimeInterval end, double rise) {
    long lengthUs() {
      return middleOf(end) - middleOf(start);
    }

    long middleUs() {
      return middleOf(start) + lengthUs() / 2;
    }
  }

  private final long windowUs;
  private final long longestStepUs;

  /** Two samples may fall a moment apart, and a rate between them says nothing of the window. */
  private final long leastCoveredUs;

  private final Deque<Step> steps = new ArrayDeque<>();
  private Map<?, Double> lastTotals = Map.of();
  private TimeInterval lastRead = new TimeInterval(0, 0);
  private boolean wasLastKnown;
  private boolean isReadTooSlowly;
  private long measuredUntilUs;

  /**
   * A step longer than {@code longestStep} is not measured, since a reset could hide in it. The
   * rate is unknown until it covers a quarter of that, or of the window if that is shorter.
   */
  public Rate(Duration window, Duration longestStep) {
    this.windowUs = MICROSECONDS.convert(window);
    this.longestStepUs = MICROSECONDS.convert(longestStep);
    this.leastCoveredUs = Math.max(1, Math.min(windowUs, longestStepUs) / 4);
  }

  public long windowUs() {
    return windowUs;
  }

  public double update(long nowUs, double total) {
    return update(nowUs, Map.of("", total));
  }

  /** Takes each counter's total, by name. Returns the rate per second, or NaN if it is unknown. */
  public double update(long nowUs, Map<?, Double> totals) {
    return update(new TimeInterval(nowUs, nowUs), totals);
  }

  /**
   * Takes totals that were read at some time in a span. The rate is unknown if that leaves it over
   * 1% in doubt.
   */
  public double update(TimeInterval read, Map<?, Double> totals) {
    long nowUs = middleOf(read);
    boolean known = totals.values().stream().allMatch(Double::isFinite);
    Map<?, Double> current = known ? totals : Map.of();
    addStep(read, risesTo(current));
    lastTotals = current;
    wasLastKnown = known;
    lastRead = read;
    steps.removeIf(step -> nowUs - step.middleUs() > windowUs);

    double windowRise = 0;
    long coveredUs = 0;
    for (Step step : steps) {
      windowRise += step.rise();
      coveredUs += step.lengthUs();
    }
    boolean isInDoubt = doubtUs() > LARGEST_DOUBT * coveredUs;
    isReadTooSlowly = isInDoubt && read.widthUs() > LARGEST_DOUBT * windowUs;
    return coveredUs < leastCoveredUs || isInDoubt ? Double.NaN : windowRise * 1e6 / coveredUs;
  }

  /**
   * Takes totals of which none that is new may be passed over. One that is known to have started at
   * zero counts from there, and any other that has risen leaves the rate unknown for a window. The
   * rate is unknown while there is no total, but that time is part of the first one's window.
   */
  public <K> double update(TimeInterval read, Map<K, Double> totals, Predicate<K> startsAtZero) {
    if (totals.isEmpty() && (lastTotals.isEmpty() || lastTotals.equals(NOTHING_COUNTED))) {
      update(read, NOTHING_COUNTED);
      return Double.NaN;
    } else if (wasLastKnown) {
      Map<Object, Double> before = new HashMap<>(lastTotals);
      totals.forEach(
          (name, total) ->
              before.putIfAbsent(name, total == 0 || startsAtZero.test(name) ? 0 : Double.NaN));
      lastTotals = before;
    }
    return update(read, totals);
  }

  /** Whether the rate is unknown, and would stay so if every read took as long as the last. */
  public boolean isReadTooSlowly() {
    return isReadTooSlowly;
  }

  /**
   * Returns how far off the time that the steps cover may be. A read that two steps share adds
   * nothing.
   */
  private long doubtUs() {
    long widthsUs = 0;
    TimeInterval lastEnd = null;
    for (Step step : steps) {
      long startUs = step.start().widthUs();
      widthsUs += step.end().widthUs() + (step.start().equals(lastEnd) ? -startUs : startUs);
      lastEnd = step.end();
    }
    return widthsUs / 2;
  }

  private static long middleOf(TimeInterval read) {
    return read.earliestUs() + read.widthUs() / 2;
  }

  private void addStep(TimeInterval read, DoubleSummaryStatistics rises) {
    Step step = new Step(lastRead, read, rises.getSum());
    boolean reset = rises.getMin() < 0;
    boolean followsGap = measuredUntilUs != middleOf(lastRead);
    if (rises.getCount() == 0 || step.lengthUs() > longestStepUs || (reset && followsGap)) {
      steps.clear();
    } else if (!reset) {
      steps.add(step);
      measuredUntilUs = middleOf(read);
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
