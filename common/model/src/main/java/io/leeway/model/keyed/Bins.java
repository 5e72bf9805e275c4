package io.leeway.model.keyed;

import io.leeway.protocol.keyed.FloatGrid;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts values into the bins of a {@link Distribution}. Inside a listing's window the bins are the
 * steps of a {@link FloatGrid}, as in DDSketch (Masson, Rim and Lee, 2019). There is one more on
 * either side of the window and one for each gap in it, so a value that stays on its side changes
 * no count.
 *
 * <p>A bin's key is its two edges, so rows that have different bins can be merged.
 */
final class Bins {
  /** Remembers the last bin on one side of a window, in which most of a subject's values fall. */
  private final class Side {
    private @Nullable KeyTable table;
    private long loBits;
    private long hiBits;
    private int key;

    int keyOf(double lo, double hi, KeyTable keys) {
      if (keys != table
          || Double.doubleToRawLongBits(lo) != loBits
          || Double.doubleToRawLongBits(hi) != hiBits) {
        key = Bins.this.keyOf(lo, hi, keys);
        table = keys;
        loBits = Double.doubleToRawLongBits(lo);
        hiBits = Double.doubleToRawLongBits(hi);
      }
      return key;
    }
  }

  private final double[] edges = new double[2];
  private final Side below = new Side();
  private final Side above = new Side();

  /* These are the gaps of the last listing, as it names them and as ranges. */
  private Set<Key> namedGaps = Set.of();
  private Range[] gaps = {};

  /** Returns the edges that a key names. A relay made the key, so it may be anything. */
  static Range rangeOf(Key bin) {
    Range range = bin.edges() == 2 ? new Range(bin.edge(0), bin.edge(1)) : Range.ALL;
    return range.lo() <= range.hi() ? range : Range.ALL;
  }

  /** Returns the key of a bin that holds a value. */
  int binOf(double lo, double hi, Listing listing, KeyTable keys) {
    Range window = listing.window();
    boolean isInLimits = listing.limits().lo() <= lo && hi <= listing.limits().hi();
    Range limits = isInLimits ? listing.limits() : Range.ALL;
    if (hi < window.lo()) {
      return below.keyOf(limits.lo(), window.lo(), keys);
    } else if (lo > window.hi()) {
      return above.keyOf(window.hi(), limits.hi(), keys);
    }
    for (Range gap : gapsOf(listing)) {
      if (gap.lo() < lo && hi < gap.hi()) {
        return keyOf(gap.lo(), gap.hi(), keys);
      }
    }
    FloatGrid grid = FloatGrid.of(listing.bits());
    return keyOf(grid.valueAt(grid.floor(lo)), grid.valueAt(grid.ceiling(hi)), keys);
  }

  @SuppressWarnings("ReferenceEquality") // An equal set is only read again.
  private Range[] gapsOf(Listing listing) {
    if (listing.wanted() != namedGaps && !(listing.wanted().isEmpty() && gaps.length == 0)) {
      namedGaps = listing.wanted();
      gaps = namedGaps.stream().map(Bins::rangeOf).toArray(Range[]::new);
    }
    return gaps;
  }

  /** Counts each two neighbouring bins in one that holds both. */
  void joinInPairs(Totals totals) {
    Rows counts = new Rows(totals.keys(), 1, totals.size());
    totals.writeAll(counts, 0);
    totals.clear(totals.keys(), totals.combination());
    int[] cells = IntStream.range(counts.start(0), counts.end(0)).toArray();
    IntArrays.stableSort(
        cells,
        (one, other) ->
            Double.compare(rangeOf(counts.keyOf(one)).lo(), rangeOf(counts.keyOf(other)).lo()));
    for (int index = 0; index < cells.length; index++) {
      int cell = cells[index];
      int neighbour = cells[Math.min(index ^ 1, cells.length - 1)];
      Range both = rangeOf(counts.keyOf(cell)).hull(rangeOf(counts.keyOf(neighbour)));
      int key = keyOf(both.lo(), both.hi(), totals.keys());
      totals.add(key, counts.lo(cell), counts.hi(cell), counts.surely(cell), counts.possibly(cell));
    }
  }

  /** Counts all the bins that are below a range in one, and all those above it in another. */
  void joinOutside(Range kept, Totals totals, Rows scratch) {
    KeyTable keys = totals.keys();
    scratch.clear(keys);
    totals.writeAll(scratch, 0);
    totals.clear(keys, totals.combination());
    Range all = kept;
    for (int cell = scratch.start(0), end = scratch.end(0); cell < end; cell++) {
      Range bin = rangeOf(scratch.keyOf(cell));
      all = all.contains(bin) ? all : all.hull(bin);
    }
    int below = -1;
    int above = -1;
    for (int cell = scratch.start(0), end = scratch.end(0); cell < end; cell++) {
      Range bin = rangeOf(scratch.keyOf(cell));
      int key = scratch.key(cell);
      if (bin.hi() < kept.lo()) {
        below = below < 0 ? keyOf(all.lo(), kept.lo(), keys) : below;
        key = below;
      } else if (bin.lo() > kept.hi()) {
        above = above < 0 ? keyOf(kept.hi(), all.hi(), keys) : above;
        key = above;
      }
      scratch.add(
          key, scratch.lo(cell), scratch.hi(cell), scratch.surely(cell), scratch.possibly(cell));
    }
    int rest = scratch.rest(0);
    scratch.close(1, scratch.lo(rest), scratch.hi(rest), scratch.possibly(rest));
    totals.addRow(scratch, 1);
  }

  private int keyOf(double lo, double hi, KeyTable keys) {
    edges[0] = lo;
    edges[1] = hi;
    return keys.withEdges(KeyTable.NONE, edges);
  }
}
