package io.leeway.model.formula;

import io.leeway.model.formula.Bucket.Interpolation;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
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
  private final Buckets buckets = new Buckets();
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
    for (int place = 0; place < cells; place++) {
      Sample sum = sums.apply(place);
      if (sum != null) {
        Key key = keys.apply(place);
        histograms.computeIfAbsent(key.values(), first -> new CellSum()).add(place, key, sum);
      }
    }
    return histograms.values();
  }

  /** Adds the cell that has some place in a summary. */
  void add(int place, Key key, Sample sum) {
    Key cell = CellKeys.checked(key);
    Range value = sum.orZero();
    places.add(place);
    cells.add(cell);
    sums.add(value.lo(), value.hi());
    if (!CellKeys.isBeforeAll(cell)) {
      buckets.add(
          CellKeys.lower(cell),
          CellKeys.upper(cell),
          CellKeys.interpolation(cell),
          sum.presence() == Truth.TRUE);
      isClassic |= CellKeys.interpolation(cell) == Interpolation.LINEAR;
    }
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
    buckets.mergeInto(histogram);
    Ranges remainders = histogram.remainders();
    for (int index = 0; index < cells.size(); index++) {
      int first = firstEdgeFrom(CellKeys.upper(cells.get(index)), histogram);
      int end = firstEdgeFrom(CellKeys.until(cells.get(index)), histogram);
      meter.charge(end - first);
      for (int edge = first; edge < end; edge++) {
        remainders.plus(edge, sums.lo(index), sums.hi(index));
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

  /** Returns the first remainder whose edge is not below a value. The first edge is below all. */
  private static int firstEdgeFrom(double value, Histogram histogram) {
    return value == Double.NEGATIVE_INFINITY ? 0 : 1 + histogram.bucketsBelow(value);
  }
}
