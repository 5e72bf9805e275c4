package io.leeway.core.relay;

import static java.util.Objects.requireNonNull;

import io.leeway.core.link.Centres;
import io.leeway.core.link.Digest.Tide;
import io.leeway.core.link.Sample;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the part of a zone's movement that its sources share, as when demand rises for a whole
 * site. Such moves never cancel in a pool, but one number describes them all.
 */
final class Tides {
  private static final int FEWEST_SOURCES = 8;

  /** A source that has moved this many typical deviations more than the rest is left out. */
  private static final double OUTLIER = 4;

  /** A tide smaller than this many standard errors is as likely to be noise. */
  private static final double SIGNIFICANT = Double.parseDouble(System.getProperty("sig", "1e9"));

  private Tides() {}

  /** The factor by which the given sources' readings have left their centres, if it is clear. */
  static @Nullable Tide find(int metric, BitSet sources, Page page, Centres centres) {
    int[] usable =
        sources.stream()
            .filter(source -> page.sample(source, metric) != null && centres.of(source, metric) > 0)
            .toArray();
    if (usable.length < FEWEST_SOURCES) {
      return null;
    }
    double[] ratios = new double[usable.length];
    for (int i = 0; i < usable.length; i++) {
      Sample sample = requireNonNull(page.sample(usable[i], metric));
      ratios[i] = sample.reading().middle() / (double) centres.of(usable[i], metric);
    }
    double median = median(ratios);
    double deviation =
        median(Arrays.stream(ratios).map(ratio -> Math.abs(ratio - median)).toArray());
    double readings = 0;
    double weights = 0;
    for (int i = 0; i < usable.length; i++) {
      if (Math.abs(ratios[i] - median) <= OUTLIER * deviation) {
        readings += ratios[i] * centres.of(usable[i], metric);
        weights += centres.of(usable[i], metric);
      }
    }
    float factor = (float) (Boolean.getBoolean("med") ? median : readings / weights);
    boolean clear = Math.abs(factor - 1) > SIGNIFICANT * deviation / Math.sqrt(usable.length);
    return clear && factor > 0 && Float.isFinite(factor) ? new Tide(metric, factor) : null;
  }

  private static double median(double[] values) {
    double[] sorted = values.clone();
    Arrays.sort(sorted);
    return sorted[sorted.length / 2];
  }
}
