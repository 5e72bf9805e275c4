package io.leeway.agent.series;

import io.leeway.protocol.number.Range;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An array of values, each of which is a range or is absent. {@link Arithmetic} says what the
 * ranges mean. They are kept as bare doubles, because thousands of agents may share a heap.
 */
final class Values {
  static final Values NONE = new Values(0);

  /** The numbers that one value takes. */
  static final int CELLS = 2;

  /** No arithmetic yields this NaN, which is used as Prometheus uses its staleness marker. */
  private static final long ABSENT_BITS = 0x7ff8_0000_0000_0002L;

  private static final double ABSENT = Double.longBitsToDouble(ABSENT_BITS);

  private final double[] ends;

  /** Makes an array in which every value is absent. */
  Values(int size) {
    ends = new double[size * CELLS];
    clear();
  }

  int size() {
    return ends.length / CELLS;
  }

  boolean isPresent(int index) {
    return Double.doubleToRawLongBits(ends[index * CELLS]) != ABSENT_BITS;
  }

  /** Returns a value that is present. */
  Range get(int index) {
    return new Range(ends[index * CELLS], ends[index * CELLS + 1]);
  }

  /** Returns a value, or null if it is absent. */
  @Nullable Range find(int index) {
    return isPresent(index) ? get(index) : null;
  }

  /** Sets a value, or makes it absent if the range is null. */
  void set(int index, @Nullable Range value) {
    if (value == null) {
      ends[index * CELLS] = ABSENT;
    } else {
      // A NaN from outside could have any bits, and must not be taken for the marker.
      ends[index * CELLS] = Double.isNaN(value.lo()) ? Double.NaN : value.lo();
      ends[index * CELLS + 1] = value.hi();
    }
  }

  void clear() {
    Arrays.fill(ends, ABSENT);
  }

  /** Copies some values of another array into this one. */
  void copy(int at, Values source, int from, int count) {
    System.arraycopy(source.ends, from * CELLS, ends, at * CELLS, count * CELLS);
  }

  /**
   * Lays the values out for a new list of series.
   *
   * @param origins for each series its old index, or -1 if it is new and so absent
   * @param fields the values that each series has
   */
  Values rearranged(int[] origins, int fields) {
    Values next = new Values(origins.length * fields);
    for (int i = 0; i < origins.length; i++) {
      if (origins[i] >= 0) {
        next.copy(i * fields, this, origins[i] * fields, fields);
      }
    }
    return next;
  }
}
