package io.leeway.agent.series.graph;

import io.leeway.protocol.number.Range;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One value without labels, which may be absent. */
class NumberNode extends Node {
  /** Gives the value, or null if it is absent. */
  interface Calculation {
    @Nullable Range value();
  }

  private final Calculation calculation;

  NumberNode(Calculation calculation, List<Node> operands) {
    super(operands);
    this.calculation = calculation;
    setSeries(ONE_SERIES);
  }

  @Override
  final void bind() {}

  @Override
  final void compute() {
    values.set(0, calculation.value());
  }

  /** The value depends only on which series are present, so the operands need only be watched. */
  @Override
  int[] trace(Trace trace) {
    operands().forEach(trace::of);
    return trace.constants(values);
  }
}
