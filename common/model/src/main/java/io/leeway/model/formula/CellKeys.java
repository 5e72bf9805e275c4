package io.leeway.model.formula;

import io.leeway.model.formula.Bucket.Interpolation;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.number.Range;

/**
 * The keys of {@link HistogramCells}. Each is its histogram's key with four numbers: the edges of a
 * bucket, the upper edge of the next, until which the remainder applies, and the interpolation.
 */
final class CellKeys {
  static final int EDGES = 4;

  /** NaN is sorted after infinity, so a remainder until then never ends. */
  static final double AFTER_ALL = Double.NaN;

  private static final Interpolation[] INTERPOLATIONS = Interpolation.values();

  /** It overlaps every bucket. */
  private static final Key NONSENSE =
      Key.NONE.withEdges(
          Range.ALL.lo(), Range.ALL.hi(), AFTER_ALL, Interpolation.UNKNOWN.ordinal());

  private CellKeys() {}

  static void spell(double lower, double upper, double until, Interpolation how, double[] edges) {
    edges[0] = lower;
    edges[1] = upper;
    edges[2] = until;
    edges[3] = how.ordinal();
  }

  /** Spells a cell that applies at no edge, and only says that observations may be in a range. */
  static void spellCovering(double lower, double upper, double[] edges) {
    spell(lower, upper, upper, Interpolation.UNKNOWN, edges);
  }

  /**
   * Returns a key that the other methods can read. A relay made this one, so it may be anything.
   */
  static Key checked(Key cell) {
    boolean makesSense =
        cell.edges() == EDGES
            && lower(cell) <= upper(cell)
            && Double.compare(upper(cell), until(cell)) <= 0
            && cell.edge(3) >= 0
            && cell.edge(3) < INTERPOLATIONS.length;
    return makesSense ? cell : NONSENSE;
  }

  static double lower(Key cell) {
    return cell.edge(0);
  }

  static double upper(Key cell) {
    return cell.edge(1);
  }

  static double until(Key cell) {
    return cell.edge(2);
  }

  static Interpolation interpolation(Key cell) {
    return INTERPOLATIONS[(int) cell.edge(3)];
  }

  static Range span(Key cell) {
    return new Range(lower(cell), upper(cell));
  }

  /** Returns whether a cell has the remainder before the first bucket, and so has no bucket. */
  static boolean isBeforeAll(Key cell) {
    return upper(cell) == Double.NEGATIVE_INFINITY;
  }

  /** Returns whether a cell is the lowest of those that were written together for a histogram. */
  static boolean isFirst(Key cell) {
    return isBeforeAll(cell)
        || (lower(cell) == Double.NEGATIVE_INFINITY && until(cell) == upper(cell));
  }

  /** Returns whether a cell stands for buckets that were left out, here or before a merge. */
  static boolean isCovering(Key cell) {
    return interpolation(cell) != Interpolation.LINEAR && span(cell).isOpen() && !isBeforeAll(cell);
  }
}
