package io.leeway.workload;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The content of workload.json. Figures leave out the first {@code warmupSteps}.
 *
 * @param seriesSeed if the servers have labelled series, the seed of their values
 * @param readingMs how long an agent takes to read its series, which are sampled at some moment of
 *     that time
 */
public record Outline(
    String name,
    double stepMs,
    int steps,
    int warmupSteps,
    List<Metric> metrics,
    @Nullable Long seriesSeed,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) double readingMs) {
  /** Makes the outline of a workload whose readings take no time. */
  public Outline(
      String name,
      double stepMs,
      int steps,
      int warmupSteps,
      List<Metric> metrics,
      @Nullable Long seriesSeed) {
    this(name, stepMs, steps, warmupSteps, metrics, seriesSeed, 0);
  }

  public long readingUs() {
    return Math.round(readingMs * 1_000);
  }

  /**
   * Returns when a server began to read a step's series, on a clock that samples them as each step
   * begins. The sample falls anywhere in the reading, so an agent that ignored the doubt would be
   * wrong.
   */
  public long readingBeganUs(int step, int source) {
    return step * stepUs()
        - new SplittableRandom((long) source * steps + step).nextLong(readingUs() + 1);
  }

  public long stepUs() {
    return Math.round(stepMs * 1_000);
  }

  public long durationUs() {
    return steps * stepUs();
  }

  public long warmupUs() {
    return warmupSteps * stepUs();
  }

  public int metricIndex(String metric) {
    for (int i = 0; i < metrics.size(); i++) {
      if (metrics.get(i).name().equals(metric)) {
        return i;
      }
    }
    throw new IllegalArgumentException("workload.json declares no metric " + metric);
  }
}
