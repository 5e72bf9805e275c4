package io.leeway.agent.series;

import io.leeway.protocol.number.Range;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An array of values, each of which is a range or is absent. {@link Arithmetic} says what the
 * ranges mean. They are kept as bare doubles, and the arithmetic that every rate needs is done in
 * place, because thousands of agents may share a process.
 *
 * <p>A rate is also known as an amount over a {@link Span}. Copies and sums keep that knowledge for
 * as long as the span is the same.
 */
final class Values {
  static final Values NONE = new Values(0);

  /** The most numbers that one value takes. */
  static final int CELLS = 2;

  /** No arithmetic yields this NaN, which is used as Prometheus uses its staleness marker. */
  private static final long ABSENT_BITS = 0x7ff8_0000_0000_0002L;

  private static final double ABSENT = Double.longBitsToDouble(ABSENT_BITS);

  private final double[] lows;

  /** This is the same array as the lower ends until a value is inexact. Most counts never are. */
  private double[] highs;

  /** These are null until some value is a quotient. The span of any other value is null. */
  private @Nullable Values amounts;

  private @Nullable Span @Nullable [] spans;

  /** Makes an array in which every value is absent. */
  Values(int size) {
    lows = new double[size];
    highs = lows;
    clear();
  }

  int size() {
    return lows.length;
  }

  boolean isPresent(int index) {
    return Double.doubleToRawLongBits(lows[index]) != ABSENT_BITS;
  }

  /** Returns a value that is present. */
  Range get(int index) {
    return new Range(lows[index], highs[index]);
  }

  /** Returns a value, or null if it is absent. */
  @Nullable Range find(int index) {
    return isPresent(index) ? get(index) : null;
  }

  /** Sets a value, or makes it absent if the range is null. */
  void set(int index, @Nullable Range value) {
    if (value == null) {
      lows[index] = ABSENT;
    } else {
      set(index, value.lo(), value.hi());
    }
  }

  void set(int index, double lo, double hi) {
    if (highs == lows && Double.compare(lo, hi) != 0) {
      highs = lows.clone();
    }
    if (spans != null) {
      spans[index] = null;
    }
    highs[index] = hi;
    // A NaN from outside could have any bits, and must not be taken for the marker.
    lows[index] = Double.isNaN(lo) ? Double.NaN : lo;
  }

  void clear() {
    Arrays.fill(lows, ABSENT);
  }

  /** Lets the quotients that are made from now on remember their spans. */
  void keepSpans() {
    spans = spans();
  }

  /** Returns what a value that is present was divided by, or null if it is no such quotient. */
  @Nullable Span spanOf(int index) {
    return spans == null ? null : spans[index];
  }

  /** Returns what a value was before it was divided by its span, if it has one. */
  Range amountOf(int index) {
    return amounts == null || spanOf(index) == null ? get(index) : amounts.get(index);
  }

  /**
   * Divides a value that is present by a span, and remembers both if it {@linkplain #keepSpans
   * may}.
   */
  void divide(int index, Span span) {
    double lo = lows[index];
    double hi = highs[index];
    Range divisor = span.divisor();
    double least = Range.quotientAtMost(lo, lo < 0 ? divisor.lo() : divisor.hi());
    double most = 0 - Range.quotientAtMost(-hi, hi < 0 ? divisor.hi() : divisor.lo());
    if (!setIfFinite(index, least, most)) {
      set(index, Arithmetic.dividedBy(get(index), divisor));
    } else if (spans != null) {
      amounts().set(index, lo, hi);
      spans[index] = span;
    }
  }

  /** Sets a value to an amount over a span, given another range that holds it. */
  void setQuotient(int index, Range amount, Span span, Range known) {
    keepSpans();
    set(index, amount);
    divide(index, span);
    narrow(index, known.lo(), known.hi());
  }

