package io.leeway.model.reduction;

import io.leeway.model.metric.Interval;
import java.util.function.LongBinaryOperator;

/**
 * Cells that are fine within a focus and coarser with distance from it, so that any number of
 * values fill a few hundred at most. Values that share a cell are all taken to be the outermost of
 * them. That only widens, so coordinators need not agree on a grid.
 */
final class QuantileGrid {
  /** Sixteen cells to each doubling of the distance. */
  private static final int PRECISION_BITS = 4;

  private static final int CELLS_IN_FOCUS = 4 << PRECISION_BITS;

  /** The most that rounding adds to a result, as a share of half the width of the focus. */
  static final double ROUNDING = 4.0 / CELLS_IN_FOCUS;

  private final long centre;
  private final long step;

  QuantileGrid(Interval focus) {
    this.centre = focus.middle();
    this.step = Math.max(1, focus.width() / CELLS_IN_FOCUS);
  }

  /** Sorts by counting, since a coordinator has only milliseconds for all its members. */
  SortedCounts round(long[] values, LongBinaryOperator outermost) {
    int[] cells = new int[values.length];
    int first = Integer.MAX_VALUE;
    int last = Integer.MIN_VALUE;
    for (int i = 0; i < values.length; i++) {
      cells[i] = cellOf(values[i]);
      first = Math.min(first, cells[i]);
      last = Math.max(last, cells[i]);
    }
    long[] rounded = new long[last - first + 1];
    int[] counts = new int[rounded.length];
    for (int i = 0; i < values.length; i++) {
      int cell = cells[i] - first;
      boolean alone = counts[cell]++ == 0;
      rounded[cell] = alone ? values[i] : outermost.applyAsLong(rounded[cell], values[i]);
    }
    return SortedCounts.of(rounded, counts);
  }

  /** The distance as a tiny floating-point number, whose bits rise with it. */
  private int cellOf(long value) {
    long steps = Math.abs(value - centre) / step;
    int exponent = Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(steps) - PRECISION_BITS);
    int cell = (exponent << PRECISION_BITS) + (int) (steps >> exponent);
    return value < centre ? -1 - cell : cell;
  }
}
