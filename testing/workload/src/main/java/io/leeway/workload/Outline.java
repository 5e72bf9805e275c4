package io.leeway.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of workload.json. Figures leave out the first {@code warmupSteps}.
 *
 * @param seriesSeed if the servers have labelled series, the seed of their values
 */
public record Outline(
    String name,
    double stepMs,
    int steps,
    int warmupSteps,
    List<Metric> metrics,
    @Nullable Long seriesSeed) {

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
