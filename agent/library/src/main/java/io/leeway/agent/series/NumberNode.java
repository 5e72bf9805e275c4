package io.leeway.agent.series;

import java.util.List;
import java.util.function.DoubleSupplier;

/** One value without labels, which may be absent. */
class NumberNode extends Node {
  private final DoubleSupplier value;

  NumberNode(DoubleSupplier value, List<Node> operands) {
    super(operands);
    this.value = value;
    setSeries(ONE_SERIES);
  }

  @Override
  final void bind() {}

  @Override
  final void compute() {
    values[0] = value.getAsDouble();
  }
}
