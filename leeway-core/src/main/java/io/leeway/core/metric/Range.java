package io.leeway.core.metric;

/** A closed interval in a metric's own unit. Its arithmetic rounds outwards. */
public record Range(double lo, double hi) {
  public double width() {
    return lo == hi ? 0 : Math.nextUp(hi - lo);
  }

  /** The least magnitude of any value in the range. */
  public double smallestMagnitude() {
    return Math.max(0, Math.max(lo, -hi));
  }

  public Range dividedBy(int count) {
    return new Range(quotientAtMost(lo, count), 0 - quotientAtMost(-hi, count));
  }

  private static double quotientAtMost(double dividend, int divisor) {
    double quotient = dividend / divisor;
    return Math.fma(quotient, divisor, -dividend) > 0 ? Math.nextDown(quotient) : quotient;
  }
}
