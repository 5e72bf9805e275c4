package io.leeway.agent.series.value;

import io.leeway.protocol.number.Range;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An array of values, each of which is a range or is absent. {@link Arithmetic} says what the
 * ranges mean. They are kept as bare doubles, and the arithmetic that every rate needs is done in
 * place, because thousands of agents may share a process.
 *
 * <p>A rate is also known as an amount over a {@link Span}. Copies and sums keep that knowledge for
 * as long as the span is the same.
 */
public final class Values {
  public static final Values NONE = new Values(0);

  /** The most numbers that one value takes. */
  public static final int CELLS = 2;

  /** No arithmetic yields this NaN, which is used as Prometheus uses its staleness marker. */
  private static final long ABSENT_BITS = 0x7ff8_0000_0000_0002L;

  private static final double ABSENT = Double.longBitsToDouble(ABSENT_BITS);

  private final int size;

  /** Each value has one number here until some value is inexact, which most counts never are. */
  private double[] ends;

  /** This is 1 once each value has a lower and an upper end, and 0 until then. */
  private int shift;

  /** These are null until some value is a quotient. The span of any other value is null. */
  private @Nullable Values amounts;

  private @Nullable Span @Nullable [] spans;

  /** Makes an array in which every value is absent. */
  public Values(int size) {
    this.size = size;
    // A single value has room for both ends from the start, beside this object in memory.
    shift = size == 1 ? 1 : 0;
    ends = new double[size << shift];
    clear();
  }

  public int size() {
    return size;
  }

  public long prefetch() {
    return ends.length;
  }

  public long prefetch(int from, int count) {
    return Prefetch.of(ends, from << shift, (from + count) << shift);
  }

  public boolean isPresent(int index) {
    return Double.doubleToRawLongBits(lo(index)) != ABSENT_BITS;
  }

  public int[] presentIndexes() {
    int[] indexes = new int[size];
    int count = 0;
    for (int i = 0; i < size; i++) {
      if (isPresent(i)) {
        indexes[count++] = i;
      }
    }
    return count == size ? indexes : Arrays.copyOf(indexes, count);
  }

  /** Returns whether every value that is present is finite. */
  public boolean areFinite() {
    for (int i = 0; i < size; i++) {
      if (isPresent(i) && !Double.isFinite(lo(i) - hi(i))) {
        return false;
      }
    }
    return true;
  }

  public double lo(int index) {
    return ends[index << shift];
  }

  public double hi(int index) {
    return ends[(index << shift) + shift];
  }

  /** Returns a value that is present. */
  public Range get(int index) {
    return new Range(lo(index), hi(index));
  }

  /** Returns a value, or null if it is absent. */
  public @Nullable Range find(int index) {
    return isPresent(index) ? get(index) : null;
  }

  /** Sets a value, or makes it absent if the range is null. */
  public void set(int index, @Nullable Range value) {
    if (value == null) {
      ends[index << shift] = ABSENT;
    } else {
      set(index, value.lo(), value.hi());
    }
  }

  public void set(int index, double lo, double hi) {
    // A NaN from outside could have any bits, and must not be taken for the marker.
    if (Double.isNaN(lo)) {
      store(index, Double.NaN, Double.NaN);
    } else {
      setNumber(index, lo, hi);
    }
  }

  private void setNumber(int index, double lo, double hi) {
    if (shift == 0 && lo != hi) {
      widen();
    }
    store(index, lo, hi);
  }

  private void store(int index, double lo, double hi) {
    if (spans != null) {
      spans[index] = null;
    }
    ends[(index << shift) + shift] = hi;
    ends[index << shift] = lo;
  }

  private void widen() {
    double[] single = ends;
    ends = new double[2 * size];
    shift = 1;
    for (int i = 0; i < ends.length; i++) {
      ends[i] = single[i / 2];
    }
  }

  public void clear() {
    Arrays.fill(ends, ABSENT);
  }

  /** Lets the quotients that are made from now on remember their spans. */
  public void keepSpans() {
    spans = spans();
  }

  /** Returns what a value that is present was divided by, or null if it is no such quotient. */
  public @Nullable Span spanOf(int index) {
    return spans == null ? null : spans[index];
  }

  /** Returns what a value was before it was divided by its span, if it has one. */
  public Range amountOf(int index) {
    return amounts == null || spanOf(index) == null ? get(index) : amounts.get(index);
  }

