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

  private double[] sumsByKey = {};
  private int[] holdersByKey = {};

  /** The keys that have values, in the order in which they came. */
  private int[] keys = {};

  private int size;

  /** Adds one server's row. All the rows of one sum must have the same table. */
  public void add(Rows rows, int row) {
    if (holdersByKey.length < rows.keys().size()) {
      grow(2 * rows.keys().size());
    }
    int count = size;
    for (int cell = rows.start(row), end = rows.end(row); cell < end; cell++) {
      int key = rows.key(cell);
      keys[count] = key;
      count += (holdersByKey[key]++ - 1) >>> (Integer.SIZE - 1);
      int at = FIELDS * key;
      sumsByKey[at + ERROR] += addTo(at + LO, rows.lo(cell)) + addTo(at + HI, rows.hi(cell));
    }
    size = count;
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
    into.close(row);
  }

  public void clear() {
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
