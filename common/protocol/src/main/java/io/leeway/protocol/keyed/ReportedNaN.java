package io.leeway.protocol.keyed;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.number.Range;

/**
 * How a NaN travels from an agent to an answer: as a range beyond all the numbers, at the end that
 * loses. So a max, a min or a ranking passes over it and a sum keeps it, as in PromQL, although
 * relays and filters know nothing of NaN.
 */
public enum ReportedNaN {
  BELOW_ALL,
  ABOVE_ALL,

  /** As {@link #BELOW_ALL}, for values that are added. None is sent that could cancel a NaN. */
  IN_A_SUM;

  /** No sum of numbers within this limit reaches a NaN's range, or brings a NaN out of it. */
  private static final double LARGEST_ADDED = 0x1p990;

  private static final Range SENT = new Range(Double.NEGATIVE_INFINITY, -0x1p1023);

  /** An infinity at the end that carries no NaN. Its negation may be NaN, but loses to numbers. */
  private static final Range INFINITE = new Range(LARGEST_ADDED, Double.POSITIVE_INFINITY);

  private static final Range RECEIVED = new Range(Double.NEGATIVE_INFINITY, -0x1p1022);

  /**
   * The upper ends of the sums of up to a million negative infinities, and of any usual numbers.
   */
  private static final Range SUMS_OF_INFINITIES = new Range(-0x1p1010, -LARGEST_ADDED / 2);

  /** Returns where the NaNs of an expression's result are put. */
  public static ReportedNaN of(ServerExpression expression) {
    if (!(expression instanceof Aggregation root)) {
      return BELOW_ALL;
    }
    return switch (root.function()) {
      case MIN -> ABOVE_ALL;
      case SUM -> IN_A_SUM;
      default -> BELOW_ALL;
    };
  }

  /** Returns what an agent reports. A number that could add up to a NaN's range is any value. */
  public Range encode(Range value) {
    if (Double.isNaN(value.lo())) {
      return downwards(SENT);
    } else if (downwards(value).lo() == Double.POSITIVE_INFINITY) {
      return downwards(INFINITE);
    } else if (downwards(value).hi() == Double.NEGATIVE_INFINITY) {
      return downwards(INFINITE.negated());
    } else if (!(value.lo() >= -LARGEST_ADDED && value.hi() <= Double.MAX_VALUE)) {
      return Range.ALL;
    }
    return this == IN_A_SUM && value.hi() > LARGEST_ADDED
        ? new Range(Math.min(value.lo(), LARGEST_ADDED), Double.POSITIVE_INFINITY)
        : value;
  }

  /** Returns whether {@link #encode} is sure to leave the range with these ends alone. */
  public static boolean isSentAsItIs(double lo, double hi) {
    return lo >= -LARGEST_ADDED && hi <= LARGEST_ADDED;
  }

  /** Returns whether a value that was combined over servers is certainly NaN. */
  public boolean isIn(Range value) {
    return mayBeIn(value) && RECEIVED.contains(downwards(value));
  }

  /** Returns whether a value is just what one server sends for the infinity next to NaN. */
  public boolean isLosingInfinity(Range value) {
    return downwards(value).equals(INFINITE.negated());
  }

  /** Returns whether the exact sum of what servers sent has a negative infinity, and no NaN. */
  public boolean isSumWithLosingInfinity(Range value) {
    return this == IN_A_SUM
        && mayBeIn(value)
        && SUMS_OF_INFINITIES.contains(Range.exactly(Math.min(value.hi(), 0)));
  }

  /**
   * Returns whether such a value may be NaN. A min that starts beyond a NaN is a huge number,
   * rounded up.
   */
  public boolean mayBeIn(Range value) {
    return this != ABOVE_ALL
        ? Double.isInfinite(value.lo())
        : Double.isInfinite(value.hi()) && value.lo() <= -SENT.hi();
  }

  private Range downwards(Range value) {
    return this != ABOVE_ALL ? value : value.negated();
  }
}
