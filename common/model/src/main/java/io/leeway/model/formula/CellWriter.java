package io.leeway.model.formula;

import io.leeway.model.formula.Bucket.Interpolation;
import io.leeway.model.formula.BucketCounts.Kind;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.LackingBuckets;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.doubles.DoubleList;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns sums of buckets into {@link HistogramCells}. One writer serves subject after subject, and
 * reads the label of each bucket once for as long as its table lasts.
 */
public final class CellWriter {
  private static final double INFINITY = Double.POSITIVE_INFINITY;

  /** What a key says, if its bucket's label is at an index: its histogram's key, and its edges. */
  private record Label(int index, boolean isExponential, int histogram, Range span, int octile) {}

  /** Edges are first sorted by the eighth of a doubling in which they lie, of so many. */
  private static final int OCTILES = 512;

  private final BucketCounts counts = new BucketCounts();
  private final double[] edges = new double[CellKeys.EDGES];

  /* The octiles that the row has, the last cell in each, and by cell the one before it there. */
  private final BitSet octiles = new BitSet();
  private final int[] lastInOctile = new int[OCTILES];
  private int[] earlierInOctile = {};

  /** The cells of the row, roughly in the order of their edges. */
  private final IntArrayList rising = new IntArrayList();

  /**
   * Each place among those, after its histogram's key, so that sorting puts a histogram's together.
   */
  private final LongArrayList byHistogram = new LongArrayList();

  private KeyTable keys = new KeyTable();
  private Label[] labels = {};

  /**
   * Writes the cells of some servers' histograms, as the same row of other rows in the same table.
   *
   * @param buckets the exact sum of the servers' buckets, as this expression gives them
   * @param window the buckets that do not reach into this range are left out
   * @param each what each server has added, or null if that is no longer known
   */
  public void write(
      Rows buckets,
      int row,
      Aggregation sum,
      double q,
      Range window,
      int servers,
      @Nullable ServersBuckets each,
      Rows into) {
    List<String> by = sum.by().labels();
    int index = by.indexOf(HistogramQuantile.bucketLabel(by));
    if (buckets.rest(row) != Rows.ABSENT || index < 0) {
      into.close(row, -INFINITY, INFINITY, servers);
      return;
    }
    boolean areAbove = sum.operand() instanceof Call call && call.function() == Call.Function.ABOVE;
    Kind kind = areAbove ? Kind.ABOVE : Kind.of(by);
    sortByHistogram(buckets, row, index, kind);
    if (!addAll(buckets, kind, q, window, servers, into) && kind != Kind.EXPONENTIAL) {
      into.discard();
      Rows doubted = new Rows(keys);
      KeyedSummary given =
          each == null ? KeyedSummary.of(buckets, row) : completed(buckets, each, index, kind);
      HistogramQuantile.doubtPartialBuckets(given, by).copyTo(doubted, 0);
      sortByHistogram(doubted, 0, index, kind);
      addAll(doubted, kind, q, window, servers, into);
    }
    into.close(row);
  }

  /**
   * Adds a histogram's remainders. The buckets on each side of the window are covered by one cell,
   * whose value is zero and means nothing, so that changes there change no cell. At least one
   * bucket stays, to show the histogram's scale.
   *
   * @param key the histogram's, to which each cell adds its edges
   */
  void add(Histogram histogram, Range window, int key, int surely, int possibly, Rows into) {
    int size = histogram.size();
    int first = histogram.firstBucketAbove(window.lo());
    int end = size;
    while (end > first + 1 && histogram.lower(end - 1) >= window.hi()) {
      end--;
    }
    // A covering cell does not hide its own lower edge, so a bucket of no width must have a cell.
    while (end < size && histogram.lower(end) == histogram.upper(end)) {
      end++;
    }
    // Only all its cells can show that a histogram has no observations.
    if (histogram.isDefined() == Truth.FALSE || histogram.areUnknown(first, end)) {
      first = 0;
      end = size;
    }

    KeyTable table = into.keys();
    if (first > 0) {
      CellKeys.spellCovering(-INFINITY, histogram.upper(first - 1), edges);
      into.add(table.withEdges(key, edges), 0, 0, surely, possibly);
    }
    Ranges remainders = histogram.remainders();
    for (int edge = first; edge <= end; edge++) {
      double until = edge == size ? CellKeys.AFTER_ALL : histogram.upper(edge);
      if (edge == 0) {
        CellKeys.spell(-INFINITY, -INFINITY, until, Interpolation.UNKNOWN, edges);
      } else {
        CellKeys.spell(
            histogram.lower(edge - 1),
            histogram.upper(edge - 1),
            until,
            histogram.interpolation(edge - 1),
            edges);
      }
      into.add(
          table.withEdges(key, edges), remainders.lo(edge), remainders.hi(edge), surely, possibly);
    }
    if (end < size) {
      CellKeys.spellCovering(histogram.lower(end), INFINITY, edges);
      into.add(table.withEdges(key, edges), 0, 0, surely, possibly);
    }
  }

  /** Returns whether each histogram's servers are sure to have all of its buckets. */
  private boolean addAll(Rows buckets, Kind kind, double q, Range window, int servers, Rows into) {
    boolean areAlike = true;
    for (int next = 0; next < byHistogram.size(); ) {
      int histogram = histogramAt(next);
      int holders = buckets.possibly(cellAt(next));
      int most = holders;
      boolean exists = false;
      counts.clear();
      for (; next < byHistogram.size() && histogramAt(next) == histogram; next++) {
        int cell = cellAt(next);
        Range span = labels[buckets.key(cell)].span;
        // A count with an open end may be a NaN, and so may be anything.
        boolean isOpen = Double.isInfinite(buckets.lo(cell)) || Double.isInfinite(buckets.hi(cell));
        counts.add(
            span,
            isOpen ? -INFINITY : buckets.lo(cell),
            isOpen ? INFINITY : buckets.hi(cell),
            buckets.surely(cell) > 0);
        exists |= buckets.surely(cell) > 0;
        most = Math.max(most, buckets.possibly(cell));
        areAlike &=
            buckets.surely(cell) == holders
                && buckets.possibly(cell) == holders
                && !Double.isNaN(span.hi());
      }
      most = Math.min(most, servers);
      add(counts.toHistogram(q, kind), window, histogram, exists ? most : 0, most, into);
      areAlike &= !counts.hasAddedCounts();
    }
    return areAlike;
  }

