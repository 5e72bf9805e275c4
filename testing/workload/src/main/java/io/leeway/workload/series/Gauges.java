package io.leeway.workload.series;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Amounts of bytes, each of which wanders about a share of its capacity. */
final class Gauges extends Family {
  /** They forget their past in about 50 steps. */
  private static final double MEMORY = 0.98;

  private static final double INNOVATION = Math.sqrt(1 - MEMORY * MEMORY);

  private final double[] capacities;
  private final double[] shares;
  private final double spread;
  private final double[] deviations;

  /** The spread is a standard deviation, as a share of the capacity. */
  Gauges(
      MetricName metric,
      List<LabelSet> series,
      double[] capacities,
      double[] shares,
      double spread) {
    super(metric, series);
    this.capacities = capacities;
    this.shares = shares;
    this.spread = spread;
    this.deviations = new double[series.size()];
  }

  static Gauges constant(MetricName metric, List<LabelSet> series, double[] values) {
    double[] whole = new double[values.length];
    Arrays.fill(whole, 1);
    return new Gauges(metric, series, values, whole, 0);
  }

  @Override
  void advance(Conditions conditions, SplittableRandom random) {
    for (int i = 0; i < values.length; i++) {
      deviations[i] = MEMORY * deviations[i] + INNOVATION * spread * noise(random);
      values[i] = Math.rint(capacities[i] * Math.max(0, Math.min(1, shares[i] + deviations[i])));
    }
  }
}
