package io.leeway.model.formula;

import io.leeway.protocol.expression.NumericLabels;
import io.leeway.model.formula.Bucket.Interpolation;
import io.leeway.protocol.number.Range;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A histogram, as one quantile sees it. The <i>remainder</i> at an edge is the quantile's rank less
 * the number of observations up to that edge. It falls from edge to edge, and the quantile is in
 * the bucket where it reaches zero.
 *
 * @param isClassic whether its counts were cumulative, which merged buckets may no longer show
 * @param buckets in order, and not overlapping
 * @param remainders one more than the buckets: that before the first, and that after each
 */
record Histogram(double q, boolean isClassic, List<Bucket> buckets, List<Range> remainders) {
  private static final double INFINITY = Double.POSITIVE_INFINITY;
  private static final Range NONE = Range.exactly(0);

  /**
   * The search for a tolerance tries so many, between the greatest remainder and a millionth of it.
   */
  private static final int TOLERANCES_TRIED = 10;

  /**
   * Each bucket that filters can reach needs a cell, so more slack would cost more than it saves.
   */
  private static final int MOST_BUCKETS_REACHED = 4;

  /** Takes the counts of the buckets, by their values of one of these labels. */
  static Histogram of(double q, List<String> labels, Map<String, Sample> counts) {
    return labels.contains(HistogramQuantile.EDGE)
        ? ofClassic(q, counts)
        : ofExponential(q, counts);
  }

  /**
   * Takes cumulative counts by the text of their edges. Prometheus raises a count that falls to the
   * highest before it, and each count here allows for that.
   */
  static Histogram ofClassic(double q, Map<String, Sample> counts) {
    NavigableMap<Double, List<Sample>> byEdge = byEdge(counts);
    List<Range> cumulative = new ArrayList<>();
    double most = -INFINITY;
    for (List<Sample> spellings : byEdge.values()) {
      Range count = sumOf(spellings);
      most = Math.max(most, count.hi());
      cumulative.add(areCertain(spellings) ? new Range(count.lo(), most) : Range.ALL);
    }
    return of(q, true, bucketsUpTo(byEdge.navigableKeySet()), cumulative);
  }

  /**
   * Takes a classic histogram's total, and the count above each finite edge. A high quantile's
   * remainders are then differences of small counts, so their doubt is small too. A count that is
   * more than one before it is allowed for as in {@link #ofClassic}.
   */
  static Histogram ofCountsAbove(double q, Map<String, Sample> counts) {
    NavigableMap<Double, List<Sample>> byEdge = byEdge(counts);
    List<Bucket> buckets = bucketsUpTo(byEdge.navigableKeySet());
    List<Sample> totals = byEdge.pollLastEntry().getValue();
    Range total = areCertain(totals) ? sumOf(totals) : Range.ALL;
    List<Range> above = new ArrayList<>();
    double least = INFINITY;
    for (List<Sample> spellings : byEdge.values()) {
      Range count = sumOf(spellings);
      least = areCertain(spellings) ? Math.min(least, count.lo()) : least;
      above.add(areCertain(spellings) ? new Range(least, count.hi()) : Range.ALL);
      total = Math.max(0, count.lo()) > total.hi() ? Range.ALL : total;
    }
    Range aboveAll = new Range(Math.min(least, 0), 0);
    above.add(aboveAll);
    Range share = Range.exactly(q);
    Range raised = aboveAll.negated().times(share);
    Range beyondRank = total.times(share.plus(Range.exactly(-1))).plus(raised);
    List<Range> remainders = new ArrayList<>(List.of(total.times(share).plus(raised)));
    above.forEach(count -> remainders.add(count.plus(beyondRank)));
    return new Histogram(q, true, buckets, remainders);
  }

  /** Puts spellings of one edge, as 1 and 1.0, together. The last edge is always infinite. */
  private static NavigableMap<Double, List<Sample>> byEdge(Map<String, Sample> counts) {
    NavigableMap<Double, List<Sample>> byEdge = new TreeMap<>();
    counts.forEach(
        (edge, count) -> byEdge.computeIfAbsent(NumericLabels.parse(edge), it -> new ArrayList<>()).add(count));
    byEdge.remove(Double.NaN);
    byEdge.putIfAbsent(INFINITY, List.of(Sample.possible(null)));
    return byEdge;
  }

