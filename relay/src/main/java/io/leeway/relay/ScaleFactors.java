package io.leeway.relay;

import static java.util.Objects.requireNonNull;

import io.leeway.link.evidence.Digest.ScaleFactor;
import io.leeway.link.evidence.SessionState;
import io.leeway.model.metric.Interval;
import io.leeway.relay.evidence.InstantSamples;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the part of a zone's movement that its sources share, as when demand rises for a whole
 * site. Such moves never cancel in a pool, but one number describes them all.
 */
final class ScaleFactors {
  private static final int FEWEST_SOURCES = 8;

  /**
   * A factor that differs from 1 by less than about its own standard error is as likely to be
   * noise.
   */
  private static final double SIGNIFICANT = 2;

  private ScaleFactors() {}

  /** The median factor by which readings have left their centres, if it is clearly not 1. */
  static @Nullable ScaleFactor find(int metric, InstantSamples samples, SessionState sent) {
    double[] ratios =
        samples.present().stream()
            .filter(
                source -> samples.sample(source, metric) != null && sent.centre(source, metric) > 0)
            .mapToDouble(source -> ratio(source, metric, samples, sent))
            .toArray();
    if (ratios.length < FEWEST_SOURCES) {
      return null;
    }
    double median = median(ratios);
    double spread = median(Arrays.stream(ratios).map(ratio -> Math.abs(ratio - median)).toArray());
    float factor = (float) median;
    boolean clear = Math.abs(factor - 1) > SIGNIFICANT * spread / Math.sqrt(ratios.length);
    return clear && factor > 0 ? new ScaleFactor(metric, factor) : null;
  }

  private static double ratio(int source, int metric, InstantSamples samples, SessionState sent) {
    Interval reading = requireNonNull(samples.sample(source, metric)).reading();
    return reading.middle() / (double) sent.centre(source, metric);
  }

  private static double median(double[] values) {
    double[] sorted = values.clone();
    Arrays.sort(sorted);
    return sorted[sorted.length / 2];
  }
}
