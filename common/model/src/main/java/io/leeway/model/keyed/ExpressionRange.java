package io.leeway.model.keyed;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleBinaryOperator;

/**
 * Where an expression's values are taken to be on a server that is missing. It follows from the
 * expression's form, as that a rate is never negative, and from the ranges of declared metrics.
 *
 * <p>The ends are worked out with the operations that an agent uses. Those round monotonically, so
 * the ends need no rounding of their own.
 */
public final class ExpressionRange {
  private static final double INFINITY = Double.POSITIVE_INFINITY;
  private static final Range NOT_NEGATIVE = new Range(0, INFINITY);
  private static final Range COUNT = new Range(1, INFINITY);
  private static final Range ONE = new Range(1, 1);

  /** More than the rounding in an average of a million values. */
  private static final double ROUNDING = 1e-9;

  private final Map<String, Range> byMetric;

  private ExpressionRange(Map<String, Range> byMetric) {
    this.byMetric = byMetric;
  }

  /** A metric that has no range here may have any value. */
  public static Range of(ServerExpression expression, Map<String, Range> byMetric) {
    return new ExpressionRange(byMetric).of(expression);
  }

  private Range of(ServerExpression expression) {
    if (expression instanceof Constant constant) {
      return between(constant.value(), constant.value());
    } else if (expression instanceof SeriesSelector selector) {
      return of(selector);
    } else if (expression instanceof WindowCall call) {
      return of(call);
    } else if (expression instanceof Call call) {
      return of(call);
    } else if (expression instanceof Binary binary) {
      return of(binary);
    } else if (expression instanceof Aggregation aggregation) {
      return of(aggregation);
    }
    // A change of labels.
    return of(expression.operands().get(0));
  }

  private Range of(SeriesSelector selector) {
    return byMetric.getOrDefault(selector.metric(), Range.ALL);
  }

  private Range of(WindowCall call) {
    return switch (call.function()) {
      case RATE, IRATE, INCREASE, CHANGES, RESETS, COUNT_OVER_TIME -> NOT_NEGATIVE;
      case STDDEV_OVER_TIME, STDVAR_OVER_TIME -> NOT_NEGATIVE;
      case PRESENT_OVER_TIME -> ONE;
      case MIN_OVER_TIME, MAX_OVER_TIME, LAST_OVER_TIME -> of(call.selector());
      case AVG_OVER_TIME -> averageOf(of(call.selector()));
      case SUM_OVER_TIME -> sumOf(of(call.selector()));
      default -> Range.ALL;
    };
  }

  private Range of(Call call) {
    List<Range> given = call.operands().stream().map(this::of).toList();
    return switch (call.function()) {
      case SCALAR, VECTOR -> given.get(0);
      case ABSENT -> ONE;
      case TIME, ABS, SQRT, EXP -> NOT_NEGATIVE;
      case SGN -> new Range(-1, 1);
      case CLAMP_MIN -> corners(given.get(0), given.get(1), Math::max);
      case CLAMP_MAX -> corners(given.get(0), given.get(1), Math::min);
      case CLAMP -> hull(given.get(1), given.get(2));
      default -> Range.ALL;
    };
  }

  private Range of(Binary binary) {
    Range left = of(binary.left());
    Range right = of(binary.right());
    Operator operator = binary.operator();
    return switch (operator.kind()) {
      case ARITHMETIC -> arithmetic(operator, left, right);
      case FILTER -> binary.left().isScalar() ? right : left;
      case BOOL -> new Range(0, 1);
      case SET -> operator == Operator.OR ? hull(left, right) : left;
    };
  }

  private Range of(Aggregation aggregation) {
    Range operand = of(aggregation.operand());
    return switch (aggregation.function()) {
      case SUM -> sumOf(operand);
      case MIN, MAX -> operand;
      case AVG -> averageOf(operand);
      case COUNT -> COUNT;
      case GROUP -> ONE;
      case STDDEV, STDVAR -> NOT_NEGATIVE;
    };
  }

  private static Range arithmetic(Operator operator, Range left, Range right) {
    boolean neitherNegative = left.lo() >= 0 && right.lo() >= 0;
    Range bySigns = neitherNegative ? NOT_NEGATIVE : Range.ALL;
    return switch (operator) {
      case ADD -> between(left.lo() + right.lo(), left.hi() + right.hi());
      case SUBTRACT -> between(left.lo() - right.hi(), left.hi() - right.lo());
      case MULTIPLY -> corners(left, right, (a, b) -> a == 0 || b == 0 ? 0 : a * b);
      case DIVIDE ->
          right.lo() > 0 ? narrower(corners(left, right, (a, b) -> a / b), bySigns) : bySigns;
      default -> Range.ALL;
    };
  }

  /** Of one or more values. */
  private static Range sumOf(Range each) {
    return new Range(each.lo() >= 0 ? each.lo() : -INFINITY, each.hi() <= 0 ? each.hi() : INFINITY);
  }

  private static Range averageOf(Range each) {
    return between(
        each.lo() - ROUNDING * Math.abs(each.lo()), each.hi() + ROUNDING * Math.abs(each.hi()));
  }

  private static Range corners(Range left, Range right, DoubleBinaryOperator operation) {
    double a = operation.applyAsDouble(left.lo(), right.lo());
    double b = operation.applyAsDouble(left.lo(), right.hi());
    double c = operation.applyAsDouble(left.hi(), right.lo());
    double d = operation.applyAsDouble(left.hi(), right.hi());
    return between(
        Math.min(Math.min(a, b), Math.min(c, d)), Math.max(Math.max(a, b), Math.max(c, d)));
  }

  /** An end that is NaN is open. */
  private static Range between(double lo, double hi) {
    return new Range(Double.isNaN(lo) ? -INFINITY : lo, Double.isNaN(hi) ? INFINITY : hi);
  }

  private static Range narrower(Range one, Range other) {
    return new Range(Math.max(one.lo(), other.lo()), Math.min(one.hi(), other.hi()));
  }

  private static Range hull(Range one, Range other) {
    return new Range(Math.min(one.lo(), other.lo()), Math.max(one.hi(), other.hi()));
  }
}
