package io.leeway.model.keyed;

import io.leeway.protocol.keyed.FloatGrid;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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

  /** Stands for any number of values. It is more than all servers together can report. */
  private static final long COUNTLESS = 1L << 40;

  private record Bin(Range range, long surely, long possibly) {}

  /** A double decides all but the closest calls, and is far quicker. */
  private record Share(BigDecimal exactly, double roughly) {}

  private final List<Bin> bins = new ArrayList<>();

  /** Takes a summary that {@link Combination#DISTRIBUTION} made. */
  public Distribution(KeyedSummary summary) {
    for (int cell = 0; cell < summary.size(); cell++) {
      long surely = fewestOf(summary.lo(cell), summary.surely(cell));
      // A relay made the count, so it may hold no whole number.
      long possibly = Math.max(surely, countOf(summary.hi(cell)));
      bins.add(new Bin(Bins.rangeOf(summary.key(cell)), surely, possibly));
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
      return USUAL_BITS;
    }
    double finest = values > MOST_BINS ? Math.max(width, window.width() / MOST_BINS) : width;
    int bits = Math.getExponent(Math.max(-window.lo(), window.hi())) - Math.getExponent(finest) + 1;
    return finest == 0
        ? FloatGrid.BITS_OF_A_DOUBLE
        : Math.max(0, Math.min(FloatGrid.BITS_OF_A_DOUBLE, bits));
  }

  /** Returns whether so many values fill few enough of a listing's bins. */
  public static boolean hasRoom(Listing listing, int values) {
    Range window = listing.window();
    return values <= MOST_BINS
        || (!window.isOpen() && listing.bits() <= bitsFor(window, 0, values));
  }

  /** Adds some values, of which so many certainly exist and so many may. */
  public void add(Range range, int surely, int possibly) {
    bins.add(new Bin(range, surely, possibly));
  }

  /** Adds any number of values. */
  public void addUnknown(Range range) {
    bins.add(new Bin(range, 0, COUNTLESS));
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
    long surely = 0;
    long possibly = 0;
    for (Bin bin : bins) {
      surely += bin.surely();
      possibly += bin.possibly();
    }
    if (possibly == 0) {
      return null;
    }
    Share share = new Share(q, q.doubleValue());
    return new KeyedValue(
        Key.NONE,
        least(share, surely),
        greatest(share, possibly),
        (int) Math.min(surely, KeyedValue.MAX_HOLDERS),
        (int) Math.min(possibly, KeyedValue.MAX_HOLDERS));
  }

  /** It is least if all the doubtful values below it exist, and none above it. */
  private double least(Share q, long surely) {
    bins.sort(Comparator.comparingDouble(bin -> bin.range().lo()));
    long below = 0;
    long above = surely;
    for (Bin bin : bins) {
      below += bin.possibly();
      above -= bin.surely();
      if (reaches(q, below, above)) {
        return bin.range().lo();
      }
    }
    return Range.ALL.lo();
  }

  private double greatest(Share q, long possibly) {
    bins.sort(Comparator.comparingDouble(bin -> bin.range().hi()));
    long below = 0;
    long above = possibly;
    for (Bin bin : bins) {
      below += bin.surely();
      above -= bin.possibly();
      if (above == 0 || reaches(q, below, above)) {
        return bin.range().hi();
      }
    }
    return Range.ALL.hi();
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
