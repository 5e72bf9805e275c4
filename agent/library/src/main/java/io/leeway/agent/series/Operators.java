package io.leeway.agent.series;

import static io.leeway.agent.series.Arithmetic.ONE;
import static io.leeway.agent.series.Arithmetic.UNKNOWN;
import static io.leeway.agent.series.Arithmetic.ZERO;

import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.number.Range;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What arithmetic and comparisons do to two values. */
final class Operators {
  private static final Range EITHER = ZERO.hull(ONE);

  private Operators() {}

  /** Makes the node of an operator that has a scalar on at least one side. */
  static Node withNumber(Binary binary, Node left, Node right) {
    Operator operator = binary.operator();
    List<Node> operands = List.of(left, right);
    if (binary.right().isScalar()) {
      return new MapNode(left, it -> apply(operator, it, right.values.get(0), it), operands);
    }
    return new MapNode(right, it -> apply(operator, left.values.get(0), it, it), operands);
  }

  /** Applies an operator. A filter yields {@code kept} if it holds, and null if it does not. */
  static @Nullable Range apply(Operator operator, Range left, Range right, Range kept) {
    if (Arithmetic.isUnknown(left) || Arithmetic.isUnknown(right)) {
      return UNKNOWN;
    }
    Range result = calculate(operator, left, right);
    if (operator.kind() != Operator.Kind.FILTER) {
      return result;
    } else if (!result.isExact()) {
      return UNKNOWN;
    }
    return result.equals(ONE) ? kept : null;
  }

  private static Range calculate(Operator operator, Range left, Range right) {
    return switch (operator) {
      case ADD -> Arithmetic.plus(left, right);
      case SUBTRACT -> Arithmetic.minus(left, right);
      case MULTIPLY -> Arithmetic.times(left, right);
      case DIVIDE -> Arithmetic.dividedBy(left, right);
      case MODULO -> Arithmetic.modulo(left, right);
      case POWER -> Arithmetic.power(left, right);
      case EQUAL, BOOL_EQUAL -> truth(areEqual(left, right), mayBeEqual(left, right));
      case NOT_EQUAL, BOOL_NOT_EQUAL -> truth(!mayBeEqual(left, right), !areEqual(left, right));
      case LESS, BOOL_LESS -> truth(left.hi() < right.lo(), left.lo() < right.hi());
      case GREATER, BOOL_GREATER -> truth(left.lo() > right.hi(), left.hi() > right.lo());
      case LESS_OR_EQUAL, BOOL_LESS_OR_EQUAL ->
          truth(left.hi() <= right.lo(), left.lo() <= right.hi());
      case GREATER_OR_EQUAL, BOOL_GREATER_OR_EQUAL ->
          truth(left.lo() >= right.hi(), left.hi() >= right.lo());
      case AND, OR, UNLESS -> throw new IllegalArgumentException(operator + " is not of values");
    };
  }

  private static boolean areEqual(Range left, Range right) {
    return left.isExact() && right.isExact() && left.lo() == right.lo();
  }

  private static boolean mayBeEqual(Range left, Range right) {
    return left.lo() <= right.hi() && right.lo() <= left.hi();
  }

  private static Range truth(boolean surely, boolean possibly) {
    if (surely) {
      return ONE;
    }
    return possibly ? EITHER : ZERO;
  }
}