  /** As in Prometheus, a first bucket that ends above zero begins at zero. */
  private static List<Bucket> bucketsUpTo(SortedSet<Double> edges) {
    List<Bucket> buckets = new ArrayList<>();
    double lowerEdge = edges.first() > 0 ? 0 : -INFINITY;
    for (double edge : edges) {
      buckets.add(new Bucket(new Range(lowerEdge, edge), Interpolation.LINEAR));
      lowerEdge = edge;
    }
    return buckets;
  }

  private static boolean areCertain(List<Sample> counts) {
    return counts.stream().allMatch(count -> count.presence() == Truth.TRUE);
  }

  /** Takes the count of each bucket by the text of its span. */
  static Histogram ofExponential(double q, Map<String, Sample> counts) {
    List<Bucket> doubtful = new ArrayList<>();
    List<Bucket> certain = new ArrayList<>();
    NavigableMap<Double, List<Sample>> byUpperEdge = new TreeMap<>();
    counts.forEach(
        (text, count) -> {
          Range span = parseSpan(text);
          byUpperEdge.computeIfAbsent(span.hi(), it -> new ArrayList<>()).add(count);
          (count.presence() == Truth.TRUE ? certain : doubtful)
              .add(new Bucket(span, Interpolation.LOGARITHMIC));
        });
    List<Bucket> buckets = Buckets.merge(certain, doubtful);
    List<Range> inBuckets = new ArrayList<>();
    for (Bucket bucket : buckets) {
      Map<Double, List<Sample>> inside = byUpperEdge.headMap(bucket.span().hi(), true);
      inBuckets.add(sumOf(inside.values().stream().flatMap(List::stream).toList()));
      inside.clear();
    }
    if (inBuckets.stream().allMatch(count -> count.lo() >= 0)) {
      return ofOwnCounts(q, buckets, inBuckets);
    }
    List<Range> cumulative = new ArrayList<>();
    Range sum = NONE;
    double most = -INFINITY;
    for (Range count : inBuckets) {
      sum = sum.plus(count);
      most = Math.max(most, sum.hi());
      cumulative.add(new Range(sum.lo(), most));
    }
    return of(q, false, buckets, cumulative);
  }

  /**
   * A remainder is also q times the count above its edge, less 1 - q times the count up to it. That
   * uses each count once, so its doubt is not multiplied, and empty buckets leave exactly zero.
   */
  private static Histogram ofOwnCounts(double q, List<Bucket> buckets, List<Range> inBuckets) {
    Deque<Range> above = new ArrayDeque<>(List.of(NONE));
    for (int index = inBuckets.size() - 1; index >= 0; index--) {
      above.addFirst(above.getFirst().plus(inBuckets.get(index)));
    }
    Range share = Range.exactly(q);
    Range shareLessOne = share.plus(Range.exactly(-1));
    List<Range> remainders = new ArrayList<>(List.of(above.removeFirst().times(share)));
    Range upTo = NONE;
    for (Range count : inBuckets) {
      upTo = upTo.plus(count);
      remainders.add(above.removeFirst().times(share).plus(upTo.times(shareLessOne)));
    }
    return new Histogram(q, false, buckets, remainders);
  }

  private static Histogram of(
      double q, boolean isClassic, List<Bucket> buckets, List<Range> cumulative) {
    Range total = cumulative.isEmpty() ? NONE : cumulative.get(cumulative.size() - 1);
    if (cumulative.stream().anyMatch(count -> count.hi() < 0)) {
      total = Range.ALL;
    }
    Range rank = total.times(Range.exactly(q));
    List<Range> remainders = new ArrayList<>(List.of(rank));
    cumulative.forEach(count -> remainders.add(rank.plus(count.negated())));
    return new Histogram(q, isClassic, buckets, remainders);
  }

  /** Whether it has a quantile. Prometheus's is NaN without observations, or without edges. */
  Truth isDefined() {
    boolean hasNoEdge = isClassic && buckets.size() < 2 && !buckets.get(0).isUnknown();
    if (hasNoEdge || remainders.stream().allMatch(NONE::equals)) {
      return Truth.FALSE;
    }
    // Prometheus looks for the least of a classic histogram in its first bucket, even if empty.
    boolean hasObservations =
        q == 0 && isClassic
            ? !buckets.get(0).isUnknown() && remainders.get(1).hi() < 0
            : remainders.stream().anyMatch(it -> it.lo() > 0 || it.hi() < 0);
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
    int first = 0;
    while (first < buckets.size() - 1 && buckets.get(first).span().hi() <= window.lo()) {
      first++;
    }
    int last = first;
    while (last < buckets.size() - 1 && buckets.get(last + 1).span().lo() < window.hi()) {
      last++;
    }
    return edgesOf(first - margin, last + margin);
  }

