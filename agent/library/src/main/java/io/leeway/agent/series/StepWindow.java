package io.leeway.agent.series;

import io.leeway.agent.series.FeedConfig.NewCounters;
import io.leeway.protocol.expression.Unknown;
import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A function that adds up something about each step from one sample of a series to its next, as
 * {@code rate} adds up rises. It keeps a running total, and subtracts that at the window's start. A
 * step that comes to NaN or infinity makes the result NaN until it has left the window.
 */
final class StepWindow implements Stage {
  private final DoubleBinaryOperator step;
  private final DoubleBinaryOperator result;
  private final NewCounters newSeries;
  private final Checkpoints past;
  private double[] totals = Values.NONE;
  private double[] lastValues = Values.NONE;

  /** For each series, the microseconds since it was last present. */
  private double[] absentUs = Values.NONE;

  private long lastAtUs;

  /**
   * Starts with no series.
   *
   * @param spanUs 0 to look at the last step alone
   * @param step of a sample and the next
   * @param result of the sum of the steps in the window, and the seconds that it covers
   */
  StepWindow(
      long spanUs, DoubleBinaryOperator step, DoubleBinaryOperator result, NewCounters newSeries) {
    this.step = step;
    this.result = result;
    this.newSeries = newSeries;
    this.past = new Checkpoints(spanUs, 1);
  }

  @Override
  public @Nullable Unknown apply(double[] values, long atUs) {
    Unknown problem = past.advanceTo(atUs);
    for (int i = 0; i < values.length; i++) {
      if (Values.isPresent(values[i])) {
        add(i, values[i]);
        absentUs[i] = 0;
      } else {
        absentUs[i] += atUs - lastAtUs;
        // If it comes back it has been made afresh, where that is how counters appear.
        lastValues[i] = newSeries == NewCounters.START_AT_ZERO ? 0 : lastValues[i];
      }
    }
    lastAtUs = atUs;
    past.offer(totals);
    long coveredUs = past.ageUs(0);
    for (int i = 0; i < values.length; i++) {
      double sum = totals[i] - past.get(0, i);
      values[i] =
          absentUs[i] < coveredUs ? result.applyAsDouble(sum, coveredUs / 1e6) : Values.ABSENT;
    }
    return problem;
  }

  @Override
  public void rearrange(int[] origins) {
    past.rearrange(origins);
    totals = Values.rearranged(totals, origins, 1);
    absentUs = Values.rearranged(absentUs, origins, 1);
    lastValues = Values.rearranged(lastValues, origins, 1);
    for (int i = 0; i < origins.length; i++) {
      if (origins[i] < 0 && newSeries == NewCounters.START_AT_FIRST_VALUE) {
        lastValues[i] = Values.ABSENT;
      }
    }
  }

  @Override
  public int cellsPerSeries() {
    return Checkpoints.MAX_ROWS + 3;
  }

  private void add(int index, double value) {
    double last = Values.isPresent(lastValues[index]) ? lastValues[index] : value;
    lastValues[index] = value;
    totals[index] += step.applyAsDouble(last, value);
    if (!Double.isFinite(totals[index])) {
      totals[index] = 0;
      past.fill(index, Double.NaN);
    }
  }
}
