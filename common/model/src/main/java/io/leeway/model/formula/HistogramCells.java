package io.leeway.model.formula;

import io.leeway.model.formula.Bucket.Interpolation;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns a {@link Histogram} into cells that can be added up key by key, and their sum back into a
 * histogram. Remainders add, even where the histograms have different buckets, because a cell's key
 * names all the edges at which its remainder applies.
 */
public final class HistogramCells {
  private static final double INFINITY = Double.POSITIVE_INFINITY;
  private static final Range BEFORE_ALL = Range.exactly(-INFINITY);

  /** A sorted map of doubles puts NaN after infinity, so a remainder until then never ends. */
  private static final double AFTER_ALL = Double.NaN;

  /** A bucket whose remainder applies from its upper edge until that of its histogram's next. */
  private record Cell(Bucket bucket, double until) {
    /**
     * Returns a cell that applies at no edge, and only says that observations may be in a range.
     */
    static Cell covering(double lo, double hi) {
      return new Cell(Bucket.unknown(new Range(lo, hi)), hi);
    }

    <T> Map<Double, T> edgesIn(NavigableMap<Double, T> byEdge) {
      return byEdge.subMap(bucket.span().hi(), until);
    }

    String text() {
      return bucket.interpolation().ordinal()
          + ","
          + bucket.span().lo()
          + ","
          + bucket.span().hi()
          + ","
          + until;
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
   * Returns the cells of some servers' histograms.
   *
   * @param buckets the exact sum of the servers' buckets, whose keys have these labels
   * @param window the buckets that do not reach into this range are left out
   */
  public static KeyedSummary of(
      KeyedSummary buckets, List<String> labels, double q, Range window, int servers) {
    int index = labels.indexOf(HistogramQuantile.bucketLabel(labels));
    if (buckets.unlisted() != null || index < 0) {
      return new KeyedSummary(List.of(), new KeyedValue(Key.NONE, -INFINITY, INFINITY, 0, servers));
    }
    Set<Key> certain = new HashSet<>();
    buckets.listed().stream()
        .filter(bucket -> bucket.surely() > 0)
        .forEach(bucket -> certain.add(bucket.key().with(index, "")));
    List<KeyedValue> cells = new ArrayList<>();
    byHistogram(HistogramQuantile.doubtPartialBuckets(buckets, labels), index)
        .forEach(
            (key, counts) ->
                of(Histogram.of(q, labels, counts), window)
                    .forEach(
                        (cell, remainder) ->
                            cells.add(
                                new KeyedValue(
                                    key.with(index, cell),
                                    remainder.lo(),
                                    remainder.hi(),
                                    certain.contains(key) ? 1 : 0,
                                    servers))));
    return new KeyedSummary(cells, null);
  }

  /**
   * Returns the range of the quantiles of all the histograms that have one, or null if none has.
   */
  public static @Nullable Range hullOfQuantiles(KeyedSummary cells, List<String> labels, double q) {
    return byHistogram(cells, labels.indexOf(HistogramQuantile.bucketLabel(labels)))
        .values()
        .stream()
        .map(sums -> add(q, sums, WorkMeter.unlimited()))
        .filter(histogram -> histogram.isDefined() != Truth.FALSE)
        .map(histogram -> histogram.isDefined() == Truth.TRUE ? histogram.value() : Range.ALL)
        .reduce(Range::hull)
        .orElse(null);
  }

  /**
   * Returns, for each cell, the share of its histogram's servers that have it. Several cells apply
   * at an edge if the servers' buckets differ, and they share the width that the edge is allowed.
   */
  public static Map<Key, Double> sharesOf(KeyedSummary cells, List<String> labels) {
    int index = labels.indexOf(HistogramQuantile.bucketLabel(labels));
    Map<Key, Integer> servers = new HashMap<>();
    for (KeyedValue value : cells.listed()) {
      // Each group of servers has one cell that is the first.
      Bucket bucket = Cell.parse(value.key().values().get(index)).bucket();
      if (bucket.isUnknown() && bucket.span().lo() == -INFINITY) {
        servers.merge(value.key().with(index, ""), value.possibly(), Integer::sum);
      }
    }
    Map<Key, Double> shares = new HashMap<>();
    cells
        .listed()
        .forEach(
            value ->
                shares.put(
                    value.key(),
                    (double) value.possibly()
                        / servers.getOrDefault(value.key().with(index, ""), value.possibly())));
    return shares;
  }

  private static Map<Key, Map<String, Sample>> byHistogram(KeyedSummary summary, int index) {
    Map<Key, Map<String, Sample>> histograms = new LinkedHashMap<>();
    for (KeyedValue value : summary.listed()) {
      if (value.possibly() > 0) {
        histograms
            .computeIfAbsent(value.key().with(index, ""), first -> new LinkedHashMap<>())
            .put(
                value.key().values().get(index),
                value.surely() > 0
                    ? Sample.certain(value.range())
                    : Sample.possible(value.range()));
      }
    }
    return histograms;
  }

  /**
   * Returns remainders by the text of their cells. The buckets on each side of the window are
   * covered by one cell, whose value is zero and means nothing, so that changes there change no
   * cell. At least one bucket stays, to show the histogram's scale.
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
    // Only all its cells can show that a histogram has no observations.
    if (histogram.isDefined() == Truth.FALSE
        || buckets.subList(first, end).stream().allMatch(Bucket::isUnknown)) {
      first = 0;
      end = buckets.size();
    }
    Map<String, Range> cells = new LinkedHashMap<>();
    if (first > 0) {
      cells.put(
          Cell.covering(-INFINITY, buckets.get(first - 1).span().hi()).text(), Range.exactly(0));
    }
    for (int edge = first; edge <= end; edge++) {
      Bucket bucket = edge == 0 ? Bucket.unknown(BEFORE_ALL) : buckets.get(edge - 1);
      double until = edge == buckets.size() ? AFTER_ALL : buckets.get(edge).span().hi();
      cells.put(new Cell(bucket, until).text(), histogram.remainders().get(edge));
    }
    if (end < buckets.size()) {
      cells.put(Cell.covering(buckets.get(end).span().lo(), INFINITY).text(), Range.exactly(0));
    }
    return cells;
  }

  /** Returns how wide each cell may be, for the quantile's number to be no wider than this. */
  static Map<String, Double> widths(
      double q, Map<String, Sample> sums, double width, WorkMeter meter) {
    Histogram histogram = add(q, sums, meter);
    Map<String, Double> widths = new HashMap<>();
    if (histogram.isDefined() == Truth.TRUE) {
      double[] ofEdges = histogram.widthsOfRemainders(width);
      NavigableMap<Double, Double> byEdge = new TreeMap<>(Map.of(-INFINITY, ofEdges[0]));
      for (int edge = 1; edge < ofEdges.length; edge++) {
        byEdge.put(histogram.buckets().get(edge - 1).span().hi(), ofEdges[edge]);
      }
      double loosest = Collections.max(byEdge.values());
      sums.keySet()
          .forEach(
              cell ->
                  widths.put(
                      cell,
                      Cell.parse(cell).edgesIn(byEdge).values().stream()
                          .reduce(loosest, Math::min)));
    }
    return widths;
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
          Map<Double, Range> edges = cell.edgesIn(byEdge);
          meter.charge(edges.size());
          edges.replaceAll((edge, remainder) -> remainder.plus(sum.orZero()));
        });
    List<Range> remainders = new ArrayList<>(byEdge.values());
    // The first and the last remainder lack the groups that have left out buckets outside a window.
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