  /**
   * Returns the sorted buckets, as if all of a histogram's servers had each one that their own
   * buckets {@linkplain LackingBuckets bound}.
   */
  private KeyedSummary completed(Rows buckets, ServersBuckets each, int index, Kind kind) {
    Int2ObjectMap<LackingBuckets> lacking = new Int2ObjectOpenHashMap<>();
    Int2IntOpenHashMap holders = new Int2IntOpenHashMap();
    for (int next = 0; next < byHistogram.size(); ) {
      int histogram = histogramAt(next);
      DoubleList own = new DoubleArrayList();
      for (; next < byHistogram.size() && histogramAt(next) == histogram; next++) {
        own.add(labels[buckets.key(cellAt(next))].span.hi());
        holders.mergeInt(histogram, buckets.possibly(cellAt(next)), Math::max);
      }
      lacking.put(histogram, new LackingBuckets(own.toDoubleArray(), kind == Kind.ABOVE));
    }
    each.forEach((rows, row) -> addServer(rows, row, lacking, index, kind));

    Rows whole = new Rows(keys);
    for (int next = 0; next < byHistogram.size(); next++) {
      int cell = cellAt(next);
      int key = buckets.key(cell);
      int all = holders.get(histogramAt(next));
      Range more = lacking.get(histogramAt(next)).at(labels[key].span.hi());
      if (buckets.surely(cell) == 0 || buckets.surely(cell) == all || more.isOpen()) {
        whole.add(buckets, cell);
      } else {
        Range sum = buckets.range(cell).plus(more);
        whole.add(key, sum.lo(), sum.hi(), all, all);
      }
    }
    whole.close(0);
    return KeyedSummary.of(whole, 0);
  }

  private void addServer(
      Rows rows, int row, Int2ObjectMap<LackingBuckets> lacking, int index, Kind kind) {
    Set<LackingBuckets> own = new HashSet<>();
    for (int cell = rows.start(row); cell < rows.end(row); cell++) {
      int key = rows.keys() == keys ? rows.key(cell) : keys.numberOf(rows.keyOf(cell));
      Label label = labelOf(key, index, kind);
      LackingBuckets histogram = lacking.get(label.histogram);
      if (histogram != null) {
        own.add(histogram);
        if (rows.surely(cell) > 0) {
          histogram.add(label.span.hi(), rows.range(cell));
        }
      }
    }
    own.forEach(LackingBuckets::endHistogram);
  }

  private void sortByHistogram(Rows buckets, int row, int index, Kind kind) {
    if (keys != buckets.keys()) {
      keys = buckets.keys();
      labels = new Label[0];
    }
    sortByOctile(buckets, row, index, kind);
    byHistogram.clear();
    for (int place = 0; place < rising.size(); place++) {
      int histogram = labels[buckets.key(rising.getInt(place))].histogram;
      byHistogram.add((long) histogram << Integer.SIZE | place);
    }
    Arrays.sort(byHistogram.elements(), 0, byHistogram.size());
  }

  /** Nothing relies on this order, but with it {@link Buckets} seldom has to compare and sort. */
  private void sortByOctile(Rows buckets, int row, int index, Kind kind) {
    int start = buckets.start(row);
    earlierInOctile = IntArrays.grow(earlierInOctile, buckets.size(row));
    for (int cell = buckets.end(row) - 1; cell >= start; cell--) {
      if (buckets.possibly(cell) > 0) {
        int octile = labelOf(buckets.key(cell), index, kind).octile;
        earlierInOctile[cell - start] = octiles.get(octile) ? lastInOctile[octile] : Rows.ABSENT;
        lastInOctile[octile] = cell;
        octiles.set(octile);
      }
    }
    rising.clear();
    for (int octile = octiles.nextSetBit(0); octile >= 0; octile = octiles.nextSetBit(octile + 1)) {
      int cell = lastInOctile[octile];
      for (; cell != Rows.ABSENT; cell = earlierInOctile[cell - start]) {
        rising.add(cell);
      }
    }
    octiles.clear();
  }

  private static int octileOf(double edge) {
    double octile = OCTILES / 2.0 + Math.rint(8 * Buckets.log2(Math.max(0, edge)));
    return (int) Math.max(0, Math.min(OCTILES - 1, octile));
  }

  private Label labelOf(int key, int index, Kind kind) {
    if (key >= labels.length) {
      labels = Arrays.copyOf(labels, 2 * key + 1);
    }
    boolean isExponential = kind == Kind.EXPONENTIAL;
    Label known = labels[key];
    if (known == null || known.index != index || known.isExponential != isExponential) {
      Key bucket = keys.key(key);
      Range span = kind.spanOf(bucket.values().get(index));
      int histogram = keys.numberOf(bucket.with(index, ""));
      labels[key] = new Label(index, isExponential, histogram, span, octileOf(span.hi()));
    }
    return labels[key];
  }

  private int histogramAt(int place) {
    return (int) (byHistogram.getLong(place) >> Integer.SIZE);
  }

  private int cellAt(int place) {
    return rising.getInt((int) byHistogram.getLong(place));
  }
}
