package io.leeway.model.formula;

import static io.leeway.protocol.number.Range.productAtMost;
import static io.leeway.protocol.number.Range.sumAtLeast;
import static io.leeway.protocol.number.Range.sumAtMost;

import io.leeway.model.formula.Bucket.Interpolation;
import io.leeway.protocol.expression.NumericLabels;
import io.leeway.protocol.number.Range;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * Makes a {@link Histogram} of the counts of its buckets. One of these serves histogram after
 * histogram, and each result lasts until the next is made.
 */
final class BucketCounts {
  private static final double INFINITY = Double.POSITIVE_INFINITY;

  /** What the counts are of. */
  enum Kind {
    /** Each count is of the observations up to an edge. */
    CLASSIC,
    /**
     * The counts are a classic histogram's total, and those above each finite edge. A high
     * quantile's remainders are then differences of small counts, so their doubt is small too.
     */
    ABOVE,
    /** Each count is of the observations between two edges. */
    EXPONENTIAL;

    static Kind of(List<String> labels) {
      return labels.contains(HistogramQuantile.EDGE) ? CLASSIC : EXPONENTIAL;
    }

    /**
     * Returns the edges that a bucket's label names. A classic bucket names only the upper one, and
     * is left out if that is NaN. An exponential one with any other label may be anywhere.
     */
    Range spanOf(String label) {
      if (this != EXPONENTIAL) {
        return Range.exactly(NumericLabels.parse(label));
      }
      String[] edges = label.split(",", -1);
      Range span =
          edges.length == 2
              ? new Range(NumericLabels.parse(edges[0]), NumericLabels.parse(edges[1]))
              : Range.ALL;
      return span.lo() <= span.hi() ? span : Range.ALL;
    }
  }

  private final Buckets given = new Buckets();
  private final Ranges counts = new Ranges();
  private final Histogram result = new Histogram();

  /** The count of each of the result's buckets. */
  private final Ranges sums = new Ranges();

  private final BitSet doubtful = new BitSet();
  private boolean hasAddedCounts;

  /** Takes the counts of the buckets by their labels. */
  static Histogram histogramOf(double q, Kind kind, Map<String, Sample> byLabel) {
    BucketCounts counts = new BucketCounts();
    byLabel.forEach(
        (label, count) ->
            counts.add(
                kind.spanOf(label),
                count.orZero().lo(),
                count.orZero().hi(),
                count.presence() == Truth.TRUE));
    return counts.toHistogram(q, kind);
  }

  void clear() {
    given.clear();
    counts.clear();
  }

  /** Adds a bucket's count, which is zero if the bucket is not there. */
  void add(Range span, double lo, double hi, boolean isCertain) {
    if (!Double.isNaN(span.hi())) {
      given.add(span.lo(), span.hi(), Interpolation.LOGARITHMIC, isCertain);
      counts.add(isCertain ? lo : Math.min(lo, 0), isCertain ? hi : Math.max(hi, 0));
    }
  }

  Histogram toHistogram(double q, Kind kind) {
    result.clear(q, kind != Kind.EXPONENTIAL);
    if (kind == Kind.EXPONENTIAL) {
      given.mergeInto(result);
    } else {
      given.chainInto(result);
    }
    sumByBucket();
    switch (kind) {
      case CLASSIC -> fromClassic(q);
      case ABOVE -> fromCountsAbove(q);
      case EXPONENTIAL -> fromExponential(q);
    }
    return result;
  }

  /** Returns whether a bucket of the last histogram had several counts, as 1 and 1.0 give. */
  boolean hasAddedCounts() {
    return hasAddedCounts;
  }

  /** A classic histogram's last bucket is always open, and may have any count if it had none. */
  private void sumByBucket() {
    sums.fill(result.size(), Double.NaN);
    doubtful.clear();
    hasAddedCounts = false;
    for (int index = 0; index < counts.size(); index++) {
      int bucket = bucketOf(index);
      if (Double.isNaN(sums.lo(bucket))) {
        sums.set(bucket, 0, 0);
      } else {
        hasAddedCounts = true;
      }
      sums.plus(bucket, counts.lo(index), counts.hi(index));
      if (!given.isCertain(index)) {
        doubtful.set(bucket);
      }
    }
    int last = result.size() - 1;
    for (int bucket = 0; bucket <= last; bucket++) {
      if (Double.isNaN(sums.lo(bucket))) {
        sums.set(bucket, 0, 0);
        doubtful.set(bucket);
      }
    }
  }

