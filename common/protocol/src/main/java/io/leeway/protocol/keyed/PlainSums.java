package io.leeway.protocol.keyed;

import io.leeway.protocol.number.Range;
import java.util.Arrays;

/**
 * Adds up the servers' values that are {@linkplain RowCodec#readNamed plain}. Nearly all are, and
 * whether a key is new or a sum is exact cannot be predicted, so the loop has no branch on either.
 * It keeps the exact error of each addition, and widens the sum by them at the end.
 */
public final class PlainSums {
  /* These are the fields of a key. All are zero until it has a value. */
  private static final int LO = 0;
  private static final int HI = 1;
  private static final int ERROR = 2;
  private static final int FIELDS = 3;

  /** A double holds twice as many exactly, which allows for the rounding of the magnitude. */
  private static final double EXACT_GRAINS = 0x1p52;

  private double[] sumsByKey = {};
  private int[] holdersByKey = {};

  /** The keys that have values, in the order in which they came. */
  private int[] keys = {};

  private int size;

  /* While all the ends are multiples of a grain, and sum to few enough grains, nothing is rounded. */
  private double grain = Double.MAX_VALUE;
  private double magnitude;

  /** Adds one server's row. All the rows of one sum must have the same table. */
  public void add(Rows rows, int row) {
    makeRoom(rows.keys());
    for (int cell = rows.start(row), end = rows.end(row); cell < end; cell++) {
      add(rows.key(cell), rows.lo(cell), rows.hi(cell));
    }
  }

  /** Makes room for the keys that a table has so far. */
  public void makeRoom(KeyTable table) {
    if (holdersByKey.length < table.size()) {
      grow(2 * table.size());
    }
  }

  void add(int key, double lo, double hi) {
    grain = 0;
    size = countHolder(key, size);
    int at = FIELDS * key;
    sumsByKey[at + ERROR] += addTo(at + LO, lo) + addTo(at + HI, hi);
  }

  /** Adds some cells of {@link PlainRows}, given the grain of their ends and their magnitude. */
  void add(int[] cells, int start, int count, double ownGrain, double ownMagnitude) {
    grain = ownGrain < grain ? ownGrain : grain;
    magnitude += ownMagnitude;
    int end = start + PlainRows.INTS_PER_CELL * count;
    if (magnitude >= EXACT_GRAINS * grain) {
      for (int at = start; at < end; at += PlainRows.INTS_PER_CELL) {
        add(cells[at], Float.intBitsToFloat(cells[at + 1]), Float.intBitsToFloat(cells[at + 2]));
      }
      return;
    }
    double[] sums = sumsByKey;
    int known = size;
    for (int at = start; at < end; at += PlainRows.INTS_PER_CELL) {
      int key = cells[at];
      known = countHolder(key, known);
      sums[FIELDS * key + LO] += Float.intBitsToFloat(cells[at + 1]);
      sums[FIELDS * key + HI] += Float.intBitsToFloat(cells[at + 2]);
    }
    size = known;
  }

  /** Takes how many keys have values, and returns how many have with this one. */
  private int countHolder(int key, int known) {
    keys[known] = key;
    return known + ((holdersByKey[key]++ - 1) >>> (Integer.SIZE - 1));
  }

  /** Makes the sums a row of some rows that have their table, and starts afresh. */
  public void moveTo(Rows into, int row) {
    int first = into.addUnset(size);
    for (int index = 0; index < size; index++) {
      int key = keys[index];
      int at = FIELDS * key;
      // Twice the errors is more than their own rounding can have lost.
      double margin = 2 * sumsByKey[at + ERROR];
      double lo = margin == 0 ? sumsByKey[at + LO] : Range.sumAtMost(sumsByKey[at + LO], -margin);
      double hi = margin == 0 ? sumsByKey[at + HI] : Range.sumAtLeast(sumsByKey[at + HI], margin);
      into.setKey(first + index, key);
      into.setValid(first + index, lo, hi, holdersByKey[key], holdersByKey[key]);
      forget(key);
    }
    size = 0;
    clear();
    into.close(row);
  }

  public void clear() {
    grain = Double.MAX_VALUE;
    magnitude = 0;
    while (size > 0) {
      forget(keys[--size]);
    }
  }

  private void forget(int key) {
    sumsByKey[FIELDS * key + LO] = 0;
    sumsByKey[FIELDS * key + HI] = 0;
    sumsByKey[FIELDS * key + ERROR] = 0;
    holdersByKey[key] = 0;
  }

  /** Adds to a field, and returns the size of the rounding error. */
  private double addTo(int field, double value) {
    double before = sumsByKey[field];
    sumsByKey[field] = before + value;
    return Math.abs(Range.errorOfSum(before, value));
  }

  private void grow(int room) {
    sumsByKey = Arrays.copyOf(sumsByKey, FIELDS * room);
    holdersByKey = Arrays.copyOf(holdersByKey, room);
    keys = Arrays.copyOf(keys, room + 1);
  }
}
