package io.leeway.model.keyed;

import io.leeway.protocol.number.Range;
import java.util.Arrays;

/**
 * By key, how far some rows' cells reach above those rows' rests, added up. Most cells of a ranked
 * sum have only such a ceiling, and most of their keys end up in the rest, so they are given no
 * slot among the {@link Totals} until it is known which.
 */
final class Excesses {
  private double[] byKey = {};

  /** The keys that have an excess, and room for one more. */
  private int[] keys = {0};

  private int size;

  /** Makes room for the keys below a number. */
  void expect(int count) {
    if (byKey.length < count) {
      byKey = Arrays.copyOf(byKey, 2 * count);
      keys = Arrays.copyOf(keys, 2 * count + 1);
    }
  }

  /** Adds how far a ceiling is above a rest's, which must be some way. */
  void add(int key, double ceiling, double restCeiling) {
    double before = byKey[key];
    byKey[key] = Range.sumAtLeast(before, Range.sumAtLeast(ceiling, -restCeiling));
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

  double of(int key) {
    return byKey[key];
  }

  void clear() {
    for (int index = 0; index < size; index++) {
      byKey[keys[index]] = 0;
    }
    size = 0;
  }
}
