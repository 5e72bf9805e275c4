package io.leeway.workload.series;

import java.util.List;
import java.util.SplittableRandom;

/** The series of one metric on one server, and their values at the present step. */
public abstract sealed class Family permits Counters, Gauges {
  /**
   * The state of the server during a step.
   *
   * @param load its traffic, as a multiple of the usual
   * @param surge the traffic that a surge adds, as a multiple of the rest
   * @param troubled whether it is slow and failing requests
   * @param restarts whether the cache restarts, so that its counters begin again
   */
  record Conditions(int step, double load, double surge, boolean troubled, boolean restarts) {}

  private final MetricName metric;
  private final List<LabelSet> series;
  final double[] values;

  Family(MetricName metric, List<LabelSet> series) {
    this.metric = metric;
    this.series = List.copyOf(series);
    this.values = new double[series.size()];
  }

  public MetricName metric() {
    return metric;
  }

  /** All that it ever has. */
  public List<LabelSet> series() {
    return series;
  }

  /** One for each series, and NaN if that is absent. The next step writes to the same array. */
  public double[] values() {
    return values;
  }

  public boolean isOfCounters() {
    return this instanceof Counters;
  }

  abstract void advance(Conditions conditions, SplittableRandom random);

  /** Nearly normal, with a variance of 1, and several times cheaper. */
  static double noise(SplittableRandom random) {
    long bits = random.nextLong();
    long sum = (bits & 0xFFFFF) + (bits >>> 20 & 0xFFFFF) + (bits >>> 40 & 0xFFFFF);
    return 2 * (sum / 0x1p20 - 1.5);
  }
}