  /**
   * Divides a value that is present by a span, and remembers both if it {@linkplain #keepSpans
   * may}.
   */
  public void divide(int index, Span span) {
    double lo = lo(index);
    double hi = hi(index);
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
  public void setQuotient(int index, Range amount, Span span, Range known) {
    keepSpans();
    set(index, amount);
    divide(index, span);
    narrow(index, known.lo(), known.hi());
  }

  /** Subtracts one of another array's values from another, if both are finite and of one span. */
  public boolean setDifferenceOfRates(int index, Values rates, int left, int right) {
    Span span = rates.spanOf(left);
    if (span == null
        || !Objects.equals(span, rates.spanOf(right))
        || !setDifference(index, rates, left, right)) {
      return false;
    }
    double lo = lo(index);
    double hi = hi(index);
    if (setDifference(index, rates.amounts(), left, right)) {
      keepSpans();
      divide(index, span);
      narrow(index, lo, hi);
    }
    return true;
  }

  private boolean setDifference(int index, Values both, int left, int right) {
    return setIfFinite(
        index,
        Range.sumAtMost(both.lo(left), -both.hi(right)),
        0 - Range.sumAtMost(-both.hi(left), both.lo(right)));
  }

  /** Cuts a quotient down to what it shares with another range that holds it. */
  void narrow(int index, double lo, double hi) {
    Span span = spanOf(index);
    if (span != null) {
      set(index, Math.max(lo(index), lo), Math.min(hi(index), hi));
      spans()[index] = span;
    }
  }

  /** Saves or restores the values. A restored quotient has lost its span, which only widens it. */
  public void transfer(Transfer state) {
    double[] lows = state.of(IntStream.range(0, size).mapToDouble(this::lo).toArray());
    double[] highs =
        state.of(shift == 1)
            ? state.of(IntStream.range(0, size).mapToDouble(this::hi).toArray())
            : lows;
    if (highs != lows && shift == 0) {
      widen();
    }
    for (int i = 0; i < size; i++) {
      ends[(i << shift) + shift] = highs[i];
      ends[i << shift] = lows[i];
    }
  }

  /** Counts the numbers that each value takes. */
  public int cellsPerValue() {
    return amounts == null ? CELLS : 2 * CELLS + 1;
  }

  /** Copies some values of another array into this one. */
  public void copy(int at, Values source, int from, int count) {
    if (shift < source.shift) {
      widen();
    }
    if (shift == source.shift) {
      System.arraycopy(source.ends, from << shift, ends, at << shift, count << shift);
    } else {
      for (int i = 0; i < 2 * count; i++) {
        ends[2 * at + i] = source.ends[from + i / 2];
      }
    }
    if (source.amounts != null) {
      amounts().copy(at, source.amounts, from, count);
      System.arraycopy(source.spans(), from, spans(), at, count);
    } else if (spans != null) {
      Arrays.fill(spans, at, at + count, null);
    }
  }

  /** Adds a value of another array to one of this. An absent value adds nothing. */
  public void add(int at, Values other, int from) {
    if (!other.isPresent(from)) {
      return;
    }
    Span span = other.spanOf(from);
    boolean keepsSpan = span != null && (!isPresent(at) || Objects.equals(span, spanOf(at)));
    if (keepsSpan && !isPresent(at)) {
      amounts().set(at, null);
    }
    add(at, other.lo(from), other.hi(from));
    if (keepsSpan) {
      amounts().add(at, other.amounts(), from);
      spans()[at] = span;
    }
  }

  /** Sets its first values to some samples, and makes the others absent. */
  public void setSamples(double[] samples, int[] indexes) {
    for (int i = 0; i < size; i++) {
      double sample = i < indexes.length ? samples[indexes[i]] : ABSENT;
      sample = Double.isNaN(sample) && i < indexes.length ? Double.NaN : sample;
      ends[(i << shift) + shift] = sample;
      ends[i << shift] = sample;
    }
    if (spans != null) {
      Arrays.fill(spans, null);
    }
  }

  /**
   * Adds each value, and one of another array if that is present, to the amount in a program's
   * register. No sum is left below zero. Returns false if one is not finite, or if a value could
   * not be {@linkplain #move moved} by its amount.
   */
  public boolean previewSums(Values other, int from, double[] registers, int at) {
    for (int i = 0; i < size; i++) {
      double amount = registers[at + 2 * i];
      if (!isExactSum(lo(i), amount) || (shift == 1 && !isExactSum(hi(i), amount))) {
        return false;
      }
      double lo = lo(i) + amount;
      double hi = hi(i) + amount;
      double least = other.lo(from + i);
      if (lo == hi && least == other.hi(from + i) && isExactSum(lo, least)) {
        lo += least;
        hi = lo;
      } else if (other.isPresent(from + i)) {
        lo = Range.sumAtMost(lo, least);
        hi = Range.sumAtLeast(hi, other.hi(from + i));
        if (!Double.isFinite(lo - hi)) {
          return false;
        }
      }
      registers[at + 2 * i] = lo < 0 ? 0 : lo;
      registers[at + 2 * i + 1] = hi < 0 ? 0 : hi;
    }
    return true;
  }

  /** Adds an amount that is known to need no rounding. */
  public void move(int index, double amount) {
    double lo = lo(index) + amount;
    ends[(index << shift) + shift] += amount;
    ends[index << shift] = lo;
  }

  /** Adds to a value if all the values are exact and stay so, and returns whether it did. */
  public boolean addExactly(int index, double amount) {
    boolean isExact = shift == 0 && isExactSum(ends[index], amount);
    if (isExact) {
      ends[index] += amount;
    }
    return isExact;
  }

  /**
   * Taking the larger number from a rounded sum is exact, so one of these tests shows any error.
   */
  public static boolean isExactSum(double first, double second) {
    double sum = first + second;
    return sum - first == second && sum - second == first;
  }

  /** Adds each value of another array to the value of its group, and counts those. */
  public void addByGroup(Values other, int[] groupOf, int[] counts) {
    for (int i = 0; i < groupOf.length; i++) {
      if (!other.isPresent(i)) {
        continue;
      } else if (other.spans == null) {
        add(groupOf[i], other.lo(i), other.hi(i));
      } else {
        add(groupOf[i], other, i);
      }
      counts[groupOf[i]]++;
    }
  }

  /** Adds the range with these ends to a value, which counts as zero if it is absent. */
  public void add(int index, double lo, double hi) {
    if (!isPresent(index)) {
      set(index, lo, hi);
    } else if (!setIfFinite(
        index, Range.sumAtMost(lo(index), lo), 0 - Range.sumAtMost(-hi(index), -hi))) {
      set(index, Arithmetic.plus(get(index), new Range(lo, hi)));
    }
  }

  /** Returns whether a value may be further from zero than this. An absent one is not. */
  public boolean exceeds(int index, double magnitude) {
    return Math.abs(lo(index)) > magnitude || Math.abs(hi(index)) > magnitude;
  }

  /** Sets a value to the one that is present at its index in an array, plus one of another. */
  public void setSum(int index, Values first, Values second, int from) {
    if (first.shift + second.shift == 0 && isExactSum(first.ends[index], second.ends[from])) {
      double sum = first.ends[index] + second.ends[from];
      store(index, sum, sum);
      return;
    }
    double lo = Range.sumAtMost(first.lo(index), second.lo(from));
    if (!setIfFinite(index, lo, 0 - Range.sumAtMost(-first.hi(index), -second.hi(from)))) {
      set(index, first.get(index));
      add(index, second, from);
    }
  }

  /** Changes the sign of each end of some values, without swapping the ends. */
  public void negateEnds(int from, int count) {
    for (int i = from << shift; i < (from + count) << shift; i++) {
      ends[i] = Double.isNaN(ends[i]) ? ends[i] : 0 - ends[i];
    }
  }

  /**
   * Lays the values out for a new list of series.
   *
   * @param origins for each series its old index, or -1 if it is new and so absent
   * @param fields the values that each series has
   */
  public Values rearranged(int[] origins, int fields) {
    Values next = new Values(origins.length * fields);
    next.gather(0, this, 0, origins, fields);
    return next;
  }

  /** Copies a row of another array into this one, laid out as by {@link #rearranged}. */
  public void gather(int at, Values source, int from, int[] origins, int fields) {
    for (int start = 0, end = 1; start < origins.length; start = end++) {
      if (origins[start] >= 0) {
        while (end < origins.length && origins[end] == origins[end - 1] + 1) {
          end++;
        }
        copy(at + start * fields, source, from + origins[start] * fields, (end - start) * fields);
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
      setNumber(index, lo, hi);
    }
    return isFinite;
  }
}
