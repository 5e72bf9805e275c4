package io.leeway.simulation.trial;

import io.leeway.model.metric.Metric;

/** The smallest and the largest differences that a trial's values and bounds have in a metric. */
final class Magnitudes {
  private static final double STEPS = 0x1p40;

  private Magnitudes() {}

  /** Returns a step that is up to 256 times finer than the metric's resolution. */
  static double finest(Metric metric) {
    double resolution = metric.resolution();
    double step =
        resolution == Math.rint(resolution)
            ? resolution
            : Math.scalb(1.0, Math.getExponent(resolution));
    double room = STEPS * step / Math.max(Math.abs(metric.min()), Math.abs(metric.max()));
    return room < 1
        ? resolution
        : step / Integer.highestOneBit((int) Math.max(1, Math.min(room / 16, 256)));
  }

  /** Returns a value that is far beyond the metric's range. */
  static double huge(Metric metric) {
    return STEPS * finest(metric);
  }
}
