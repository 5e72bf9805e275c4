package io.leeway.agent.series;

import static io.leeway.agent.series.Arithmetic.ZERO;

import io.leeway.agent.series.FeedConfig.NewCounters;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.number.Range;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A function that adds up something about each step from one sample of a series to its next, as
 * {@code rate} adds up rises.
 *
 * <p>A series that was left out of some scrapes takes one long step. Nobody saw when in that gap it
 * moved. So the step counts in full while the whole gap is in the window, and as anything from none
 * to all of it while the window starts inside the gap.
 */
final class StepWindow implements Stage {
  /** What one step adds. */
  interface Step {
    Range between(double before, double after);
  }

  private final Step step;
  private final boolean isOfCounters;
  private final LongFunction<Range> scale;
  private final SlidingWindow steps;
  private Values lastValues = Values.NONE;
  private long[] lastSeenUs = {};
  private long lastAtUs;

  /**
   * Makes a window with no series.
   *
   * @param lengthUs 0 to look at the last step alone
   * @param isOfCounters whether a series that is new has risen from zero
   * @param scale what the sum is divided by, for the microseconds that the window covers
   */
  StepWindow(long lengthUs, Step step, boolean isOfCounters, LongFunction<Range> scale) {
    this.step = step;
    this.isOfCounters = isOfCounters;
    this.scale = scale;
    this.steps = new SlidingWindow(lengthUs, Summary.Fold.of(Arithmetic::plus));
  }

  @Override
  public @Nullable Unknown apply(Values values, ScrapeContext scrape) {
    long atUs = scrape.atUs();
    Unknown problem = steps.advanceTo(atUs);
    NewCounters newSeries = isOfCounters ? scrape.newCounters() : NewCounters.START_AT_FIRST_VALUE;
    for (int i = 0; i < values.size(); i++) {
      if (values.isPresent(i)) {
        addStep(i, values.get(i).lo(), newSeries, atUs);
        lastValues.copy(i, values, i, 1);
        lastSeenUs[i] = atUs;
      }
    }
    lastAtUs = atUs;
    steps.finish(values, atUs);
    Range divisor = scale.apply(steps.coveredUs());
    for (int i = 0; i < values.size(); i++) {
      if (values.isPresent(i)) {
        values.set(i, Arithmetic.dividedBy(values.get(i), divisor));
      }
    }
    return problem;
  }

  @Override
  public void rearrange(int[] origins) {
    steps.rearrange(origins);
    lastValues = lastValues.rearranged(origins, 1);
    long[] before = lastSeenUs;
    lastSeenUs = Arrays.stream(origins).mapToLong(old -> old < 0 ? 0 : before[old]).toArray();
  }

  @Override
  public int cellsPerSeries() {
    return steps.cellsPerSeries() + Values.CELLS + 1;
  }

  private void addStep(int series, double value, NewCounters newSeries, long atUs) {
    boolean isKnown = lastValues.isPresent(series);
    boolean continues = isKnown && lastSeenUs[series] == lastAtUs;
    if (newSeries == NewCounters.START_AT_ZERO && !continues) {
      steps.add(series, step.between(0, value), atUs);
    } else if (isKnown) {
      addSince(lastSeenUs[series], series, step.between(lastValues.get(series).lo(), value), atUs);
    } else if (newSeries == NewCounters.MAY_BE_OLD) {
      steps.add(series, step.between(0, value).hull(ZERO), atUs);
    } else {
      steps.add(series, step.between(value, value), atUs);
    }
  }

  /**
   * Adds a step that began at an earlier sample. If it spans panes, its last pane gets the hull of
   * the step and zero. Its first pane gets the amount by which each end of that hull falls short of
   * the step, so the two add up to the step until the first has left the window. That amount's
   * lower end may be above its upper, which does no harm since a sum adds each end apart.
   */
  private void addSince(long beganUs, int series, Range amount, long atUs) {
    if (steps.hasEndedAPaneSince(beganUs + 1)) {
      steps.add(series, amount.hull(ZERO), atUs);
      steps.add(series, new Range(Math.max(amount.lo(), 0), Math.min(amount.hi(), 0)), beganUs + 1);
    } else {
      steps.add(series, amount, atUs);
    }
  }
}