  /** Counts mostly come in order, with a bucket each. */
  private int bucketOf(int index) {
    double upper = given.upper(index);
    boolean isInOrder =
        index < result.size()
            && result.upper(index) == upper
            && (index == 0 || result.upper(index - 1) < upper);
    return isInOrder ? index : result.bucketsBelow(upper);
  }

  /**
   * Prometheus raises a count that falls to the highest before it, and each count allows for that.
   */
  private void fromClassic(double q) {
    double most = -INFINITY;
    for (int bucket = 0; bucket < sums.size(); bucket++) {
      most = Math.max(most, sums.hi(bucket));
      boolean isCertain = !doubtful.get(bucket);
      sums.set(bucket, isCertain ? sums.lo(bucket) : -INFINITY, isCertain ? most : INFINITY);
    }
    fromCumulative(q);
  }

  /** A count that is more than one before it is allowed for as in {@link #fromClassic}. */
  private void fromCountsAbove(double q) {
    int last = sums.size() - 1;
    boolean hasTotal = !doubtful.get(last);
    double least = INFINITY;
    Ranges remainders = result.remainders();
    for (int bucket = 0; bucket < last; bucket++) {
      boolean isCertain = !doubtful.get(bucket);
      least = isCertain ? Math.min(least, sums.lo(bucket)) : least;
      remainders.set(
          bucket + 1, isCertain ? least : -INFINITY, isCertain ? sums.hi(bucket) : INFINITY);
      hasTotal &= Math.max(0, sums.lo(bucket)) <= sums.hi(last);
    }
    Range total = hasTotal ? sums.get(last) : Range.ALL;
    Range share = Range.exactly(q);
    Range raised = new Range(0, 0 - Math.min(least, 0)).times(share);
    Range beyondRank = total.times(share.plus(Range.exactly(-1))).plus(raised);
    Range rank = total.times(share).plus(raised);
    remainders.set(0, rank.lo(), rank.hi());
    remainders.set(last + 1, Math.min(least, 0), 0);
    for (int bucket = 0; bucket <= last; bucket++) {
      remainders.plus(bucket + 1, beyondRank.lo(), beyondRank.hi());
    }
  }

  private void fromExponential(double q) {
    boolean mayFall = false;
    for (int bucket = 0; bucket < sums.size(); bucket++) {
      mayFall |= sums.lo(bucket) < 0;
    }
    if (!mayFall) {
      addRunningShares(sums.size() - 1, -1, q, q);
      addRunningShares(0, 1, sumAtMost(q, -1), sumAtLeast(q, -1));
      return;
    }
    double lo = 0;
    double hi = 0;
    double most = -INFINITY;
    for (int bucket = 0; bucket < sums.size(); bucket++) {
      lo = sumAtMost(lo, sums.lo(bucket));
      hi = sumAtLeast(hi, sums.hi(bucket));
      most = Math.max(most, hi);
      sums.set(bucket, lo, most);
    }
    fromCumulative(q);
  }

  /**
   * Adds a share of the counts on one side of each edge to its remainder. A remainder is q times
   * the count above its edge, less 1 - q times the count up to it. That uses each count once, so
   * its doubt is not multiplied, and empty buckets leave exactly zero.
   */
  private void addRunningShares(int first, int step, double shareLo, double shareHi) {
    double lo = 0;
    double hi = 0;
    for (int bucket = first; bucket >= 0 && bucket < sums.size(); bucket += step) {
      lo = sumAtMost(lo, sums.lo(bucket));
      hi = sumAtLeast(hi, sums.hi(bucket));
      result
          .remainders()
          .plus(
              step > 0 ? bucket + 1 : bucket,
              productAtMost(shareLo, shareLo < 0 ? hi : lo),
              0 - productAtMost(-shareHi, shareHi < 0 ? lo : hi));
    }
  }

  private void fromCumulative(double q) {
    Range total = sums.size() == 0 ? Range.exactly(0) : sums.get(sums.size() - 1);
    for (int bucket = 0; bucket < sums.size(); bucket++) {
      total = sums.hi(bucket) < 0 ? Range.ALL : total;
    }
    Range rank = total.times(Range.exactly(q));
    Ranges remainders = result.remainders();
    remainders.set(0, rank.lo(), rank.hi());
    for (int bucket = 0; bucket < sums.size(); bucket++) {
      remainders.set(bucket + 1, rank.lo(), rank.hi());
      remainders.plus(bucket + 1, 0 - sums.hi(bucket), 0 - sums.lo(bucket));
    }
  }
}
