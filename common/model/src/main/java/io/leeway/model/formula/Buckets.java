package io.leeway.model.formula;

import io.leeway.model.formula.Bucket.Interpolation;
import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the buckets of a sum of histograms. As in Prometheus, it has the coarsest of their scales.
 */
final class Buckets {
  private static final double LOG_OF_TWO = StrictMath.log(2);
  private static final int NO_SCALE = Integer.MAX_VALUE;

  /** A logarithm that is this close to a whole number is that of an edge. */
  private static final double ROUNDING = 1e-6;

  private final Ranges spans = new Ranges();
  private final List<Interpolation> interpolations = new ArrayList<>();
  private final BitSet certain = new BitSet();

  /** The spans at the scale of the sum, and their indexes in rising order. */
  private final Ranges scaled = new Ranges();

  private final IntArrayList rising = new IntArrayList();
  private final IntComparator bySpan = this::compare;

  /* A scale costs two logarithms, and most buckets have that of the last. */
  private double lastRatio;
  private int lastScale;

  void clear() {
    spans.clear();
    interpolations.clear();
    certain.clear();
  }

  /** An exponential bucket that has no scale, as the one around zero, is not interpolated. */
  void add(double lower, double upper, Interpolation interpolation, boolean isCertain) {
    certain.set(spans.size(), isCertain);
    spans.add(lower, upper);
    interpolations.add(possible(interpolation, lower, upper));
  }

  double upper(int index) {
    return spans.hi(index);
  }

  boolean isCertain(int index) {
    return certain.get(index);
  }

  /**
   * Gives a histogram a bucket up to each different upper edge, and one up to infinity. As in
   * Prometheus, a first bucket that ends above zero begins at zero.
   */
  void chainInto(Histogram histogram) {
    sortAt(NO_SCALE);
    for (int place = 0; place <= rising.size(); place++) {
      double edge = place < rising.size() ? upper(rising.getInt(place)) : Double.POSITIVE_INFINITY;
      int last = histogram.size() - 1;
      if (last < 0) {
        histogram.addBucket(edge > 0 ? 0 : Double.NEGATIVE_INFINITY, edge, Interpolation.LINEAR);
      } else if (edge != histogram.upper(last)) {
        histogram.addBucket(histogram.upper(last), edge, Interpolation.LINEAR);
      }
    }
  }

  /**
   * Gives a histogram buckets that do not overlap, and that each hold some of these whole. Nothing
   * is interpolated where these overlap, or if the scale is in doubt.
   */
  void mergeInto(Histogram histogram) {
    int coarsest = NO_SCALE;
    int coarsestCertain = NO_SCALE;
    int finest = Integer.MIN_VALUE;
    for (int index = 0; index < spans.size(); index++) {
      int scale = scaleOf(index);
      boolean showsScale = certain.get(index) && interpolations.get(index) != Interpolation.UNKNOWN;
      coarsest = Math.min(coarsest, scale);
      coarsestCertain = showsScale ? Math.min(coarsestCertain, scale) : coarsestCertain;
      finest = scale == NO_SCALE ? finest : Math.max(finest, scale);
    }
    sortAt(coarsest < finest ? coarsest : NO_SCALE);
    for (int place = 0; place < rising.size(); place++) {
      int index = rising.getInt(place);
      Interpolation own =
          coarsestCertain == coarsest ? interpolations.get(index) : Interpolation.UNKNOWN;
      merge(
          scaled.lo(index),
          scaled.hi(index),
          possible(own, scaled.lo(index), scaled.hi(index)),
          histogram);
    }
  }

  private static void merge(
      double lower, double upper, Interpolation interpolation, Histogram into) {
    int last = into.size() - 1;
    if (last < 0 || (lower >= into.upper(last) && upper != into.upper(last))) {
      into.addBucket(lower, upper, interpolation);
    } else if (lower != into.lower(last)
        || upper != into.upper(last)
        || interpolation != into.interpolation(last)) {
      into.blurLastBucket(upper);
    }
  }

  private void sortAt(int scale) {
    scaled.clear();
    rising.clear();
    boolean areInOrder = true;
    for (int index = 0; index < spans.size(); index++) {
      scaled.add(spans.lo(index), spans.hi(index));
      if (scale != NO_SCALE) {
        Range span = atScale(spans.get(index), scale);
        scaled.set(index, span.lo(), span.hi());
      }
      rising.add(index);
      areInOrder &= index == 0 || compare(index - 1, index) <= 0;
    }
    if (!areInOrder) {
      rising.unstableSort(bySpan);
    }
  }

  private int compare(int one, int other) {
    int order = Double.compare(scaled.lo(one), scaled.lo(other));
    return order == 0 ? Double.compare(scaled.hi(one), scaled.hi(other)) : order;
  }

  private static Interpolation possible(Interpolation wanted, double lower, double upper) {
    return wanted == Interpolation.LOGARITHMIC && !isScale(upper / lower)
        ? Interpolation.UNKNOWN
        : wanted;
  }

  private static boolean isScale(double ratio) {
    return Double.isFinite(ratio) && ratio > 0 && ratio != 1;
  }

  /** At the scale s, there are 2^s buckets to a doubling. */
  private int scaleOf(int index) {
    double ratio = spans.hi(index) / spans.lo(index);
    if (interpolations.get(index) == Interpolation.LINEAR || !isScale(ratio)) {
      return NO_SCALE;
    } else if (Math.abs(ratio - lastRatio) > ROUNDING * Math.min(ratio, Math.abs(ratio - 1))) {
      lastRatio = ratio;
      lastScale = (int) Math.round(-log2(Math.abs(log2(ratio))));
    }
    return lastScale;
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
