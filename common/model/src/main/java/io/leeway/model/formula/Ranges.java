package io.leeway.model.formula;

import io.leeway.protocol.number.Range;
import java.util.Arrays;

/** A list of ranges, which are held in one array. */
final class Ranges {
  private double[] ends = new double[32];
  private int size;

  int size() {
    return size;
  }

  double lo(int index) {
    return ends[2 * index];
  }

  double hi(int index) {
    return ends[2 * index + 1];
  }

  Range get(int index) {
    return new Range(lo(index), hi(index));
  }

  boolean isOpen(int index) {
    return Double.isInfinite(lo(index)) || Double.isInfinite(hi(index));
  }

  void clear() {
    size = 0;
  }

  /** Replaces them all with so many that are exactly one value. */
  void fill(int count, double value) {
    for (size = 0; size < count; ) {
      add(value, value);
    }
  }

  void add(double lo, double hi) {
    if (2 * size == ends.length) {
      ends = Arrays.copyOf(ends, 4 * size);
    }
    set(size++, lo, hi);
  }

  void set(int index, double lo, double hi) {
    ends[2 * index] = lo;
    ends[2 * index + 1] = hi;
  }

  /** Adds a range to one of them, and rounds the sum outwards. */
  void plus(int index, double lo, double hi) {
    set(index, Range.sumAtMost(lo(index), lo), Range.sumAtLeast(hi(index), hi));
  }
}
