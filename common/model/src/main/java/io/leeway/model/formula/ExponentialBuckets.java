package io.leeway.model.formula;

import io.leeway.model.formula.Bucket.Interpolation;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Merges exponential buckets to the coarsest scale among them, as Prometheus's sum does. */
final class ExponentialBuckets {
  private static final double LOG_OF_TWO = StrictMath.log(2);

  private ExponentialBuckets() {}

  /**
   * Returns buckets in order that do not overlap, and that each hold some of the spans whole.
   *
   * @param possible the spans of all the buckets that may exist
   * @param certain those of them that do
   */
  static List<Bucket> merged(Collection<Range> possible, Collection<Range> certain) {
    int scale = coarsestScale(possible);
    boolean isScaleKnown = coarsestScale(certain) == scale;
    List<Range> spans =
        possible.stream()
            .map(span -> scaleOf(span) > scale ? atScale(span, scale) : span)
            .distinct()
            .sorted(Comparator.comparingDouble(Range::lo).thenComparingDouble(Range::hi))
            .toList();
    List<Bucket> buckets = new ArrayList<>();
    for (Range span : spans) {
      int last = buckets.size() - 1;
      if (last >= 0 && overlap(buckets.get(last).span(), span)) {
        buckets.set(last, new Bucket(buckets.get(last).span().hull(span), Interpolation.UNKNOWN));
      } else if (isScaleKnown && hasScale(span)) {
        buckets.add(new Bucket(span, Interpolation.LOGARITHMIC));
      } else {
        buckets.add(new Bucket(span, Interpolation.UNKNOWN));
      }
    }
    return buckets;
  }

  private static boolean overlap(Range first, Range second) {
    return second.lo() < first.hi() || second.hi() == first.hi();
  }

  private static int coarsestScale(Collection<Range> spans) {
    return spans.stream().mapToInt(ExponentialBuckets::scaleOf).min().orElse(Integer.MAX_VALUE);
  }

  /** The bucket around zero has no scale. */
  private static boolean hasScale(Range span) {
    double ratio = span.hi() / span.lo();
    return Double.isFinite(ratio) && ratio > 0 && ratio != 1;
  }

  /** At the scale s, there are 2^s buckets to a doubling. */
  private static int scaleOf(Range span) {
    return hasScale(span)
        ? (int) Math.round(-log2(Math.abs(log2(span.hi() / span.lo()))))
        : Integer.MAX_VALUE;
  }

  private static Range atScale(Range span, int scale) {
    if (!hasScale(span)) {
      return span;
    } else if (span.hi() < 0) {
      return atScale(span.negated(), scale).negated();
    }
    double index = Math.floor(Math.scalb(log2(span.middle()), scale));
    return new Range(edge(index, scale), edge(index + 1, scale)).hull(span);
  }

  /** Agents work out an edge in the same way, so that equal edges are equal to the last bit. */
  private static double edge(double index, int scale) {
    double power = Math.scalb(index, -scale);
    return Math.scalb(StrictMath.pow(2, power - Math.floor(power)), (int) Math.floor(power));
  }

  private static double log2(double value) {
    return StrictMath.log(value) / LOG_OF_TWO;
  }
}
