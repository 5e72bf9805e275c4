package io.leeway.workload.generator;

import io.leeway.workload.Metric;

/** The kinds of metric that generated servers have. Metrics past the third repeat them. */
enum Quantity {
  EGRESS("egress_mbps", 200_000, 0.01, 2_500, 0.004),
  CONNECTIONS("connections", 2_000_000, 1, 12_000, 0.003),
  ERROR_RATE("error_rate", 100, 0.001, 0.6, 0.03);

  /** A middling server's value. */
  final double typical;

  /** A middling server's move from one step to the next, as a share of its value. */
  final double jitter;

  private final String metricName;
  private final double max;
  private final double resolution;

  Quantity(String metricName, double max, double resolution, double typical, double jitter) {
    this.metricName = metricName;
    this.max = max;
    this.resolution = resolution;
    this.typical = typical;
    this.jitter = jitter;
  }

  static Quantity ofMetric(int index) {
    return values()[index % values().length];
  }

  static Metric metric(int index, Profile profile) {
    Quantity quantity = ofMetric(index);
    int round = index / values().length;
    return new Metric(
        quantity.metricName + (round == 0 ? "" : "_" + (round + 1)),
        profile == Profile.NEAR_ZERO ? -quantity.max : 0,
        quantity.max,
        quantity.resolution);
  }
}
