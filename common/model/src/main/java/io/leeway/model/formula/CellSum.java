package io.leeway.model.formula;

import io.leeway.model.formula.Bucket.Interpolation;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The {@linkplain HistogramCells cells} of one histogram, summed over some groups of servers. */
final class CellSum {
  private final List<Key> cells = new ArrayList<>();
  private final Ranges sums = new Ranges();
  private final BitSet certain = new BitSet();
  private final IntList places = new IntArrayList();
  private boolean isClassic;

  /**
   * Sorts some cells into histograms, in the order in which those first come.
   *
   * @param sums gives null for a cell that is certainly not there
   */
  static Collection<CellSum> byHistogram(
      int cells, IntFunction<Key> keys, IntFunction<@Nullable Sample> sums) {
    Map<List<String>, CellSum> histograms = new LinkedHashMap<>();
    List<String> lastName = null;
    CellSum last = null;
    for (int place = 0; place < cells; place++) {
      Sample sum = sums.apply(place);
      if (sum != null) {
        Key key = keys.apply(place);
        if (last == null || !key.values().equals(lastName)) {
          lastName = key.values();
          last = histograms.computeIfAbsent(lastName, first -> new CellSum());
        }
        last.add(place, key, sum);
      }
    }
    return histograms.values();
  }

  /** Adds the cell that has some place in a summary. */
  void add(int place, Key key, Sample sum) {
    Key cell = CellKeys.checked(key);
    Range value = sum.orZero();
    certain.set(cells.size(), sum.presence() == Truth.TRUE);
    places.add(place);
    cells.add(cell);
    sums.add(value.lo(), value.hi());
    isClassic |=
        !CellKeys.isBeforeAll(cell) && CellKeys.interpolation(cell) == Interpolation.LINEAR;
  }

  IntList places() {
    return places;
  }

  /** Returns the {@linkplain CellKeys#checked checked} keys of the cells. */
  List<Key> cells() {
    return cells;
  }

  Histogram toHistogram(double q, WorkMeter meter) {
    Histogram histogram = new Histogram();
    histogram.clear(q, isClassic);
    int[] divided = dividedFirstBuckets(meter);
    Buckets buckets = new Buckets();
    for (int index = 0; index < cells.size(); index++) {
      Key cell = cells.get(index);
      if (!CellKeys.isBeforeAll(cell) && divided[index] < 0) {
        buckets.add(
            CellKeys.lower(cell),
            CellKeys.upper(cell),
            CellKeys.interpolation(cell),
            certain.get(index));
      }
    }
    buckets.mergeInto(histogram);
    Ranges remainders = histogram.remainders();
    for (int index = 0; index < cells.size(); index++) {
      int first = firstEdgeFrom(CellKeys.upper(cells.get(index)), histogram);
      int end = firstEdgeFrom(CellKeys.until(cells.get(index)), histogram);
      meter.charge(end - first);
      Range inside =
          CellKeys.isBeforeAll(cells.get(index)) ? insideFirstBucket(index, divided) : null;
      for (int edge = first; edge < end; edge++) {
        if (edge > 0 && inside != null) {
          remainders.plus(edge, inside.lo(), inside.hi());
        } else {
          remainders.plus(edge, sums.lo(index), sums.hi(index));
        }
      }
    }

    // The first and the last remainder lack the groups that have left out buckets outside a window.
    int last = histogram.size() - 1;
    if (last >= 0 && histogram.isLeftOut(0)) {
      remainders.set(0, remainders.lo(0), Double.POSITIVE_INFINITY);
    }
    if (last >= 0 && histogram.isLeftOut(last)) {
      remainders.set(last + 1, Double.NEGATIVE_INFINITY, remainders.hi(last + 1));
    }
    return histogram;
  }

  /**
   * Finds the first buckets of groups that lack lower edges which other groups have. The others'
   * edges divide such a bucket, provided that its own upper edge is one of theirs or is left out.
   *
   * @return for each cell of such a bucket, the cell of the remainder before it, and otherwise -1
   */
  private int[] dividedFirstBuckets(WorkMeter meter) {
    int[] divided = new int[cells.size()];
    Arrays.fill(divided, -1);
    double leftOutFrom = Double.POSITIVE_INFINITY;
    double lowest = Double.POSITIVE_INFINITY;
    for (Key cell : cells) {
      lowest = CellKeys.isBeforeAll(cell) ? lowest : Math.min(lowest, CellKeys.upper(cell));
      if (CellKeys.isCovering(cell) && CellKeys.upper(cell) == Double.POSITIVE_INFINITY) {
        leftOutFrom = Math.min(leftOutFrom, CellKeys.lower(cell));
      }
    }
    if (!isClassic || lowest <= 0 || certain.cardinality() < cells.size()) {
      return divided;
    }
    for (int before = 0; before < cells.size(); before++) {
      double edge = CellKeys.until(cells.get(before));
      if (!CellKeys.isBeforeAll(cells.get(before)) || !(edge > lowest)) {
        continue;
      }
      meter.charge(cells.size());
      boolean isAnothersEdge =
          edge >= leftOutFrom
              || cells.stream()
                  .anyMatch(it -> CellKeys.upper(it) == edge && CellKeys.lower(it) > 0);
      for (int index = 0; isAnothersEdge && index < cells.size(); index++) {
        Key cell = cells.get(index);
        if (CellKeys.lower(cell) == 0
            && CellKeys.upper(cell) == edge
            && CellKeys.interpolation(cell) == Interpolation.LINEAR) {
          divided[index] = before;
        }
      }
    }
    return divided;
  }

  /**
   * Returns the remainder at an edge inside a divided bucket, which lies between those before and
   * after it. Returns null if the bucket after this cell is not divided.
   */
  private @Nullable Range insideFirstBucket(int before, int[] divided) {
    Range after = null;
    for (int index = 0; index < divided.length; index++) {
      if (divided[index] == before) {
        after = after == null ? sums.get(index) : after.plus(sums.get(index));
      }
    }
    return after == null ? null : after.hull(sums.get(before));
  }

  /** Returns the first remainder whose edge is not below a value. The first edge is below all. */
  private static int firstEdgeFrom(double value, Histogram histogram) {
    return value == Double.NEGATIVE_INFINITY ? 0 : 1 + histogram.bucketsBelow(value);
  }
}
