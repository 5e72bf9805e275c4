package io.leeway.model.keyed;

import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import java.util.Arrays;

/**
 * Adds up the servers' values that need no care: those that are certain and far from overflowing.
 * Nearly all are, and whether a key is new or a sum is exact cannot be predicted, so the loop has
 * no branch on either. It keeps the exact error of each addition, and widens the sum by them at the
 * end.
 */
final class PlainSums {
  /** No sum of {@link KeyedValue#MAX_HOLDERS} values of this size overflows. */
  private static final double LARGEST = 0x1p900;

  /* These are the fields of a key. All are zero until it has a value. */
  private static final int LO = 0;
  private static final int HI = 1;
  private static final int ERROR = 2;
  private static final int HOLDERS = 3;
  private static final int FIELDS = 4;

  private final Totals totals;
  private double[] byKey = {};

  /* The keys that have values, in the order in which they came, and by key a one for each. */
  private int[] keys = {0};
  private byte[] inUse = {};
  private int size;

  PlainSums(Totals totals) {
    this.totals = totals;
  }

  /** Adds one server's values, and passes those that need care on to the totals. */
  void add(Rows rows, int row) {
    KeyTable table = totals.keys();
    for (int cell = rows.start(row), end = rows.end(row); cell < end; cell++) {
      int key = rows.keys() == table ? rows.key(cell) : table.numberOf(rows.keys(), rows.key(cell));
      double lo = rows.lo(cell);
      double hi = rows.hi(cell);
      if (rows.surely(cell) == 1 && rows.possibly(cell) == 1 && lo > -LARGEST && hi < LARGEST) {
        add(key, lo, hi);
      } else {
        totals.add(key, lo, hi, rows.surely(cell), rows.possibly(cell));
      }
    }
  }

  /** Adds the sums to the totals, and starts afresh. */
  void settle() {
    for (int index = 0; index < size; index++) {
      int at = FIELDS * keys[index];
      // Twice the errors is more than their own rounding can have lost.
      double margin = 2 * byKey[at + ERROR];
      int holders = (int) byKey[at + HOLDERS];
      double lo = margin == 0 ? byKey[at + LO] : Range.sumAtMost(byKey[at + LO], -margin);
      double hi = margin == 0 ? byKey[at + HI] : Range.sumAtLeast(byKey[at + HI], margin);
      totals.add(keys[index], lo, hi, holders, holders);
    }
    clear();
  }

  void clear() {
    for (int index = 0; index < size; index++) {
      int at = FIELDS * keys[index];
      byKey[at + LO] = 0;
      byKey[at + HI] = 0;
      byKey[at + ERROR] = 0;
      byKey[at + HOLDERS] = 0;
      inUse[keys[index]] = 0;
    }
    size = 0;
  }

  private void add(int key, double lo, double hi) {
    if (key >= inUse.length) {
      grow(2 * key + 1);
    }
    keys[size] = key;
    size += 1 - inUse[key];
    inUse[key] = 1;
    int at = FIELDS * key;
    byKey[at + ERROR] += addTo(at + LO, lo) + addTo(at + HI, hi);
    byKey[at + HOLDERS]++;
  }

  /** Adds to a field, and returns the size of the rounding error. */
  private double addTo(int field, double value) {
    double before = byKey[field];
    byKey[field] = before + value;
    return Math.abs(Range.errorOfSum(before, value));
  }

  private void grow(int room) {
    byKey = Arrays.copyOf(byKey, FIELDS * room);
    keys = Arrays.copyOf(keys, room + 1);
    inUse = Arrays.copyOf(inUse, room);
  }
}
