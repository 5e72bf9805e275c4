package io.leeway.model.keyed;

import io.leeway.protocol.keyed.FloatGrid;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How many values lie in each of some narrow intervals, which is all that a quantile needs. It is
 * kept as a sum whose keys are {@link Bins}.
 */
public final class Distribution {
  /** Bins are then 0.2% wide, and whole numbers up to 1,024 are exact. */
  public static final int USUAL_BITS = 9;

  /** A summary has room for several times as many bins as this. */
  private static final int MOST_BINS = 500;

  /** Missing members seldom add more bins than this. */
  private static final int SPARE_BINS = 4;

  /** Stands for any number of values. It is more than all servers together can report. */
  private static final long COUNTLESS = 1L << 40;

  private interface RankTest {
    boolean passes(long below, long above);
  }

  /** A double decides all but the closest calls, and is far quicker. */
  private record Share(BigDecimal exactly, double roughly) {}

  /* For each bin: its edges, and how many values it surely and possibly has. */
  private final DoubleArrayList lows;
  private final DoubleArrayList highs;
  private final LongArrayList sure;
  private final LongArrayList possible;

  private long allSure;
  private long allPossible;

  /** Takes a summary that {@link Combination#DISTRIBUTION} made. */
  public Distribution(KeyedSummary summary) {
    int room = summary.size() + SPARE_BINS;
    this.lows = new DoubleArrayList(room);
    this.highs = new DoubleArrayList(room);
    this.sure = new LongArrayList(room);
    this.possible = new LongArrayList(room);
    for (int cell = 0; cell < summary.size(); cell++) {
      long surely = fewestOf(summary.lo(cell), summary.surely(cell));
      // A relay made the count, so it may hold no whole number.
      long possibly = Math.max(surely, countOf(summary.hi(cell)));
      add(Bins.rangeOf(summary.key(cell)), surely, possibly);
    }
    if (summary.hasRest()) {
      addUnknown(Range.ALL);
    }
  }

  /**
   * Returns the coarsest precision at which two neighbouring bins of a window fit in a width, or
   * else the finest at which so many values fill few enough bins.
   */
  public static int bitsFor(Range window, double width, int values) {
    if (window.isOpen()) {
      // A value that has left its window is probably still near the end by which it left.
      double end = Double.isFinite(window.lo()) ? window.lo() : window.hi();
      return values <= MOST_BINS && Double.isFinite(end) && width > 0
          ? Math.max(USUAL_BITS, bitsFor(Range.exactly(end), width, values))
          : USUAL_BITS;
    }
    double finest = values > MOST_BINS ? Math.max(width, window.width() / MOST_BINS) : width;
    int bits = Math.getExponent(Math.max(-window.lo(), window.hi())) - Math.getExponent(finest) + 1;
    return finest == 0
        ? FloatGrid.BITS_OF_A_DOUBLE
        : Math.max(0, Math.min(FloatGrid.BITS_OF_A_DOUBLE, bits));
  }

  /** Returns the finest listing that has room for so many values, wherever they lie. */
  public static Listing finestOfAll(int values) {
    return Listing.ofBins(
        Range.ALL, Range.ALL, values <= MOST_BINS ? FloatGrid.BITS_OF_A_DOUBLE : USUAL_BITS);
  }

  /** Returns whether so many values fill few enough of a listing's bins. */
  public static boolean hasRoom(Listing listing, int values) {
    Range window = listing.window();
    return values <= MOST_BINS
        || (!window.isOpen() && listing.bits() <= bitsFor(window, 0, values));
  }

  /** Adds some values, of which so many certainly exist and so many may. */
  public void add(Range range, long surely, long possibly) {
    lows.add(range.lo());
    highs.add(range.hi());
    sure.add(surely);
    possible.add(possibly);
    allSure += surely;
    allPossible += possibly;
  }

  /** Adds any number of values. */
  public void addUnknown(Range range) {
    add(range, 0, COUNTLESS);
  }

  /** Returns how many values certainly exist, by a row of counts. */
  public static long fewestValues(Rows counts, int row) {
    long values = 0;
    for (int cell = counts.start(row); cell < counts.end(row); cell++) {
      values += fewestOf(counts.lo(cell), counts.surely(cell));
    }
    return values;
  }

  /** The value of nearest rank. Null if there is certainly no value. */
  public @Nullable KeyedValue quantile(BigDecimal q) {
    if (allPossible == 0) {
      return null;
    }
    Share share = new Share(q, q.doubleValue());
    // It is least if all the doubtful values below it exist, and none above it.
    return new KeyedValue(
        Key.NONE,
        firstEdge(lows, possible, sure, allSure, (below, above) -> reaches(share, below, above)),
        firstEdge(
            highs,
            sure,
            possible,
            allPossible,
            (below, above) -> above == 0 || reaches(share, below, above)),
        (int) Math.min(allSure, KeyedValue.MAX_HOLDERS),
        (int) Math.min(allPossible, KeyedValue.MAX_HOLDERS));
  }

  /**
   * Returns the lowest edge at which a test passes, by quickselect. The bins up to an edge have one
   * kind of count, and those beyond it another. The test must pass at the highest edge.
   */
  private static double firstEdge(
      DoubleArrayList edges,
      LongArrayList ifBelow,
      LongArrayList ifAbove,
      long allIfAbove,
      RankTest test) {
    int[] bins = new int[edges.size()];
    Arrays.setAll(bins, bin -> bin);
    double first = Double.NaN;
    long below = 0;
    long above = allIfAbove;
    for (int left = bins.length; left > 0; ) {
      double pivot = edges.getDouble(bins[Math.floorMod(HashCommon.mix(left), left)]);
      long gained = 0;
      long lost = 0;
      for (int index = 0; index < left; index++) {
        if (edges.getDouble(bins[index]) <= pivot) {
          gained += ifBelow.getLong(bins[index]);
          lost += ifAbove.getLong(bins[index]);
        }
      }
      boolean passes = test.passes(below + gained, above - lost);
      if (passes) {
        first = pivot;
      } else {
        below += gained;
        above -= lost;
      }
      int kept = 0;
      for (int index = 0; index < left; index++) {
        double edge = edges.getDouble(bins[index]);
        if (passes ? edge < pivot : edge > pivot) {
          bins[kept++] = bins[index];
        }
      }
      left = kept;
    }
    return first;
  }

  /** Whether the rank, which is at least 1, is among those below. */
  private static boolean reaches(Share q, long below, long above) {
    double beyond = below - q.roughly() * (below + above);
    if (Math.abs(beyond) > 0x1p-40 * below) {
      return beyond > 0;
    }
    BigDecimal place = q.exactly().multiply(BigDecimal.valueOf(below + above));
    return below > 0 && place.compareTo(BigDecimal.valueOf(below)) <= 0;
  }

  private static long fewestOf(double count, int holders) {
    return holders == 0 ? 0 : countOf(Math.ceil(count));
  }

  private static long countOf(double count) {
    return (long) Math.max(0, Math.min(count, COUNTLESS));
  }
}