  /** Returns whether the quantile may be among the buckets that were left out at either end. */
  boolean hidesQuantile() {
    return Stream.of(buckets.get(lowestBucket()), buckets.get(highestBucket()))
        .anyMatch(bucket -> bucket.isUnknown() && bucket.span().isOpen());
  }

  private Range edgesOf(int first, int last) {
    Range lowest = buckets.get(Math.max(0, first)).span();
    return lowest.hull(buckets.get(Math.min(buckets.size() - 1, last)).span());
  }

  /**
   * Returns Prometheus's number. It rises with every remainder, so it is least when they all are,
   * and greatest when they all are.
   */
  Range value() {
    if (isClassic && remainders.subList(1, buckets.size()).stream().allMatch(Range::isOpen)) {
      // It may have no finite edge, and then the number is NaN.
      return Range.ALL;
    }
    int low = lowestBucket();
    int high = highestBucket();
    double least = shareOf(remainders.get(low).lo(), -remainders.get(low + 1).lo());
    double leastAfter = shareOf(-remainders.get(high + 1).hi(), remainders.get(high).hi());
    double most = -Range.sumAtMost(leastAfter, -1);
    Range lower = Range.exactly(buckets.get(low).valueAt(least).lo());
    return lower.hull(Range.exactly(buckets.get(high).valueAt(most).hi()));
  }

  /**
   * Returns how far all the remainders may stray either way, for the number to be no wider than
   * this. No answer relies on it.
   */
  double toleranceFor(double width) {
    if (isDefined() != Truth.TRUE) {
      return 0;
    }
    double failing = remainders.stream().mapToDouble(Range::smallestMagnitude).max().orElse(0);
    double passing = failing / 1e6;
    double tolerance = 0;
    for (int tried = 0; tried < TOLERANCES_TRIED; tried++) {
      double trial = Math.sqrt(passing) * Math.sqrt(failing);
      Histogram furthest = blurred(2 * trial);
      boolean isLocal = furthest.highestBucket() - furthest.lowestBucket() < MOST_BUCKETS_REACHED;
      if (isLocal && !reach(trial).isOpen() && blurred(trial).value().width() <= width) {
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
    Histogram furthest = blurred(2 * slack);
    return furthest.isDefined() == Truth.TRUE ? furthest.value() : Range.ALL;
  }

  private Histogram blurred(double reach) {
    Range blur = new Range(-reach, reach);
    return new Histogram(q, isClassic, buckets, remainders.stream().map(blur::plus).toList());
  }

  private int lowestBucket() {
    int index = buckets.size() - 1;
    while (index > 0 && remainders.get(index).lo() <= 0) {
      index--;
    }
    return index;
  }

  /** If the rank is just at an edge, Prometheus may take the next exponential bucket in use. */
  private int highestBucket() {
    boolean stopsAtZero = q == 1 || (q > 0 && isClassic);
    for (int index = 0; index < buckets.size() - 1; index++) {
      double after = remainders.get(index + 1).hi();
      if (after < 0 || (after == 0 && stopsAtZero)) {
        return index;
      }
    }
    return buckets.size() - 1;
  }

  /** Returns at most {@code part / (part + rest)}, where neither is less than zero. */
  private static double shareOf(double part, double rest) {
    if (part <= 0) {
      return 0;
    }
    double whole = -Range.sumAtMost(-part, -Math.max(0, rest));
    return Math.max(0, Range.quotientAtMost(part, whole));
  }

  private static Range sumOf(Collection<Sample> counts) {
    return counts.stream().map(Sample::orZero).reduce(NONE, Range::plus);
  }

  /** Observations in a bucket with any other label may be anywhere. */
  private static Range parseSpan(String text) {
    String[] edges = text.split(",", -1);
    Range span = edges.length == 2 ? new Range(NumericLabels.parse(edges[0]), NumericLabels.parse(edges[1])) : Range.ALL;
    return span.lo() <= span.hi() ? span : Range.ALL;
  }

}
