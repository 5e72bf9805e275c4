package io.leeway.model.formula;

import io.leeway.model.formula.Bucket.Interpolation;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.List;

/**
 * A histogram, as one quantile sees it. The <i>remainder</i> at an edge is the quantile's rank less
 * the number of observations up to that edge. It falls from edge to edge, and the quantile is in
 * the bucket where it reaches zero.
 */
final class Histogram {
  /**
   * The search for a tolerance tries so many, between the greatest remainder and a millionth of it.
   */
  private static final int TOLERANCES_TRIED = 10;

  /**
   * Each bucket that filters can reach needs a cell, so more slack would cost more than it saves.
   */
  private static final int MOST_BUCKETS_REACHED = 4;

  /** The edges of the buckets, which are in order and do not overlap. */
  private final Ranges spans;

  private final List<Interpolation> interpolations;
  private final Ranges remainders = new Ranges();
  private double q;

  /** Whether its counts were cumulative, which merged buckets may no longer show. */
  private boolean isClassic;

  Histogram() {
    this.spans = new Ranges();
    this.interpolations = new ArrayList<>();
  }

  /** Shares the buckets of another, and has no remainders yet. */
  private Histogram(Histogram other) {
    this.spans = other.spans;
    this.interpolations = other.interpolations;
    this.q = other.q;
    this.isClassic = other.isClassic;
  }

  /** Starts afresh, with no buckets. */
  void clear(double quantile, boolean hasCumulativeCounts) {
    q = quantile;
    isClassic = hasCumulativeCounts;
    spans.clear();
    interpolations.clear();
    remainders.fill(1, 0);
  }

  /** Adds a bucket after the others, with a remainder of zero. */
  void addBucket(double lower, double upper, Interpolation interpolation) {
    spans.add(lower, upper);
    interpolations.add(interpolation);
    remainders.add(0, 0);
  }

  /** Has the last bucket reach at least to an edge, with nothing interpolated in it. */
  void blurLastBucket(double edge) {
    int last = size() - 1;
    spans.set(last, lower(last), Math.max(upper(last), edge));
    interpolations.set(last, Interpolation.UNKNOWN);
  }

  /** Returns how many buckets it has. */
  int size() {
    return spans.size();
  }

  double lower(int bucket) {
    return spans.lo(bucket);
  }

  double upper(int bucket) {
    return spans.hi(bucket);
  }

  Interpolation interpolation(int bucket) {
    return interpolations.get(bucket);
  }

  /** Returns the remainder before the first bucket, and that after each. Its maker writes them. */
  Ranges remainders() {
    return remainders;
  }

  /** Returns how many buckets end below a value, which is all of them for NaN. */
  int bucketsBelow(double value) {
    int below = 0;
    for (int end = size(); below < end; ) {
      int middle = (below + end) >>> 1;
      if (upper(middle) >= value) {
        end = middle;
      } else {
        below = middle + 1;
      }
    }
    return below;
  }

  /** Returns the first bucket that ends above a value, or else the last. */
  int firstBucketAbove(double value) {
    return Math.max(0, Math.min(size() - 1, bucketsBelow(Math.nextUp(value))));
  }

