package io.leeway.model.formula;

import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.number.Range;
import org.jspecify.annotations.Nullable;

/**
 * The expressions that no agent evaluates: a gauge, and a gauge that is compared with a constant.
 */
public final class GaugeExpressions {
  private GaugeExpressions() {}

  /** Returns the name of the gauge, or null if the expression is of another kind. */
  public static @Nullable String gaugeIn(@Nullable ServerExpression expression) {
    boolean isTest =
        expression instanceof Binary test
            && test.operator().kind() == Operator.Kind.BOOL
            && test.right() instanceof Constant;
    ServerExpression operand =
        expression instanceof Binary test && isTest ? test.left() : expression;
    return operand instanceof SeriesSelector selector ? selector.metrics().get(0).intern() : null;
  }

  /**
   * Returns what a gauge's value adds to the count of the sources that pass a comparison with a
   * constant, or null if the expression is the gauge itself.
   */
  public static @Nullable Range test(@Nullable ServerExpression expression, double lo, double hi) {
    return expression instanceof Binary test && test.right() instanceof Constant level
        ? Truth.of(new Range(lo, hi), test.operator(), Range.exactly(level.value())).asNumber()
        : null;
  }
}
