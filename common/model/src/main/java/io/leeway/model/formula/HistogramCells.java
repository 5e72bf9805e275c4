package io.leeway.model.formula;

import io.leeway.model.formula.Bucket.Interpolation;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Turns a {@link Histogram} into cells that can be added up key by key, and their sum back into a
 * histogram. Remainders add, even where the histograms have different buckets, because a cell's key
 * names all the edges at which its remainder applies.
 */
final class HistogramCells {
  private static final double INFINITY = Double.POSITIVE_INFINITY;
  private static final Range BEFORE_ALL = Range.exactly(-INFINITY);

  /** A sorted map of doubles puts NaN after infinity, so a remainder until then never ends. */
  private static final double AFTER_ALL = Double.NaN;

  /** A bucket whose remainder applies from its upper edge until that of its histogram's next. */
  private record Cell(Bucket bucket, double until) {
    String text() {
      return bucket.interpolation().ordinal() + "," + bucket.span().lo() + "," + bucket.span().hi() + "," + until;
    }

    /** A relay made the text, so it may be anything. Nonsense overlaps every bucket. */
    static Cell parse(String text) {
      String[] parts = text.split(",", -1);
      try {
        Range span = new Range(Double.parseDouble(parts[1]), Double.parseDouble(parts[2]));
        Interpolation interpolation = Interpolation.values()[Integer.parseInt(parts[0])];
        double until = Double.parseDouble(parts[3]);
        if (span.lo() <= span.hi() && Double.compare(span.hi(), until) <= 0) {
          return new Cell(new Bucket(span, interpolation), until);
        }
      } catch (NumberFormatException | IndexOutOfBoundsException e) {
        // The text is nonsense.
      }
      return new Cell(Bucket.unknown(Range.ALL), AFTER_ALL);
    }
  }

  private HistogramCells() {}

  /**
   * Returns remainders by the text of their cells. The buckets on each side of the window are
   * merged into one, so that changes there change no cell. At least one bucket stays as it is, to
   * show the histogram's scale.
   */
  static Map<String, Range> of(Histogram histogram, Range window) {
    List<Bucket> buckets = histogram.buckets();
    int first = 0;
    while (first < buckets.size() - 1 && buckets.get(first).span().hi() <= window.lo()) {
      first++;
    }
    int end = buckets.size();
    while (end > first + 1 && buckets.get(end - 1).span().lo() >= window.hi()) {
      end--;
    }
    if (buckets.subList(first, end).stream().allMatch(Bucket::isUnknown)) {
      first = 0;
      end = buckets.size();
    }
    Map<String, Range> cells = new LinkedHashMap<>();
    Bucket previous =
        Bucket.unknown(first == 0 ? BEFORE_ALL : BEFORE_ALL.hull(buckets.get(first - 1).span()));
    for (int index = first; index < end; index++) {
      Cell cell = new Cell(previous, buckets.get(index).span().hi());
      cells.put(cell.text(), histogram.remainders().get(index));
      previous = buckets.get(index);
    }
    cells.put(new Cell(previous, AFTER_ALL).text(), histogram.remainders().get(end));
    if (end < buckets.size()) {
      Bucket rest = Bucket.unknown(new Range(buckets.get(end).span().lo(), INFINITY));
      cells.put(new Cell(rest, AFTER_ALL).text(), Range.exactly(0));
    }
    return cells;
  }

  /** Takes the sums of cells by their text. */
  static Histogram add(double q, Map<String, Sample> sums, WorkMeter meter) {
    Map<Cell, Sample> cells = new LinkedHashMap<>();
    sums.forEach((text, sum) -> cells.put(Cell.parse(text), sum));
    List<Bucket> possible = new ArrayList<>();
    List<Bucket> certain = new ArrayList<>();
    cells.forEach(
        (cell, sum) -> {
          if (!cell.bucket().span().equals(BEFORE_ALL)) {
            (sum.presence() == Truth.TRUE ? certain : possible).add(cell.bucket());
          }
        });
    List<Bucket> buckets = Buckets.merge(certain, possible);

    NavigableMap<Double, Range> byEdge = new TreeMap<>(Map.of(-INFINITY, Range.exactly(0)));
    buckets.forEach(bucket -> byEdge.put(bucket.span().hi(), Range.exactly(0)));
    cells.forEach(
        (cell, sum) -> {
          Map<Double, Range> edges = byEdge.subMap(cell.bucket().span().hi(), cell.until());
          meter.charge(edges.size());
          edges.replaceAll((edge, remainder) -> remainder.plus(sum.orZero()));
        });
    List<Range> remainders = new ArrayList<>(byEdge.values());
    // The first and the last remainder lack the groups that have merged buckets outside a window.
    int last = buckets.size() - 1;
    if (last >= 0 && buckets.get(0).isUnknown() && buckets.get(0).span().isOpen()) {
      remainders.set(0, new Range(remainders.get(0).lo(), INFINITY));
    }
    if (last >= 0 && buckets.get(last).isUnknown() && buckets.get(last).span().isOpen()) {
      remainders.set(last + 1, new Range(-INFINITY, remainders.get(last + 1).hi()));
    }
    return new Histogram(q, buckets, remainders);
  }
}
