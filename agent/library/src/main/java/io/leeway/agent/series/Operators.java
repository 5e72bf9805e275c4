package io.leeway.agent.series;

import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Operator;
import java.util.List;

/** What arithmetic and comparisons do to two numbers. */
final class Operators {
  private Operators() {}

  /** An operator that has a scalar on at least one side. */
  static Node withNumber(Binary binary, Node left, Node right) {
    Operator operator = binary.operator();
    List<Node> operands = List.of(left, right);
    if (binary.right().isScalar()) {
      return new MapNode(left, value -> apply(operator, value, right.values[0], value), operands);
    }
    return new MapNode(right, value -> apply(operator, left.values[0], value, value), operands);
  }

  /** A filter yields {@code kept} if its comparison holds, and otherwise nothing. */
  static double apply(Operator operator, double left, double right, double kept) {
    return switch (operator.kind()) {
      case FILTER -> holds(operator, left, right) ? kept : Values.ABSENT;
      case BOOL -> holds(operator, left, right) ? 1 : 0;
      case ARITHMETIC, SET -> operator.calculate(left, right);
    };
  }

  private static boolean holds(Operator operator, double left, double right) {
    return switch (operator) {
      case EQUAL, BOOL_EQUAL -> left == right;
      case NOT_EQUAL, BOOL_NOT_EQUAL -> left != right;
      case LESS, BOOL_LESS -> left < right;
      case LESS_OR_EQUAL, BOOL_LESS_OR_EQUAL -> left <= right;
      case GREATER, BOOL_GREATER -> left > right;
      case GREATER_OR_EQUAL, BOOL_GREATER_OR_EQUAL -> left >= right;
      default -> throw new IllegalArgumentException(operator + " is not a comparison");
    };
  }
}
