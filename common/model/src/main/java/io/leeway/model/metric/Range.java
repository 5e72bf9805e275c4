package io.leeway.model.metric;

import org.jspecify.annotations.Nullable;

/**
 * An interval in a metric's own unit, whose ends may be infinite. Its arithmetic rounds outwards.
 */
public record Range(double lo, double hi) {
  public static final Range ALL = new Range(Double.NEGATIVE_INFINITY, Double.POSITIVE_INFINITY);

  public double width() {
    return lo == hi ? 0 : Math.nextUp(hi - lo);
  }

  public double middle() {
    return lo / 2 + hi / 2;
  }

  public boolean isOpen() {
    return Double.isInfinite(lo) || Double.isInfinite(hi);
  }

  /** The least magnitude of any value in the range. */
  public double smallestMagnitude() {
    return Math.max(0, Math.max(lo, -hi));
  }

  public Range dividedBy(int count) {
    return new Range(quotientAtMost(lo, count), 0 - quotientAtMost(-hi, count));
  }

  /** Null if the divisor may be zero. */
  public @Nullable Range dividedBy(Range divisor) {
    if (divisor.hi < 0) {
      return new Range(0 - hi, 0 - lo).dividedBy(new Range(-divisor.hi, -divisor.lo));
    } else if (divisor.lo <= 0) {
      return null;
    }
    return new Range(
        quotientAtMost(lo, lo < 0 ? divisor.lo : divisor.hi),
        0 - quotientAtMost(-hi, hi < 0 ? divisor.hi : divisor.lo));
  }

  /** The divisor must be positive. */
  private static double quotientAtMost(double dividend, double divisor) {
    double quotient = dividend / divisor;
    return Math.fma(quotient, divisor, -dividend) > 0 ? Math.nextDown(quotient) : quotient;
  }
}
