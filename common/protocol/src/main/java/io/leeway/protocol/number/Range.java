package io.leeway.protocol.number;

import org.jspecify.annotations.Nullable;

/** An interval whose ends may be infinite. Its arithmetic rounds outwards. */
public record Range(double lo, double hi) {
  public static final Range ALL = new Range(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);

  /** Below this, the error of a product or a quotient may itself be too small for a double. */
  private static final double TINY = 0x1p-900;

  public static Range exactly(double value) {
    return new Range(value, value);
  }

  /** Rounds down, unless the sum is exact. Knuth's two-sum gives the rounding error. */
  public static double sumAtMost(double a, double b) {
    return atMost(a + b, errorOfSum(a, b));
  }

  /** Returns exactly what a finite sum of two doubles loses by being rounded. */
  public static double errorOfSum(double a, double b) {
    double sum = a + b;
    double part = sum - a;
    return (a - (sum - part)) + (b - part);
  }

  /** Returns the least double that is not below a sum. */
  public static double sumAtLeast(double a, double b) {
    return 0 - sumAtMost(-a, -b);
  }

  /** Rounds up, unless the difference is exact. */
  public double width() {
    return lo == hi ? 0 : -sumAtMost(lo, -hi);
  }

  public double middle() {
    return lo / 2 + hi / 2;
  }

  public boolean isExact() {
    return lo == hi;
  }

  public boolean isOpen() {
    return Double.isInfinite(lo) || Double.isInfinite(hi);
  }

  /** The least magnitude of any value in the range. */
  public double smallestMagnitude() {
    return Math.max(0, Math.max(lo, -hi));
  }

  public boolean contains(Range other) {
    return lo <= other.lo && other.hi <= hi;
  }

  public Range hull(Range other) {
    return new Range(Math.min(lo, other.lo), Math.max(hi, other.hi));
  }

  /** Returns the range of the lesser of two values. */
  public Range min(Range other) {
    return new Range(Math.min(lo, other.lo), Math.min(hi, other.hi));
  }

  /** Returns the range of the greater of two values. */
  public Range max(Range other) {
    return new Range(Math.max(lo, other.lo), Math.max(hi, other.hi));
  }

  /** Moves each end out to the next double. */
  public Range roundedOut() {
    return new Range(Math.nextDown(lo), Math.nextUp(hi));
  }

  public Range negated() {
    return new Range(0 - hi, 0 - lo);
  }

  public Range plus(Range other) {
    return new Range(sumAtMost(lo, other.lo), 0 - sumAtMost(-hi, -other.hi));
  }

  /** An open end stands for finite values, so zero times it is zero. */
  public Range times(Range other) {
    return new Range(leastProduct(other), 0 - negated().leastProduct(other));
  }

  public Range dividedBy(int count) {
    return new Range(quotientAtMost(lo, count), 0 - quotientAtMost(-hi, count));
  }

  /** Null if the divisor may be zero. */
  public @Nullable Range dividedBy(Range divisor) {
    if (divisor.lo < 0 && divisor.hi < 0) {
      return negated().dividedBy(divisor.negated());
    } else if (divisor.lo <= 0 || divisor.hi <= 0) {
      return null;
    }
    return new Range(
        quotientAtMost(lo, lo < 0 ? divisor.lo : divisor.hi),
        0 - quotientAtMost(-hi, hi < 0 ? divisor.hi : divisor.lo));
  }

  private double leastProduct(Range other) {
    return Math.min(
        Math.min(productAtMost(lo, other.lo), productAtMost(lo, other.hi)),
        Math.min(productAtMost(hi, other.lo), productAtMost(hi, other.hi)));
  }

  /** Returns the greatest double that is not above a product, in which zero wins over infinity. */
  public static double productAtMost(double a, double b) {
    if (a == 0 || b == 0) {
      return 0;
    }
    double product = a * b;
    return Math.abs(product) < TINY
        ? Math.nextDown(product)
        : atMost(product, Math.fma(a, b, -product));
  }

  /** Rounds down, unless the quotient is exact. The divisor must be positive. */
  public static double quotientAtMost(double dividend, double divisor) {
    double quotient = dividend / divisor;
    if (dividend == 0 || (Double.isInfinite(divisor) && dividend > 0)) {
      return 0;
    }
    return Math.abs(dividend) < TINY || Math.abs(quotient) < TINY
        ? Math.nextDown(quotient)
        : atMost(quotient, -Math.fma(quotient, divisor, -dividend));
  }

  /**
   * A lower end, from a rounded result and the sign of what rounding took from it. The error is NaN
   * after an overflow.
   */
  private static double atMost(double rounded, double error) {
    if (Double.isNaN(error)) {
      return Double.isNaN(rounded) ? Double.NEGATIVE_INFINITY : Math.nextDown(rounded);
    }
    // The error's sign is as good as random, so this steps down without a branch. A result of zero
    // never has an error here.
    long bits = Double.doubleToRawLongBits(rounded);
    long isTooHigh = Double.doubleToRawLongBits(error + 0.0) >> (Long.SIZE - 1);
    return Double.longBitsToDouble(bits - (isTooHigh & (bits >> (Long.SIZE - 1) | 1)));
  }
}
