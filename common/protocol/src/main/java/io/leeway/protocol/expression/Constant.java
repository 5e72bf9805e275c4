package io.leeway.protocol.expression;

import java.util.List;

/** A number. */
public record Constant(double value) implements ServerExpression {
  @Override
  public String text() {
    return Texts.number(value);
  }

  @Override
  public List<ServerExpression> operands() {
    return List.of();
  }

  @Override
  public boolean isScalar() {
    return true;
  }
}
