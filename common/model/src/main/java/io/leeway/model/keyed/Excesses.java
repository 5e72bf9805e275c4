package io.leeway.model.keyed;

import java.util.Arrays;

/**
 * By key, the excesses of some rows' {@link io.leeway.protocol.keyed.Ceilings}, added up. Most keys
 * of a ranked sum have only those, and most of them end up in the rest, so they are given no slot
 * among the {@link Totals} until it is known which.
 */
final class Excesses {
  /**
   * A sum is rounded as each excess is added, and as it is taken. All are positive, so each time
   * that costs at most a quarter of this share of the sum.
   */
  private static final double ROUNDING = 0x1p-51;

  private double[] byKey = {};

  /** The keys that have an excess, and room for one more. */
  private int[] keys = {0};

  private int size;

  /** No sum has been rounded down by more than this factor. */
  private double allowance = 1;

  /** Must be told how many excesses are about to be added, and a number above all their keys. */
  void expect(int count, int more) {
    allowance += more * ROUNDING;
    if (byKey.length < count) {
      byKey = Arrays.copyOf(byKey, 2 * count);
      keys = Arrays.copyOf(keys, 2 * count + 1);
    }
  }

  /** Adds an excess, which must be positive. */
  void add(int key, double excess) {
    double before = byKey[key];
    byKey[key] = before + excess;
    // Whether a key is new cannot be predicted, so this takes no branch. Only zero has no bit set.
    keys[size] = key;
    size += (int) ((Double.doubleToRawLongBits(before) - 1) >>> (Long.SIZE - 1));
  }

  int size() {
    return size;
  }

  int key(int index) {
    return keys[index];
  }

  /** Returns no less than a key's excesses add up to, and forgets them. */
  double take(int key) {
    if (key >= byKey.length) {
      return 0;
    }
    double sum = byKey[key];
    byKey[key] = 0;
    return sum * allowance;
  }

  void clear() {
    for (int index = 0; index < size; index++) {
      byKey[keys[index]] = 0;
    }
    size = 0;
    allowance = 1;
  }
}
