package io.leeway.model.formula;

import io.leeway.model.formula.Bucket.Interpolation;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.ServerExpressionCodec;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a {@link Histogram} into cells that can be added up key by key, and their sum back into a
 * histogram. Remainders add, even where the histograms have different buckets, because a cell's key
 * names all the edges at which its remainder applies.
 */
public final class HistogramCells {
  /** A relay chooses the cells, so planning may take no longer than evaluating a query. */
  private static final long MAX_PLANNING_STEPS = 1_000_000;

  /** The most buckets on each side of its quantile that a histogram keeps when room is short. */
  private static final int WIDEST_MARGIN = 4;

  private static final double INFINITY = Double.POSITIVE_INFINITY;
  private static final Range BEFORE_ALL = Range.exactly(-INFINITY);

  /** Agents merge finer exponential buckets to this scale. */
  private static final int USUAL_SCALE = 3;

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

    /** Returns whether it stands for buckets that were left out, here or before a merge. */
    boolean isCovering() {
      return bucket.isUnknown() && bucket.span().isOpen() && !bucket.span().equals(BEFORE_ALL);
    }

    String text() {
      return bucket.interpolation().ordinal()
          + ","
          + spell(bucket.span().lo())
          + ","
          + spell(bucket.span().hi())
          + ","
          + spell(until);
    }

