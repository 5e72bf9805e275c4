package io.leeway.protocol.keyed;

import java.util.Arrays;

/**
 * Numbered rows of {@linkplain RowCodec#readNamed plain} values, in less than half the room that
 * {@link Rows} take, so that a zone's stay in the processor's cache until they are added up. A row
 * has one value, or else ends that are all floats, as those of large reports are. A {@link
 * PlainReader} writes each row, and its owner then {@linkplain #close closes} it.
 */
public final class PlainRows {
  /* These are the fields of a row. A row of one value has its key and its ends in their places. */
  private static final int SIZE_AND_START = 0;
  private static final int GRAIN = 1;
  private static final int MAGNITUDE = 2;
  private static final int FIELDS = 3;

  /** A cell is its key and the bits of its two ends. */
  static final int INTS_PER_CELL = 3;

  static final int BITS_OF_A_FLOAT = 23;

  private long[] heads = {};
  private int[] cells = {};
  private int next;
  private int values;

  /* These are of the row that has been written and not yet closed. */
  private int openSize;
  private int openStart;
  private double openGrain;
  private double openMagnitude;

  /** Forgets every row, and makes room for so many. A row must be closed before it is read. */
  public void clear(int rows) {
    heads = heads.length < FIELDS * rows ? new long[FIELDS * (rows + rows / 2)] : heads;
    next = 0;
    values = 0;
  }

  /** Returns how many values its rows have. */
  public int values() {
    return values;
  }

  /** Gives a number to the row that has just been written, and returns its size. */
  public int close(int row) {
    heads[FIELDS * row + SIZE_AND_START] = (long) openSize << Integer.SIZE | openStart;
    heads[FIELDS * row + GRAIN] = Double.doubleToRawLongBits(openGrain);
    heads[FIELDS * row + MAGNITUDE] = Double.doubleToRawLongBits(openMagnitude);
    next += openSize == 1 ? 0 : INTS_PER_CELL * openSize;
    values += openSize;
    return openSize;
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

  /** Returns the array in which so many cells can be written, from {@link #next} on. */
  int[] roomFor(int size) {
    if (cells.length < next + INTS_PER_CELL * size) {
      cells = Arrays.copyOf(cells, 2 * next + INTS_PER_CELL * size);
    }
    return cells;
  }

  int next() {
    return next;
  }

  void writeOne(int key, double lo, double hi) {
    openSize = 1;
    openStart = key;
    openGrain = lo;
    openMagnitude = hi;
  }

  /** Notes that so many cells have been written, which are not just one. */
  void wrote(int size, double grain, double magnitude) {
    openSize = size;
    openStart = next;
    openGrain = grain;
    openMagnitude = magnitude;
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

  /** Returns a bound on the sum of the row's upper ends, none of which is negative. */
  private double magnitude(int row) {
    return Double.longBitsToDouble(heads[FIELDS * row + MAGNITUDE]);
  }
}