  /** Returns whether nothing is interpolated in the buckets from one until another. */
  boolean areUnknown(int first, int end) {
    for (int bucket = first; bucket < end; bucket++) {
      if (interpolation(bucket) != Interpolation.UNKNOWN) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a bucket stands for those that were left out at one end. */
  boolean isLeftOut(int bucket) {
    return interpolation(bucket) == Interpolation.UNKNOWN && spans.isOpen(bucket);
  }

  /** Whether it has a quantile. Prometheus's is NaN without observations, or without edges. */
  Truth isDefined() {
    boolean isEmpty = true;
    boolean hasObservations = false;
    for (int edge = 0; edge < remainders.size() && !hasObservations; edge++) {
      isEmpty &= remainders.lo(edge) == 0 && remainders.hi(edge) == 0;
      hasObservations = remainders.lo(edge) > 0 || remainders.hi(edge) < 0;
    }
    if (isEmpty || (isClassic && size() < 2 && !areUnknown(0, 1))) {
      return Truth.FALSE;
    } else if (q == 0 && isClassic) {
      // Prometheus looks for the least of a classic histogram in its first bucket, even if empty.
      hasObservations = !areUnknown(0, 1) && remainders.hi(1) < 0;
    }
    return hasObservations ? Truth.TRUE : Truth.UNKNOWN;
  }

  /** Returns the edges between which the quantile of the observations lies. */
  Range bucket() {
    return bucketsAround(0);
  }

  /** Returns the edges of the quantile's bucket and of so many more on each side. */
  Range bucketsAround(int margin) {
    return edgesOf(lowestBucket() - margin, highestBucket() + margin);
  }

  /**
   * Returns the edges of the buckets that reach into a window, or else of the next, and of so many
   * more on each side.
   */
  Range bucketsAround(Range window, int margin) {
    int first = firstBucketAbove(window.lo());
    int last = first;
    while (last < size() - 1 && lower(last + 1) < window.hi()) {
      last++;
    }
    return edgesOf(first - margin, last + margin);
  }

  /** Returns whether the quantile may be among the buckets that were left out at either end. */
  boolean hidesQuantile() {
    return isLeftOut(lowestBucket()) || isLeftOut(highestBucket());
  }

  private Range edgesOf(int first, int last) {
    return spans.get(Math.max(0, first)).hull(spans.get(Math.min(size() - 1, last)));
  }

  /**
   * Returns Prometheus's number. It rises with every remainder, so it is least when they all are,
   * and greatest when they all are.
   */
  Range value() {
    boolean mayLackEdges = isClassic;
    for (int edge = 1; edge < size() && mayLackEdges; edge++) {
      mayLackEdges = remainders.isOpen(edge);
    }
    if (mayLackEdges) {
      // It may have no finite edge, and then the number is NaN.
      return Range.ALL;
    }
    int low = lowestBucket();
    int high = highestBucket();
    double least = shareOf(remainders.lo(low), -remainders.lo(low + 1));
    double leastAfter = shareOf(-remainders.hi(high + 1), remainders.hi(high));
    double most = -Range.sumAtMost(leastAfter, -1);
    Range lower = Range.exactly(bucketAt(low).valueAt(least).lo());
    return lower.hull(Range.exactly(bucketAt(high).valueAt(most).hi()));
  }

  /**
   * Returns how far all the remainders may stray either way, for the number to be no wider than
   * this. No answer relies on it.
   */
  double toleranceFor(double width) {
    if (isDefined() != Truth.TRUE) {
      return 0;
    }
    double failing = 0;
    for (int edge = 0; edge < remainders.size(); edge++) {
      failing = Math.max(failing, remainders.get(edge).smallestMagnitude());
    }
    Histogram blurred = new Histogram(this);
    double passing = failing / 1e6;
    double tolerance = 0;
    for (int tried = 0; tried < TOLERANCES_TRIED; tried++) {
      double trial = Math.sqrt(passing) * Math.sqrt(failing);
      blurred.blur(this, 2 * trial);
      boolean isLocal = blurred.highestBucket() - blurred.lowestBucket() < MOST_BUCKETS_REACHED;
      if (isLocal
          && !blurred.valueOrAll().isOpen()
          && blurred.blur(this, trial).value().width() <= width) {
        passing = trial;
        tolerance = trial;
      } else {
        failing = trial;
      }
    }
    return tolerance;
  }

  /**
   * Returns all that filters of this slack may make of the number. None is centred on the truth, so
   * each reaches twice as far.
   */
  Range reach(double slack) {
    return new Histogram(this).blur(this, 2 * slack).valueOrAll();
  }

  private Range valueOrAll() {
    return isDefined() == Truth.TRUE ? value() : Range.ALL;
  }

  /** Takes the remainders of a histogram with the same buckets, widened by so much either way. */
  private Histogram blur(Histogram sharp, double reach) {
    remainders.clear();
    for (int edge = 0; edge < sharp.remainders.size(); edge++) {
      remainders.add(-reach, reach);
      remainders.plus(edge, sharp.remainders.lo(edge), sharp.remainders.hi(edge));
    }
    return this;
  }

  private Bucket bucketAt(int index) {
    return new Bucket(spans.get(index), interpolation(index));
  }

  private int lowestBucket() {
    int index = size() - 1;
    while (index > 0 && remainders.lo(index) <= 0) {
      index--;
    }
    return index;
  }

  /** If the rank is just at an edge, Prometheus may take the next exponential bucket in use. */
  private int highestBucket() {
    boolean stopsAtZero = q == 1 || (q > 0 && isClassic);
    for (int index = 0; index < size() - 1; index++) {
      double after = remainders.hi(index + 1);
      if (after < 0 || (after == 0 && stopsAtZero)) {
        return index;
      }
    }
    return size() - 1;
  }

  /** Returns at most {@code part / (part + rest)}, where neither is less than zero. */
  private static double shareOf(double part, double rest) {
    if (part <= 0) {
      return 0;
    }
    double whole = -Range.sumAtMost(-part, -Math.max(0, rest));
    return Math.max(0, Range.quotientAtMost(part, whole));
  }
}