  /** Cuts a quotient down to what it shares with another range that holds it. */
  void narrow(int index, double lo, double hi) {
    Span span = spanOf(index);
    if (span != null) {
      set(index, Math.max(lows[index], lo), Math.min(highs[index], hi));
      spans()[index] = span;
    }
  }

  /** Saves or restores the values. A restored quotient has lost its span, which only widens it. */
  void transfer(Transfer state) {
    state.of(lows);
    if (state.of(highs != lows)) {
      highs = state.of(highs == lows ? lows.clone() : highs);
    }
  }

  /** Counts the numbers that each value takes. */
  int cellsPerValue() {
    return amounts == null ? CELLS : 2 * CELLS + 1;
  }

  /** Copies some values of another array into this one. */
  void copy(int at, Values source, int from, int count) {
    if (highs == lows && source.highs != source.lows) {
      highs = lows.clone();
    }
    System.arraycopy(source.lows, from, lows, at, count);
    if (highs != lows) {
      System.arraycopy(source.highs, from, highs, at, count);
    }
    if (source.amounts != null) {
      amounts().copy(at, source.amounts, from, count);
      System.arraycopy(source.spans(), from, spans(), at, count);
    } else if (spans != null) {
      Arrays.fill(spans, at, at + count, null);
    }
  }

  /** Fills this array with the values that are present in another, in their order. */
  void copyPresent(Values source) {
    int at = 0;
    for (int from = 0; from < source.size(); from++) {
      if (source.isPresent(from)) {
        set(at++, source.lows[from], source.highs[from]);
      }
    }
  }

  /** Adds a value of another array to one of this. An absent value adds nothing. */
  void add(int at, Values other, int from) {
    if (!other.isPresent(from)) {
      return;
    }
    Span span = other.spanOf(from);
    boolean keepsSpan = span != null && (!isPresent(at) || Objects.equals(span, spanOf(at)));
    if (keepsSpan && !isPresent(at)) {
      amounts().set(at, null);
    }
    add(at, other.lows[from], other.highs[from]);
    if (keepsSpan) {
      amounts().add(at, other.amounts(), from);
      spans()[at] = span;
    }
  }

  /** Adds the range with these ends to a value, which counts as zero if it is absent. */
  void add(int index, double lo, double hi) {
    if (!isPresent(index)) {
      set(index, lo, hi);
    } else if (!setIfFinite(
        index, Range.sumAtMost(lows[index], lo), 0 - Range.sumAtMost(-highs[index], -hi))) {
      set(index, Arithmetic.plus(get(index), new Range(lo, hi)));
    }
  }

  /** Returns how far from zero a value may be, or zero if it is absent. */
  double magnitude(int index) {
    return isPresent(index) ? Math.max(Math.abs(lows[index]), Math.abs(highs[index])) : 0;
  }

  /** Changes the sign of each end of some values, without swapping the ends. */
  void negateEnds(int from, int count) {
    for (int i = from; i < from + count; i++) {
      if (isPresent(i)) {
        set(i, 0 - lows[i], 0 - highs[i]);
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
    next.gather(0, this, 0, origins, fields);
    return next;
  }

  /** Copies a row of another array into this one, laid out as by {@link #rearranged}. */
  void gather(int at, Values source, int from, int[] origins, int fields) {
    for (int i = 0; i < origins.length; i++) {
      if (origins[i] >= 0) {
        copy(at + i * fields, source, from + origins[i] * fields, fields);
      }
    }
  }

  private Values amounts() {
    if (amounts == null) {
      amounts = new Values(size());
    }
    return amounts;
  }

  private @Nullable Span[] spans() {
    if (spans == null) {
      spans = new @Nullable Span[size()];
    }
    return spans;
  }

  /** Any operand that is absent, unknown, infinite or NaN gives an end that is not finite. */
  private boolean setIfFinite(int index, double lo, double hi) {
    boolean isFinite = Double.isFinite(lo) && Double.isFinite(hi);
    if (isFinite) {
      set(index, lo, hi);
    }
    return isFinite;
  }
}