    /** A relay made the text, so it may be anything. Nonsense overlaps every bucket. */
    static Cell parse(String text) {
      String[] parts = text.split(",", -1);
      try {
        Range span = new Range(edgeOf(parts[1]), edgeOf(parts[2]));
        Interpolation interpolation = Interpolation.values()[Integer.parseInt(parts[0])];
        double until = edgeOf(parts[3]);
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

  /** An exponential bucket's edge would take 18 digits, so it is spelt as a power. */
  private static String spell(double edge) {
    long index = Math.round(Math.scalb(Buckets.log2(edge), USUAL_SCALE));
    return edge == Buckets.edge((double) index, USUAL_SCALE) ? "^" + index : Double.toString(edge);
  }

  private static double edgeOf(String text) {
    return text.startsWith("^")
        ? Buckets.edge((double) Long.parseLong(text.substring(1)), USUAL_SCALE)
        : Double.parseDouble(text);
  }

  /**
   * Returns what agents are to report for a quantile of this sum of buckets. The counts up to a
   * high edge are nearly all of them, so the doubt about a rate would swamp their differences. The
   * counts above the edges are asked for instead.
   */
  public static ServerExpression reportFor(double q, Aggregation sum) {
    if (q < 0.5
        || !sum.by().keeps(HistogramQuantile.EDGE)
        || sum.parts().stream().noneMatch(WindowCall.class::isInstance)
        || !keepsEveryBucket(sum.operand())) {
      return sum;
    }
    try {
      Aggregation above =
          new Aggregation(sum.function(), sum.by(), Call.of(Call.Function.ABOVE, sum.operand()));
      ServerExpressionCodec.encode(above);
      return above;
    } catch (IllegalArgumentException tooLarge) {
      return sum;
    }
  }

  /** A filter may drop the total from which a histogram's other counts would be subtracted. */
  private static boolean keepsEveryBucket(ServerExpression buckets) {
    return buckets.parts().stream()
        .noneMatch(part -> part instanceof Binary it && it.operator().isComparison());
  }

  /**
   * Returns the cells of some servers' histograms.
   *
   * @param buckets the exact sum of the servers' buckets, as this expression gives them
   * @param window the buckets that do not reach into this range are left out
   */
  public static KeyedSummary of(
      KeyedSummary buckets, Aggregation sum, double q, Range window, int servers) {
    List<String> labels = sum.by().labels();
    boolean areAbove = sum.operand() instanceof Call call && call.function() == Call.Function.ABOVE;
    int index = labels.indexOf(HistogramQuantile.bucketLabel(labels));
    if (buckets.unlisted() != null || index < 0) {
      return new KeyedSummary(List.of(), new KeyedValue(Key.NONE, -INFINITY, INFINITY, 0, servers));
    }
    List<KeyedValue> cells = new ArrayList<>();
    KeyedSummary counts = HistogramQuantile.doubtPartialBuckets(buckets, labels);
    for (Map.Entry<Key, Map<String, Sample>> one : byHistogram(counts, labels).entrySet()) {
      boolean exists = one.getValue().values().stream().anyMatch(it -> it.exists() == Truth.TRUE);
      // A count with an open end may be a NaN, and so may be anything.
      one.getValue().replaceAll((edge, it) -> it.orZero().isOpen() ? it.withRange(Range.ALL) : it);
      Histogram histogram =
          areAbove
              ? Histogram.ofCountsAbove(q, one.getValue())
              : Histogram.of(q, labels, one.getValue());
      for (Map.Entry<String, Range> cell : of(histogram, window).entrySet()) {
        Key key = one.getKey().with(index, cell.getKey());
        Range value = cell.getValue();
        cells.add(new KeyedValue(key, value.lo(), value.hi(), exists ? servers : 0, servers));
      }
    }
    return new KeyedSummary(cells, null);
  }

  /**
   * Returns the same cells if one summary can list them. Otherwise each histogram keeps only as
   * many buckets around its own quantile as there is room for, since a cell that was cut would
   * leave every quantile open.
   *
   * @param windows from {@link #windowsFor}. A histogram that has one keeps the buckets around it
   *     instead
   */
  public static KeyedSummary fit(
      KeyedSummary cells, List<String> labels, double q, Set<Key> windows) {
    if (cells.unlisted() != null || KeyedSummary.canList(cells.listed())) {
      return cells;
    }
    int index = labels.indexOf(HistogramQuantile.bucketLabel(labels));
    Map<Key, List<KeyedValue>> parts = new LinkedHashMap<>();
    for (KeyedValue cell : cells.listed()) {
      parts.computeIfAbsent(cell.key().with(index, ""), first -> new ArrayList<>()).add(cell);
    }
    Map<Key, Histogram> histograms = new HashMap<>();
    WorkMeter meter = new WorkMeter(MAX_PLANNING_STEPS);
    try {
      byHistogram(cells, labels).forEach((key, sums) -> histograms.put(key, add(q, sums, meter)));
    } catch (WorkMeter.Overrun e) {
      return cells;
    }
    Map<Key, Range> planned = windowsByHistogram(windows, labels);
    for (int margin = WIDEST_MARGIN; margin >= 0; margin--) {
      List<KeyedValue> fewer = new ArrayList<>();
      for (Map.Entry<Key, List<KeyedValue>> part : parts.entrySet()) {
        Histogram histogram = histograms.get(part.getKey());
        if (histogram != null) {
          Range window = planned.get(part.getKey());
          fewer.addAll(nearQuantile(histogram, window, margin, part.getValue(), index));
        }
      }
      if (KeyedSummary.canList(fewer)) {
        return new KeyedSummary(fewer, null);
      }
    }
    return cells;
  }

  /**
   * Replaces one histogram's cells with those of so many buckets on each side of its window, or
   * else of its quantile.
   */
  private static List<KeyedValue> nearQuantile(
      Histogram histogram, @Nullable Range window, int margin, List<KeyedValue> cells, int index) {
    // Unknown buckets would not show whether it is classic.
    if (histogram.isDefined() != Truth.TRUE
        || histogram.buckets().stream().allMatch(Bucket::isUnknown)) {
      return cells;
    }
    int surely = cells.stream().mapToInt(KeyedValue::surely).max().orElse(0);
    int possibly = cells.stream().mapToInt(KeyedValue::possibly).max().orElse(0);
    List<KeyedValue> near = new ArrayList<>();
    of(
            histogram,
            window == null
                ? histogram.bucketsAround(margin)
                : histogram.bucketsAround(window, margin))
        .forEach(
            (text, value) ->
                near.add(
                    new KeyedValue(
                        cells.get(0).key().with(index, text),
                        value.lo(),
                        value.hi(),
                        surely,
                        possibly)));
    return near;
  }

  /**
   * Returns where filters may leave the histograms' quantiles, or all numbers if that is not known.
   *
   * @param tolerances gives how far the cells may stray, by {@link #histogramOf their histogram}
   */
  public static Range reachOfQuantiles(
      KeyedSummary cells, List<String> labels, double q, ToDoubleFunction<Key> tolerances) {
    List<Range> reaches = new ArrayList<>();
    WorkMeter meter = new WorkMeter(MAX_PLANNING_STEPS);
    try {
      byHistogram(cells, labels)
          .forEach(
              (key, sums) -> {
                sums.replaceAll((cell, sum) -> sum.atMiddle());
                Histogram histogram = add(q, sums, meter);
                if (histogram.isDefined() != Truth.FALSE) {
                  reaches.add(histogram.reach(tolerances.applyAsDouble(key)));
                }
              });
    } catch (WorkMeter.Overrun e) {
      return Range.ALL;
    }
    return reaches.stream().reduce(Range::hull).orElse(Range.ALL);
  }

  /**
   * Returns windows for the histograms whose zones have {@linkplain #fit kept} different buckets,
   * and so have hidden the quantile. Each is a key with a range in place of its bucket. It moves
   * towards the quantile at each call, and then follows it for as long as any buckets are left out.
   * Any windows give true answers.
   *
   * @param cells the sum over all zones
   * @param held the result of the last call
   */
  public static Set<Key> windowsFor(
      KeyedSummary cells, List<String> labels, double q, Set<Key> held) {
    int index = labels.indexOf(HistogramQuantile.bucketLabel(labels));
    Map<Key, Range> before = windowsByHistogram(held, labels);
    Set<Key> windows = new TreeSet<>();
    WorkMeter meter = new WorkMeter(MAX_PLANNING_STEPS);
    try {
      for (Map.Entry<Key, Map<String, Sample>> one : byHistogram(cells, labels).entrySet()) {
        Range next =
            cells.unlisted() == null
                ? nextWindow(q, one.getValue(), before.containsKey(one.getKey()), meter)
                : middleBucket(one.getValue().keySet());
        if (next != null) {
          windows.add(one.getKey().with(index, Cell.covering(next.lo(), next.hi()).text()));
        }
      }
    } catch (WorkMeter.Overrun e) {
      return held;
    }
    return windows;
  }

  /** Returns null if a histogram needs no window. */
  private static @Nullable Range nextWindow(
      double q, Map<String, Sample> sums, boolean hadOne, WorkMeter meter) {
    if (sums.keySet().stream().map(Cell::parse).noneMatch(Cell::isCovering)) {
      return null;
    }
    sums.replaceAll((cell, sum) -> sum.atMiddle());
    Histogram histogram = add(q, sums, meter);
    Range bucket = histogram.bucket();
    if (!hadOne && !histogram.hidesQuantile()) {
      return null;
    } else if (bucket.equals(Range.ALL)) {
      return middleBucket(sums.keySet());
    } else if (bucket.hi() == INFINITY) {
      return new Range(bucket.lo(), Math.nextUp(bucket.lo()));
    }
    return bucket.isOpen() ? new Range(Math.nextDown(bucket.hi()), bucket.hi()) : bucket;
  }

  /** Returns the middle one of the buckets that some zone has kept, or null if there are none. */
  private static @Nullable Range middleBucket(Set<String> cells) {
    List<Range> spans =
        cells.stream()
            .map(text -> Cell.parse(text).bucket().span())
            .filter(span -> !span.isOpen())
            .sorted(Comparator.comparingDouble(Range::hi).thenComparingDouble(Range::lo))
            .toList();
    return spans.isEmpty() ? null : spans.get(spans.size() / 2);
  }

  /** Terms that share a subject may each have a window for one histogram. */
  private static Map<Key, Range> windowsByHistogram(Set<Key> windows, List<String> labels) {
    int index = labels.indexOf(HistogramQuantile.bucketLabel(labels));
    Map<Key, Range> ranges = new HashMap<>();
    for (Key window : windows) {
      if (index >= 0 && window.values().size() == labels.size()) {
        Range span = Cell.parse(window.values().get(index)).bucket().span();
        ranges.merge(window.with(index, ""), span, Range::hull);
      }
    }
    return ranges;
  }

  /** Returns a key that all the cells of one histogram share. */
  public static Key histogramOf(Key cell, List<String> labels) {
    return cell.with(labels.indexOf(HistogramQuantile.bucketLabel(labels)), "");
  }

  private static Map<Key, Map<String, Sample>> byHistogram(
      KeyedSummary summary, List<String> labels) {
    int index = labels.indexOf(HistogramQuantile.bucketLabel(labels));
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
    // A covering cell does not hide its own lower edge, so a bucket of no width must have a cell.
    while (end < buckets.size() && buckets.get(end).span().isExact()) {
      end++;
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
    // The first and the last remainder lack the groups that have left out buckets outside a window.
    int last = buckets.size() - 1;
    if (last >= 0 && buckets.get(0).isUnknown() && buckets.get(0).span().isOpen()) {
      remainders.set(0, new Range(remainders.get(0).lo(), INFINITY));
    }
    if (last >= 0 && buckets.get(last).isUnknown() && buckets.get(last).span().isOpen()) {
      remainders.set(last + 1, new Range(-INFINITY, remainders.get(last + 1).hi()));
    }
    boolean isClassic =
        Stream.concat(certain.stream(), possible.stream())
            .anyMatch(bucket -> bucket.interpolation() == Interpolation.LINEAR);
    return new Histogram(q, isClassic, buckets, remainders);
  }
}
