package io.leeway.protocol.expression;

import static io.leeway.protocol.expression.Texts.require;

import io.leeway.protocol.expression.Matching.Cardinality;
import java.util.List;

/** Arithmetic, a comparison or a set operation. {@code -x} is written as {@code -1 * x}. */
public record Binary(
    Operator operator, ServerExpression left, ServerExpression right, Matching matching)
    implements ServerExpression {

  public Binary {
    boolean bothSeries = !left.isScalar() && !right.isScalar();
    require(
        bothSeries || matching.equals(Matching.DEFAULT),
        "on and ignoring need series on both sides");
    if (operator.kind() == Operator.Kind.SET) {
      require(bothSeries, operator.symbol() + " needs series on both sides");
      require(
          matching.cardinality() == Cardinality.ONE_TO_ONE,
          operator.symbol() + " takes no group_left or group_right");
    }
    require(
        operator.kind() != Operator.Kind.FILTER || !left.isScalar() || !right.isScalar(),
        "to compare two numbers, write " + operator.symbol() + " bool");
  }

  public static Binary of(Operator operator, ServerExpression left, ServerExpression right) {
    return new Binary(operator, left, right, Matching.DEFAULT);
  }

  @Override
  public String text() {
    String modifier = matching.equals(Matching.DEFAULT) ? "" : " " + matching.text();
    return enclosed(left) + " " + operator.symbol() + modifier + " " + enclosed(right);
  }

  @Override
  public List<ServerExpression> operands() {
    return List.of(left, right);
  }

  @Override
  public boolean isScalar() {
    return left.isScalar() && right.isScalar();
  }

  private static String enclosed(ServerExpression operand) {
    String text = operand.text();
    return operand instanceof Binary || text.startsWith("-") ? "(" + text + ")" : text;
  }
}
