package io.leeway.agent.series;

import java.util.List;
import java.util.function.DoubleUnaryOperator;

/** A function of each series of one operand. The others are scalars, which the function reads. */
final class MapNode extends Node {
  private final Node mapped;
  private final DoubleUnaryOperator function;

  MapNode(Node mapped, DoubleUnaryOperator function, List<Node> operands) {
    super(operands);
    this.mapped = mapped;
    this.function = function;
  }

  @Override
  void bind() {
    setSeries(mapped.series);
  }

  @Override
  void compute() {
    for (int i = 0; i < values.length; i++) {
      double value = mapped.values[i];
      values[i] = Values.isPresent(value) ? function.applyAsDouble(value) : Values.ABSENT;
    }
  }
}
