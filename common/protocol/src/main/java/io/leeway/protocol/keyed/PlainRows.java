package io.leeway.protocol.keyed;

import java.util.Arrays;

/**
 * Numbered rows of {@linkplain RowCodec#readNamed plain} values, in less than half the room that
 * {@link Rows} take, so that a zone's stay in the processor's cache until they are added up. It
 * takes a row that has one value, or whose ends are all floats, as those of large reports are.
 */
public final class PlainRows {
  /* These are the fields of a row. A row of one value has its key and its ends in their places. */
  private static final int SIZE_AND_START = 0;
  private static final int GRAIN = 1;
  private static final int MAGNITUDE = 2;
  private static final int FIELDS = 3;

  /** A cell is its key and the bits of its two ends. */
  static final int INTS_PER_CELL = 3;

  private static final int BITS_OF_A_FLOAT = 23;

  private long[] heads = {};
  private int[] cells = {};
  private int next;
  private int values;

  /** Forgets every row, and makes room for so many. A row must be put before it is read. */
  public void clear(int rows) {
    heads = heads.length < FIELDS * rows ? new long[FIELDS * (rows + rows / 2)] : heads;
    next = 0;
    values = 0;
  }

  /** Returns how many values have been put. */
  public int values() {
    return values;
  }

  /**
   * Makes a row of the last so many cells that were added to others, and returns whether it could.
   */
  public boolean put(int row, Rows from, int size) {
    int first = from.nextCell() - size;
    if (size == 1) {
      setHead(row, 1, from.key(first), from.lo(first), from.hi(first));
      return true;
    }
    if (cells.length < next + INTS_PER_CELL * size) {
      cells = Arrays.copyOf(cells, 2 * next + INTS_PER_CELL * size);
    }
    int[] into = cells;
    int at = next;
    int anyBits = 1 << BITS_OF_A_FLOAT;
    int belowLeast = Integer.MAX_VALUE - 1;
    double magnitude = 0;
    for (int cell = first; cell < first + size; cell++, at += INTS_PER_CELL) {
      double lo = from.lo(cell);
      double hi = from.hi(cell);
      if ((float) lo != lo || (float) hi != hi) {
        return false;
      }
      int loBits = Float.floatToRawIntBits((float) lo);
      int hiBits = Float.floatToRawIntBits((float) hi);
      into[at] = from.key(cell);
      into[at + 1] = loBits;
      into[at + 2] = hiBits;
      anyBits |= loBits | hiBits;
      // Taking one off puts zero, which is a multiple of anything, after all other magnitudes.
      belowLeast =
          Math.min(
              belowLeast,
              Math.min((loBits - 1) & Integer.MAX_VALUE, (hiBits - 1) & Integer.MAX_VALUE));
      magnitude += Math.abs(lo) + Math.abs(hi);
    }
    double grain =
        magnitude == 0
            ? Double.MAX_VALUE
            : (double) Math.ulp(Float.intBitsToFloat(belowLeast + 1))
                * Integer.lowestOneBit(anyBits);
    setHead(row, size, next, grain, magnitude);
    next = at;
    return true;
  }

  /** Adds a row's cells to other rows that have their table. */
  public void addTo(Rows into, int row) {
    int size = size(row);
    int first = into.addUnset(size);
    if (size == 1) {
      into.setKey(first, start(row));
      into.setValid(first, grain(row), magnitude(row), 1, 1);
      return;
    }
    for (int cell = first, at = start(row); cell < first + size; cell++, at += INTS_PER_CELL) {
      into.setKey(cell, cells[at]);
      into.setValid(
          cell, Float.intBitsToFloat(cells[at + 1]), Float.intBitsToFloat(cells[at + 2]), 1, 1);
    }
  }

  /** Adds a row to some sums, which have room for its keys. */
  public void addTo(PlainSums sums, int row) {
    int size = size(row);
    if (size == 1) {
      sums.add(start(row), grain(row), magnitude(row));
    } else if (size > 1) {
      sums.add(cells, start(row), size, grain(row), magnitude(row));
    }
  }

  private void setHead(int row, int size, int start, double grain, double magnitude) {
    heads[FIELDS * row + SIZE_AND_START] = (long) size << Integer.SIZE | start;
    heads[FIELDS * row + GRAIN] = Double.doubleToRawLongBits(grain);
    heads[FIELDS * row + MAGNITUDE] = Double.doubleToRawLongBits(magnitude);
    values += size;
  }

  private int size(int row) {
    return (int) (heads[FIELDS * row + SIZE_AND_START] >> Integer.SIZE);
  }

  private int start(int row) {
    return (int) heads[FIELDS * row + SIZE_AND_START];
  }

  /** Returns a power of two of which all the row's ends are multiples. */
  private double grain(int row) {
    return Double.longBitsToDouble(heads[FIELDS * row + GRAIN]);
  }

  /** Returns the sum of the magnitudes of the row's ends. */
  private double magnitude(int row) {
    return Double.longBitsToDouble(heads[FIELDS * row + MAGNITUDE]);
  }
}
