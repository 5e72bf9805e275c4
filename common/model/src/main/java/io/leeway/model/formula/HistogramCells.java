package io.leeway.model.formula;

import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.ServerExpressionCodec;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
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

  private HistogramCells() {}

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

  /** Returns the cells that {@link CellWriter#write} gives. */
  public static KeyedSummary of(
      KeyedSummary buckets, Aggregation sum, double q, Range window, int servers) {
    Rows counts = new Rows(new KeyTable());
    Rows cells = new Rows(counts.keys());
    buckets.copyTo(counts, 0);
    new CellWriter().write(counts, 0, sum, q, window, servers, null, cells);
    return KeyedSummary.of(cells, 0);
  }

  /**
   * Returns the same cells if one summary can list them. Otherwise each histogram keeps only as
   * many buckets around its own quantile as there is room for, since a cell that was cut would
   * leave every quantile open.
   *
   * @param windows from {@link #windowsFor}. A histogram that has one keeps the buckets around it
   *     instead
   */
  public static KeyedSummary fit(KeyedSummary cells, double q, Set<Key> windows) {
    if (cells.hasRest() || KeyedSummary.areLight(cells.listed())) {
      return cells;
    }
    Map<CellSum, Histogram> histograms = new LinkedHashMap<>();
    WorkMeter meter = new WorkMeter(MAX_PLANNING_STEPS);
    try {
      byHistogram(cells, UnaryOperator.identity())
          .forEach(sum -> histograms.put(sum, sum.toHistogram(q, meter)));
    } catch (WorkMeter.Overrun e) {
      return cells;
    }

    Map<List<String>, Range> planned = windowsByHistogram(windows);
    Rows fewer = new Rows(new KeyTable());
    CellWriter writer = new CellWriter();
    for (int margin = WIDEST_MARGIN; margin >= 0; margin--) {
      fewer.clear();
      for (Map.Entry<CellSum, Histogram> one : histograms.entrySet()) {
        IntList places = one.getKey().places();
        Histogram histogram = one.getValue();
        Key key = histogramOf(cells.key(places.getInt(0)));
        // Unknown buckets would not show whether it is classic.
        if (histogram.isDefined() != Truth.TRUE || histogram.areUnknown(0, histogram.size())) {
          places.forEach(
              (int at) ->
                  fewer.add(
                      fewer.keys().numberOf(cells.key(at)),
                      cells.lo(at),
                      cells.hi(at),
                      cells.surely(at),
                      cells.possibly(at)));
        } else {
          Range window = planned.get(key.values());
          writer.add(
              histogram,
              window == null
                  ? histogram.bucketsAround(margin)
                  : histogram.bucketsAround(window, margin),
              fewer.keys().numberOf(key),
              places.intStream().map(cells::surely).max().orElse(0),
              Math.max(
                  places.intStream().map(cells::possibly).max().orElse(0),
                  places
                      .intStream()
                      .map(at -> holdersAt(cells, at))
                      .reduce(0, HistogramCells::plus)),
              fewer);
        }
      }
      fewer.close(0);
      if (KeyedSummary.weightOf(fewer, 0) <= KeyedSummary.MAX_WEIGHT) {
        return KeyedSummary.of(fewer, 0);
      }
    }
    return cells;
  }

  /**
   * Returns where filters may leave the histograms' quantiles, or all numbers if that is not known.
   *
   * @param tolerances gives how far the cells may stray, by {@link #histogramOf their histogram}
   */
  public static Range reachOfQuantiles(
      KeyedSummary cells, double q, ToDoubleFunction<Key> tolerances) {
    List<Range> reaches = new ArrayList<>();
    WorkMeter meter = new WorkMeter(MAX_PLANNING_STEPS);
    try {
      for (CellSum sum : byHistogram(cells, Sample::atMiddle)) {
        Histogram histogram = sum.toHistogram(q, meter);
        if (histogram.isDefined() != Truth.FALSE) {
          reaches.add(histogram.reach(tolerances.applyAsDouble(keyOf(sum, cells))));
        }
      }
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
  public static Set<Key> windowsFor(KeyedSummary cells, double q, Set<Key> held) {
    Map<List<String>, Range> before = windowsByHistogram(held);
    double[] edges = new double[CellKeys.EDGES];
    Set<Key> windows = new TreeSet<>();
    WorkMeter meter = new WorkMeter(MAX_PLANNING_STEPS);
    try {
      for (CellSum sum : byHistogram(cells, Sample::atMiddle)) {
        Key key = keyOf(sum, cells);
        Range next =
            cells.hasRest()
                ? middleBucket(sum)
                : nextWindow(q, sum, before.containsKey(key.values()), meter);
        if (next != null) {
          CellKeys.spellCovering(next.lo(), next.hi(), edges);
          windows.add(key.withEdges(edges));
        }
      }
    } catch (WorkMeter.Overrun e) {
      return held;
    }
    return windows;
  }

  /** Returns null if a histogram needs no window. */
  private static @Nullable Range nextWindow(
      double q, CellSum sum, boolean hadOne, WorkMeter meter) {
    if (sum.cells().stream().noneMatch(CellKeys::isCovering)) {
      return null;
    }
    Histogram histogram = sum.toHistogram(q, meter);
    Range bucket = histogram.bucket();
    if (!hadOne && !histogram.hidesQuantile()) {
      return null;
    } else if (bucket.equals(Range.ALL)) {
      return middleBucket(sum);
    } else if (bucket.hi() == Double.POSITIVE_INFINITY) {
      return new Range(bucket.lo(), Math.nextUp(bucket.lo()));
    }
    return bucket.isOpen() ? new Range(Math.nextDown(bucket.hi()), bucket.hi()) : bucket;
  }

  /** Returns the middle one of the buckets that some zone has kept, or null if there are none. */
  private static @Nullable Range middleBucket(CellSum sum) {
    List<Range> spans =
        sum.cells().stream()
            .map(CellKeys::span)
            .filter(span -> !span.isOpen())
            .sorted(Comparator.comparingDouble(Range::hi).thenComparingDouble(Range::lo))
            .toList();
    return spans.isEmpty() ? null : spans.get(spans.size() / 2);
  }

  /** Terms that share a subject may each have a window for one histogram. */
  private static Map<List<String>, Range> windowsByHistogram(Set<Key> windows) {
    Map<List<String>, Range> ranges = new HashMap<>();
    windows.forEach(
        window ->
            ranges.merge(window.values(), CellKeys.span(CellKeys.checked(window)), Range::hull));
    return ranges;
  }

  /** Returns a key that all the cells of one histogram share. */
  public static Key histogramOf(Key cell) {
    return cell.withoutEdges();
  }

  /** Returns one key for each histogram, which has no value and counts the servers that have it. */
  public static KeyedSummary holdersOf(KeyedSummary cells) {
    Map<Key, Integer> holders = new TreeMap<>();
    for (int cell = 0; cell < cells.size(); cell++) {
      if (holdersAt(cells, cell) > 0) {
        holders.merge(histogramOf(cells.key(cell)), holdersAt(cells, cell), HistogramCells::plus);
      }
    }
    List<KeyedValue> counts = new ArrayList<>();
    holders.forEach((key, count) -> counts.add(new KeyedValue(key, 0, 0, 0, count)));
    return new KeyedSummary(counts, null);
  }

  /** Zones may have kept different buckets, so each is counted only in its first cell. */
  private static int holdersAt(KeyedSummary cells, int cell) {
    return CellKeys.isFirst(CellKeys.checked(cells.key(cell))) ? cells.possibly(cell) : 0;
  }

  private static int plus(int holders, int more) {
    return Math.min(KeyedValue.MAX_HOLDERS, holders + more);
  }

  private static Key keyOf(CellSum sum, KeyedSummary cells) {
    return histogramOf(cells.key(sum.places().getInt(0)));
  }

  private static Collection<CellSum> byHistogram(KeyedSummary cells, UnaryOperator<Sample> change) {
    return CellSum.byHistogram(
        cells.size(),
        cells::key,
        at ->
            cells.possibly(at) == 0
                ? null
                : change.apply(
                    cells.surely(at) > 0
                        ? Sample.certain(cells.range(at))
                        : Sample.possible(cells.range(at))));
  }
}
