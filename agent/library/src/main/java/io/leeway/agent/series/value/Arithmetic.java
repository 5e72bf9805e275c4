package io.leeway.agent.series.value;

import io.leeway.protocol.expression.Call.Function;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.RangeFunctions;
import io.leeway.protocol.number.Range;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * PromQL's arithmetic, rounded outwards. A value is one of three things.
 *
 * <ul>
 *   <li>A finite range holds the result that exact arithmetic would give.
 *   <li>A NaN or an infinity is exactly that, and behaves as it does in Prometheus.
 *   <li>{@link #UNKNOWN} says nothing of the series, not even that it exists. It is the result of
 *       an overflow, of a comparison that is too close to call, and of any use of an unknown value.
 * </ul>
 */
public final class Arithmetic {
  public static final Range UNKNOWN = Range.ALL;
  public static final Range ZERO = Range.exactly(0);
  public static final Range ONE = Range.exactly(1);
  public static final Range NAN = Range.exactly(Double.NaN);

  /** From here on, a double cannot hold every whole number. */
  public static final double WHOLE_NUMBERS_END = 0x1p53;

  private Arithmetic() {}

  public static boolean isFinite(Range value) {
    return Double.isFinite(value.lo()) && Double.isFinite(value.hi());
  }

  public static boolean isUnknown(Range value) {
    return value.lo() == UNKNOWN.lo() && value.hi() == UNKNOWN.hi();
  }

  public static boolean isNaN(Range value) {
    return Double.isNaN(value.lo());
  }

  /** Takes the result of an operation on finite ranges, which is null if it may be undefined. */
  public static Range finiteOrUnknown(@Nullable Range result) {
    return result != null && isFinite(result) ? result : UNKNOWN;
  }

  /** Returns what holds both of two values. */
  public static Range either(Range one, Range other) {
    if (isFinite(one) && isFinite(other)) {
      return one.hull(other);
    }
    return one.equals(other) ? one : UNKNOWN;
  }

  public static Range plus(Range left, Range right) {
    return isFinite(left) && isFinite(right)
        ? finiteOrUnknown(left.plus(right))
        : atTheEnds(Operator.ADD, left, right);
  }

  public static Range minus(Range left, Range right) {
    return plus(left, right.negated());
  }

  public static Range times(Range left, Range right) {
    return isOrdinary(left) && isOrdinary(right)
        ? finiteOrUnknown(left.times(right))
        : atTheEnds(Operator.MULTIPLY, left, right);
  }

  public static Range dividedBy(Range left, Range right) {
    if (isOrdinary(right) && right.smallestMagnitude() == 0) {
      return UNKNOWN;
    }
    return isOrdinary(left) && isOrdinary(right)
        ? finiteOrUnknown(left.dividedBy(right))
        : atTheEnds(Operator.DIVIDE, left, right);
  }

  public static Range modulo(Range left, Range right) {
    if (isSingle(left) && isSingle(right)) {
      return Range.exactly(left.lo() % right.lo());
    }
    return finiteOrUnknown(RangeFunctions.modulo(left, right));
  }

  /** A power is monotone in each operand unless the base may be zero or negative. */
  public static Range power(Range base, Range exponent) {
    if (isSingle(base) && isSingle(exponent)) {
      return power(base.lo(), exponent.lo());
    }
    boolean isMonotone = exponent.isExact() ? base.smallestMagnitude() > 0 : base.lo() > 0;
    if (!isMonotone || !isFinite(base) || !isFinite(exponent)) {
      return UNKNOWN;
    }
    Range ofLeastBase = power(base.lo(), exponent.lo()).hull(power(base.lo(), exponent.hi()));
    Range ofMostBase = power(base.hi(), exponent.lo()).hull(power(base.hi(), exponent.hi()));
    return finiteOrUnknown(ofLeastBase.hull(ofMostBase));
  }

  /** Returns the lesser value. As in Prometheus, a NaN is passed over. */
  public static Range min(Range first, Range second) {
    return extreme(first, second, first.min(second));
  }

  /** Returns the greater value. As in Prometheus, a NaN is passed over. */
  public static Range max(Range first, Range second) {
    return extreme(first, second, first.max(second));
  }

  /** Returns the root of a variance, whose range may reach below zero though it cannot. */
  public static Range standardDeviation(Range variance) {
    return apply(Function.SQRT, isFinite(variance) ? variance.max(ZERO) : variance, List.of());
  }

  public static Range apply(Function function, Range value, List<Range> parameters) {
    if (isUnknown(value)) {
      return UNKNOWN;
    } else if (isNaN(value)) {
      return NAN;
    }
    Range result = RangeFunctions.apply(function, value, parameters);
    boolean keepsItsInfinity = value.isOpen() && value.equals(result);
    return keepsItsInfinity ? value : finiteOrUnknown(result);
  }

  private static Range extreme(Range first, Range second, Range ofNumbers) {
    if (isUnknown(first) || isUnknown(second)) {
      return UNKNOWN;
    } else if (isNaN(first)) {
      return second;
    }
    return isNaN(second) ? first : ofNumbers;
  }

  /** The JDK's power is within one unit in the last place, and is exact for whole numbers. */
  private static Range power(double base, double exponent) {
    // Unlike Java, Prometheus has every power of 1 be 1.
    double result = base == 1 ? 1 : Operator.POWER.calculate(base, exponent);
    if (base == 0 || !Double.isFinite(base) || !Double.isFinite(exponent) || Double.isNaN(result)) {
      return Range.exactly(result);
    }
    boolean isWhole = base == Math.rint(base) && exponent == Math.rint(exponent) && exponent >= 0;
    return isWhole && Math.abs(result) < WHOLE_NUMBERS_END
        ? Range.exactly(result)
        : finiteOrUnknown(Range.exactly(result).roundedOut());
  }

  /** Whether the value is finite and is not exactly zero, whose sign a range does not keep. */
  private static boolean isOrdinary(Range value) {
    return isFinite(value) && !(value.isExact() && value.lo() == 0);
  }

  private static boolean isSingle(Range value) {
    return value.isExact() || isNaN(value);
  }

  /**
   * Calculates with a zero, an infinity or a NaN. Such a result needs no rounding and depends only
   * on signs, so it is known if all the ends agree on it.
   */
  private static Range atTheEnds(Operator operator, Range left, Range right) {
    if (isUnknown(left) || isUnknown(right)) {
      return UNKNOWN;
    }
    double result = operator.calculate(left.lo(), right.lo());
    boolean endsAgree =
        isSame(result, operator.calculate(left.lo(), right.hi()))
            && isSame(result, operator.calculate(left.hi(), right.lo()))
            && isSame(result, operator.calculate(left.hi(), right.hi()));
    return endsAgree ? Range.exactly(result) : UNKNOWN;
  }

  public static boolean isSame(double first, double second) {
    return first == second || (Double.isNaN(first) && Double.isNaN(second));
  }
}
