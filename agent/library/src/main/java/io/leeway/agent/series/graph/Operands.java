package io.leeway.agent.series.graph;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape.Family;
import io.leeway.agent.series.value.Values;
import io.leeway.agent.series.value.WorkBudget;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.time.Clock;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one result was computed from, if its expression reads the present value of a gauge: each
 * such selector, and each largest part that has none. A gauge can be set at any time after it was
 * sampled, so a report computes the result again with the value that the gauge had at its instant.
 */
public final class Operands {
  /** What the thread that reads results needs to compute one again. */
  public record Reading(GaugeValues gauges, Clock clock, Labels server, WorkBudget budget) {}

  /** A copy of a node's value, in which one series may be that of a gauge. */
  private record Part(Labels[] series, Values values, SelectorNode.@Nullable Gauge gauge) {}

  private final ServerExpression expression;

  /** By identity, since to hash a part is to walk all that is inside it. */
  private final Map<ServerExpression, Part> parts = new IdentityHashMap<>(2);

  /** Copies them from below the expression's node, which must have just been evaluated. */
  Operands(ServerExpression expression, Node top, long nowUs) {
    this.expression = expression;
    add(expression, top, nowUs);
  }

  /** Logs the result for an instant, or returns null if the gauges had their sampled values. */
  @Nullable ResultLog evaluate(Reading reading, long fromUs, long untilUs) {
    Map<ServerExpression, Node> given = new IdentityHashMap<>();
    boolean hasChanged = false;
    for (Map.Entry<ServerExpression, Part> entry : parts.entrySet()) {
      Part part = entry.getValue();
      Values values = part.values();
      SelectorNode.Gauge gauge = part.gauge();
      if (gauge != null) {
        Family held = reading.gauges().between(gauge.name(), fromUs, untilUs);
        if (held.problem() != null) {
          return logOf(held.problem(), reading);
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

  private ResultLog logOf(Unknown problem, Reading reading) {
    ResultLog log = new ResultLog(expression, reading.clock());
    log.addUnknown(problem);
    return log;
  }

  private ResultLog evaluate(Map<ServerExpression, Node> given, Reading reading) {
    WorkBudget budget = reading.budget();
    Demand again = new Demand(expression, reading.clock());
    Graph graph = new Graph(reading.clock(), reading.server(), budget);
    List<Node> nodes = new ArrayList<>();
    budget.beginTurn(false, reading.clock().monotonicUs());
    try {
      GivenNode.computeAbove(expression, given, graph, nodes);
    } catch (WorkBudget.Overrun e) {
      return logOf(Unknown.TOO_MUCH_WORK, reading);
    }
    new Root(again, nodes, reading.server(), 0).logResult(graph);
    return again.log();
  }

  private void add(ServerExpression part, Node node, long nowUs) {
    if (node instanceof SelectorNode || !node.readsGauge()) {
      SelectorNode.Gauge gauge = node instanceof SelectorNode leaf ? leaf.gauge() : null;
      parts.put(part, new Part(node.series, node.sharedCopy(nowUs), gauge));
    } else {
      List<ServerExpression> operands = part.operands();
      for (int i = 0; i < operands.size(); i++) {
        add(operands.get(i), node.operand(i), nowUs);
      }
    }
  }

  private static Values copyOf(Values values) {
    Values copy = new Values(values.size());
    copy.copy(0, values, 0, values.size());
    return copy;
  }
}
