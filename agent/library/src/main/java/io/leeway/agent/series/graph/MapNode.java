package io.leeway.agent.series.graph;

import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A function of each series of one operand. The others are scalars, which the function reads. */
final class MapNode extends Node {
  /** Gives a series' new value, or null to leave the series out. */
  interface Mapping {
    @Nullable Range apply(Range value);
  }

  private final Node mapped;
  private final Mapping mapping;

  MapNode(Node mapped, Mapping mapping, List<Node> operands) {
    super(operands);
    this.mapped = mapped;
    this.mapping = mapping;
  }

  @Override
  void bind() {
    setSeries(mapped.series);
  }

  @Override
  void compute() {
    for (int i = 0; i < series.length; i++) {
      values.set(i, mapped.values.isPresent(i) ? mapping.apply(mapped.values.get(i)) : null);
    }
  }

  /** The function reads its parameters from their nodes, so no feed may change those. */
  @Override
  int[] trace(Trace trace) {
    Trace.require(operands().stream().skip(1).allMatch(it -> it.freshUntilUs == Long.MAX_VALUE));
    return IntStream.of(trace.of(mapped))
        .map(symbol -> symbol == Trace.ABSENT ? symbol : trace.map(mapping, symbol))
        .toArray();
  }
}
