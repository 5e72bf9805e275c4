package io.leeway.protocol.expression;

import static io.leeway.protocol.expression.Texts.require;

import java.util.List;
import java.util.Locale;

/** Combines the series of one server that agree in the chosen labels. */
public record Aggregation(Function function, LabelChoice by, ServerExpression operand)
    implements ServerExpression {

  /** The order is part of the wire format. */
  public enum Function {
    SUM,
    MIN,
    MAX,
    COUNT,
    AVG,
    GROUP,
    STDDEV,
    STDVAR;

    public String text() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Aggregation {
    require(!operand.isScalar(), function.text() + " needs series, not a number");
  }

  public static Aggregation of(Function function, ServerExpression operand, String... by) {
    return new Aggregation(function, LabelChoice.only(List.of(by)), operand);
  }

  @Override
  public String text() {
    String grouping = by.equals(LabelChoice.NONE) ? "" : " " + by.text("by", "without") + " ";
    return function.text() + grouping + "(" + operand.text() + ")";
  }

  @Override
  public List<ServerExpression> operands() {
    return List.of(operand);
  }
}
