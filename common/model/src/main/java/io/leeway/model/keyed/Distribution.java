package io.leeway.model.keyed;

import io.leeway.protocol.keyed.FloatGrid;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.MalformedMessageException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How many values lie in each of some narrow intervals, which is all that a quantile needs. It is
 * kept as a sum whose keys are the intervals. They are cells of a {@link FloatGrid}, as in DDSketch
 * (Masson, Rim and Lee, 2019). Each key names its grid, so summaries of different precisions can be
 * merged.
 */
public final class Distribution {
  /** Cells are then 0.2% wide, and whole numbers up to 1,024 are exact. */
  public static final int COARSEST_BITS = 9;

  /** Stands for any number of values. It is more than all servers together can report. */
  private static final long COUNTLESS = 1L << 40;

  private record Cell(Range range, long surely, long possibly) {}

  private final List<Cell> cells = new ArrayList<>();

  /** Takes a summary that {@link Combination#DISTRIBUTION} made. */
  public Distribution(KeyedSummary summary) {
    for (KeyedValue count : summary.listed()) {
      long surely = count.surely() == 0 ? 0 : countOf(Math.ceil(count.lo()));
      cells.add(new Cell(rangeOf(count.key()), surely, countOf(count.hi())));
    }
    if (summary.unlisted() != null) {
      addUnknown(Range.ALL);
    }
  }

  static KeyedValue countOf(KeyedValue value, FloatGrid grid) {
    long first = grid.floor(value.lo());
    Key cell =
        Key.of(
            Long.toString(first, Character.MAX_RADIX),
            (grid.ceiling(value.hi()) - first) + "/" + grid.bits());
    return new KeyedValue(cell, 1, 1, value.surely(), value.possibly());
  }

  /** Adds up to so many values, of which none is certain. */
  public void addPossible(Range range, int values) {
    cells.add(new Cell(range, 0, values));
  }

  /** Adds any number of values. */
  public void addUnknown(Range range) {
    cells.add(new Cell(range, 0, COUNTLESS));
  }

  /** The value of nearest rank. Null if there is certainly no value. */
  public @Nullable KeyedValue quantile(BigDecimal q) {
    long surely = cells.stream().mapToLong(Cell::surely).sum();
    long possibly = cells.stream().mapToLong(Cell::possibly).sum();
    if (possibly == 0) {
      return null;
    }
    return new KeyedValue(
        Key.NONE,
        least(q, surely),
        greatest(q, possibly),
        (int) Math.min(surely, KeyedValue.MAX_HOLDERS),
        (int) Math.min(possibly, KeyedValue.MAX_HOLDERS));
  }

  /** It is least if all the doubtful values below it exist, and none above it. */
  private double least(BigDecimal q, long surely) {
    cells.sort(Comparator.comparingDouble(cell -> cell.range().lo()));
    long below = 0;
    long above = surely;
    for (Cell cell : cells) {
      below += cell.possibly();
      above -= cell.surely();
      if (reaches(q, below, above)) {
        return cell.range().lo();
      }
    }
    return Range.ALL.lo();
  }

  private double greatest(BigDecimal q, long possibly) {
    cells.sort(Comparator.comparingDouble(cell -> cell.range().hi()));
    long below = 0;
    long above = possibly;
    for (Cell cell : cells) {
      below += cell.surely();
      above -= cell.possibly();
      if (above == 0 || reaches(q, below, above)) {
        return cell.range().hi();
      }
    }
    return Range.ALL.hi();
  }

  /** Whether the rank, which is at least 1, is among those below. */
  private static boolean reaches(BigDecimal q, long below, long above) {
    BigDecimal place = q.multiply(BigDecimal.valueOf(below + above));
    return below > 0 && place.compareTo(BigDecimal.valueOf(below)) <= 0;
  }

  private static long countOf(double count) {
    return (long) Math.max(0, Math.min(count, COUNTLESS));
  }

  /** A relay made the key, so it may be anything. */
  private static Range rangeOf(Key cell) {
    try {
      long first = Long.parseLong(cell.values().get(0), Character.MAX_RADIX);
      String[] widthAndBits = cell.values().get(1).split("/");
      long width = Long.parseLong(widthAndBits[0]);
      int bits = Integer.parseInt(widthAndBits[1]);
      if (width < 0 || first + width < first || bits < 0 || bits > FloatGrid.BITS_OF_A_DOUBLE) {
        return Range.ALL;
      }
      FloatGrid grid = new FloatGrid(bits);
      return new Range(grid.valueAt(first), grid.valueAt(first + width));
    } catch (NumberFormatException | IndexOutOfBoundsException | MalformedMessageException e) {
      return Range.ALL;
    }
  }
}
