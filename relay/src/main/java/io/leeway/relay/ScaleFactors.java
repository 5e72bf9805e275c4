package io.leeway.relay;

import io.leeway.link.evidence.Digest.ScaleFactor;
import io.leeway.link.evidence.SessionState;
import io.leeway.link.evidence.ZoneValues;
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
    double[] ratios = ratios(metric, samples, sent);
    if (ratios.length < FEWEST_SOURCES) {
      return null;
    }
    double median = median(ratios);
    double[] deviations = new double[ratios.length];
    Arrays.setAll(deviations, i -> Math.abs(ratios[i] - median));
    double spread = median(deviations);
    float factor = (float) median;
    boolean clear = Math.abs(factor - 1) > SIGNIFICANT * spread / Math.sqrt(ratios.length);
    return clear && factor > 0 ? new ScaleFactor(metric, factor) : null;
  }

  private static double[] ratios(int metric, InstantSamples samples, SessionState sent) {
    ZoneValues readings = samples.readings(metric);
    double[] ratios = new double[sent.sources()];
    int count = 0;
    for (int source = 0; source < ratios.length; source++) {
      long centre = sent.centre(source, metric);
      if (readings.isKnown(source) && centre > 0) {
        ratios[count++] =
            new Interval(readings.lo(source), readings.hi(source)).middle() / (double) centre;
      }
    }
    return Arrays.copyOf(ratios, count);
  }

  /** Sorts the values. */
  private static double median(double[] values) {
    Arrays.sort(values);
    return values[values.length / 2];
  }
}
