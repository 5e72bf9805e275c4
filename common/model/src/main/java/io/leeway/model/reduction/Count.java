package io.leeway.model.reduction;

import io.leeway.model.formula.Truth;
import io.leeway.model.keyed.Combination;
import io.leeway.model.metric.Threshold;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.number.Range;

/** Counts the members whose values pass a threshold, by adding up a 1 or a 0 for each. */
public record Count(Threshold threshold) implements Reduction {
  @Override
  public Combination combination() {
    return Combination.SUM;
  }

  @Override
  public ServerExpression contributionOf(ServerExpression expression) {
    return Binary.of(test(), expression, new Constant(threshold.level()));
  }

  @Override
  public Range contributionOf(Range value) {
    return Truth.of(value, test(), Range.exactly(threshold.level())).asNumber();
  }

  @Override
  public String spell(String series) {
    return "count(" + series + " " + threshold + ")";
  }

  private Operator test() {
    return Operator.of(threshold.operator().symbol() + " bool");
  }
}
