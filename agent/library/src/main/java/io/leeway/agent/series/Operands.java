package io.leeway.agent.series;

import io.leeway.agent.series.Scrape.Family;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.time.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one result was computed from, if its expression reads the present value of a gauge: each
 * such selector, and each largest part that has none. A gauge can be set at any time after it was
 * sampled, so a report computes the result again with the value that the gauge had at its instant.
 */
final class Operands {
  /** What the thread that reads results needs to compute one again. */
  record Reading(GaugeValues gauges, Clock clock, Labels server, WorkBudget budget) {}

  /** A copy of a node's value, in which one series may be that of a gauge. */
  private record Part(Labels[] series, Values values, SelectorNode.@Nullable Gauge gauge) {}

  private final ServerExpression expression;
  private final Map<ServerExpression, Part> parts = new HashMap<>();

  /** Copies them from the graph, which must have just evaluated the expression. */
  Operands(ServerExpression expression, Graph graph) {
    this.expression = expression;
    add(expression, graph);
  }

  /** Returns the result for an instant, or null if the gauges then had their sampled values. */
  @Nullable ExpressionReading evaluate(Reading reading, long fromUs, long untilUs) {
    Map<ServerExpression, Node> given = new HashMap<>();
    boolean hasChanged = false;
    for (Map.Entry<ServerExpression, Part> entry : parts.entrySet()) {
      Part part = entry.getValue();
      Values values = part.values();
      SelectorNode.Gauge gauge = part.gauge();
      if (gauge != null) {
        Family held = reading.gauges().between(gauge.name(), fromUs, untilUs);
        if (held.problem() != null) {
          return ExpressionReading.unknown(held.problem());
        }
        values = copyOf(values);
        held.copyValue(0, values, gauge.index());
        hasChanged |=
            !Objects.equals(values.find(gauge.index()), part.values().find(gauge.index()));
      }
      given.put(entry.getKey(), new GivenNode(part.series(), values));
    }
    return hasChanged ? evaluate(given, reading) : null;
  }

  private ExpressionReading evaluate(Map<ServerExpression, Node> given, Reading reading) {
    WorkBudget budget = reading.budget();
    ResultLog log = new ResultLog(reading.clock());
    Graph graph = new Graph(reading.clock(), reading.server(), budget, given);
    Root root = new Root(expression, graph, reading.server(), log);
    budget.beginTurn(false, reading.clock().monotonicUs());
    try {
      for (Node node : root.nodes()) {
        budget.spend(node.pendingWork());
        node.update();
      }
    } catch (WorkBudget.Overrun e) {
      return ExpressionReading.unknown(Unknown.TOO_MUCH_WORK);
    }
    root.logResult(graph);
    return log.between(Long.MAX_VALUE, Long.MAX_VALUE, null);
  }

  private void add(ServerExpression part, Graph graph) {
    Node node = graph.get(part);
    if (node instanceof SelectorNode || !node.readsGauge()) {
      SelectorNode.Gauge gauge = node instanceof SelectorNode leaf ? leaf.gauge() : null;
      parts.put(part, new Part(node.series, node.sharedCopy(graph.nowUs()), gauge));
    } else {
      part.operands().forEach(operand -> add(operand, graph));
    }
  }

  private static Values copyOf(Values values) {
    Values copy = new Values(values.size());
    copy.copy(0, values, 0, values.size());
    return copy;
  }

  /** A part whose value is known already. */
  private static final class GivenNode extends Node {
    GivenNode(Labels[] series, Values values) {
      super(List.of());
      this.series = series;
      this.values = values;
    }

    @Override
    void bind() {}

    @Override
    void compute() {}
  }
}
