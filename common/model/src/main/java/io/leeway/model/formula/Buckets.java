package io.leeway.model.formula;

import io.leeway.model.formula.Bucket.Interpolation;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.List;

/**
 * Finds the buckets of a sum of histograms. As in Prometheus, it has the coarsest of their scales.
 */
final class Buckets {
  private static final double LOG_OF_TWO = StrictMath.log(2);
  private static final int NO_SCALE = Integer.MAX_VALUE;

  /** A logarithm that is this close to a whole number is that of an edge. */
  private static final double ROUNDING = 1e-6;

  private Buckets() {}

  /**
   * Returns buckets in order that do not overlap, and that each hold some of the given ones whole.
   * Nothing is interpolated where those overlap, or if the scale is in doubt.
   */
  static List<Bucket> merge(List<Bucket> certain, List<Bucket> doubtful) {
    List<Bucket> all = new ArrayList<>(certain);
    all.addAll(doubtful);
    IntSummaryStatistics scales =
        all.stream().mapToInt(Buckets::scaleOf).filter(it -> it != NO_SCALE).summaryStatistics();
    int scale = scales.getMin();
    if (scale < scales.getMax()) {
      all.replaceAll(bucket -> new Bucket(atScale(bucket.span(), scale), bucket.interpolation()));
    }
    if (scale != NO_SCALE
        && certain.stream().allMatch(it -> it.isUnknown() || scaleOf(it) != scale)) {
      all.replaceAll(bucket -> Bucket.unknown(bucket.span()));
    }
    all.sort(
        Comparator.comparing(
            Bucket::span, Comparator.comparingDouble(Range::lo).thenComparingDouble(Range::hi)));
    List<Bucket> merged = new ArrayList<>();
    for (Bucket bucket : all) {
      int last = merged.size() - 1;
      if (last < 0 || !overlap(merged.get(last).span(), bucket.span())) {
        merged.add(bucket);
      } else if (!bucket.equals(merged.get(last))) {
        merged.set(last, Bucket.unknown(merged.get(last).span().hull(bucket.span())));
      }
    }
    return merged;
  }

  private static boolean overlap(Range first, Range second) {
    return second.lo() < first.hi() || second.hi() == first.hi();
  }

  /** At the scale s, there are 2^s buckets to a doubling. */
  private static int scaleOf(Bucket bucket) {
    Range span = bucket.span();
    return bucket.interpolation() != Interpolation.LINEAR && Bucket.hasScale(span)
        ? (int) Math.round(-log2(Math.abs(log2(span.hi() / span.lo()))))
        : NO_SCALE;
  }

  /** Moves both edges out to those of a scale. */
  private static Range atScale(Range span, int scale) {
    return new Range(-edgeAtLeast(-span.lo(), scale), edgeAtLeast(span.hi(), scale)).hull(span);
  }

  private static double edgeAtLeast(double value, int scale) {
    if (value == 0 || Double.isInfinite(value)) {
      return value;
    }
    double index = Math.scalb(log2(Math.abs(value)), scale);
    return value > 0
        ? edge(Math.ceil(index - ROUNDING), scale)
        : -edge(Math.floor(index + ROUNDING), scale);
  }

  /** Agents work out an edge in the same way, so that equal edges are equal to the last bit. */
  static double edge(double index, int scale) {
    double power = Math.scalb(index, -scale);
    return Math.scalb(StrictMath.pow(2, power - Math.floor(power)), (int) Math.floor(power));
  }

  static double log2(double value) {
    return StrictMath.log(value) / LOG_OF_TWO;
  }
}
