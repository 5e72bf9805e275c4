package io.leeway.agent.series;

import io.leeway.protocol.number.Range;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An array of values, each of which is a range or is absent. {@link Arithmetic} says what the
 * ranges mean. They are kept as bare doubles, and the arithmetic that every rate needs is done in
 * place, because thousands of agents may share a process.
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

  /** Fills this array with the values that are present in another, in their order. */
  void copyPresent(Values source) {
    int at = 0;
    for (int from = 0; from < source.size(); from++) {
      if (source.isPresent(from)) {
        ends[at++] = source.ends[from * CELLS];
        ends[at++] = source.ends[from * CELLS + 1];
      }
    }
  }

  /** Adds a value of another array to one of this. An absent value adds nothing. */
  void add(int at, Values other, int from) {
    if (other.isPresent(from)) {
      add(at, other.ends[from * CELLS], other.ends[from * CELLS + 1]);
    }
  }

  /** Adds the range with these ends to a value, which counts as zero if it is absent. */
  void add(int index, double lo, double hi) {
    double least = Range.sumAtMost(ends[index * CELLS], lo);
    double most = 0 - Range.sumAtMost(-ends[index * CELLS + 1], -hi);
    if (!setIfFinite(index, least, most)) {
      Range added = new Range(lo, hi);
      set(index, isPresent(index) ? Arithmetic.plus(get(index), added) : added);
    }
  }

  /** Returns how far from zero a value may be, or zero if it is absent. */
  double magnitude(int index) {
    return isPresent(index)
        ? Math.max(Math.abs(ends[index * CELLS]), Math.abs(ends[index * CELLS + 1]))
        : 0;
  }

  /** Changes the sign of each end of some values, without swapping the ends. */
  void negateEnds(int from, int count) {
    for (int i = from; i < from + count; i++) {
      if (isPresent(i)) {
        ends[i * CELLS] = 0 - ends[i * CELLS];
        ends[i * CELLS + 1] = 0 - ends[i * CELLS + 1];
      }
    }
  }

  /** Divides every value that is present by a finite, positive divisor. */
  void divideAll(Range divisor) {
    for (int i = 0; i < size(); i++) {
      double lo = ends[i * CELLS];
      double hi = ends[i * CELLS + 1];
      double least = Range.quotientAtMost(lo, lo < 0 ? divisor.lo() : divisor.hi());
      double most = 0 - Range.quotientAtMost(-hi, hi < 0 ? divisor.hi() : divisor.lo());
      if (!setIfFinite(i, least, most) && isPresent(i)) {
        set(i, Arithmetic.dividedBy(get(i), divisor));
      }
    }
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

  /** Any operand that is absent, unknown, infinite or NaN gives an end that is not finite. */
  private boolean setIfFinite(int index, double lo, double hi) {
    boolean isFinite = Double.isFinite(lo) && Double.isFinite(hi);
    if (isFinite) {
      ends[index * CELLS] = lo;
      ends[index * CELLS + 1] = hi;
    }
    return isFinite;
  }
}
