package io.leeway.agent.series.graph;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an expression again, as though its {@link ForgottenSeries} still had their last values.
 * It reads only the leaves, which must be known and up to date.
 *
 * @param sinceUs when the trouble began. The series that were forgotten before then are left out
 * @param isOfGroup tests whether the expression's results keep a label
 */
record WithForgotten(Graph graph, long sinceUs, Predicate<String> isOfGroup) {
  static boolean hasForgotten(Node node) {
    return node instanceof SelectorNode leaf
        && leaf.forgotten() != null
        && !leaf.forgotten().isEmpty();
  }

  boolean affectsAnyOf(Node[] nodes) {
    for (Node node : nodes) {
      if (node instanceof SelectorNode leaf
          && leaf.forgotten() != null
          && leaf.forgotten().hasAnySince(sinceUs, isOfGroup, graph.nowUs())) {
        return true;
      }
    }
    return false;
  }

  Node evaluate(ServerExpression expression, Node top) {
    return GivenNode.computeAgain(expression, top, this::withForgotten, graph);
  }

  /**
   * Returns what the forgotten series add to an aggregate, as another server's values would. That
   * is null if the expression cannot be evaluated with them.
   */
  @Nullable Node addedTo(Aggregation aggregate, Node top) {
    Node with = evaluate(aggregate.operand(), top.operand(0));
    Node without =
        new WithForgotten(graph, Long.MAX_VALUE, isOfGroup)
            .evaluate(aggregate.operand(), top.operand(0));
    if (with.problem != null || without.problem != null) {
      return null;
    }
    Map<Labels, Range> present = new HashMap<>();
    for (int i : without.values.presentIndexes()) {
      present.put(without.series[i], without.values.get(i));
    }
    Values added = new Values(with.series.length);
    for (int i : with.values.presentIndexes()) {
      added.set(i, addition(aggregate, with.values.get(i), present.get(with.series[i])));
    }
    Map<ServerExpression, Node> given = new IdentityHashMap<>();
    given.put(aggregate.operand(), new GivenNode(with.series, added));
    Node result = GivenNode.computeAbove(aggregate, given, graph, new ArrayList<>());
    return result.problem == null ? result : null;
  }

  private static @Nullable Range addition(
      Aggregation aggregate, Range with, @Nullable Range without) {
    if (without == null) {
      return with;
    } else if (with.equals(without)) {
      return null;
    }
    return switch (aggregate.function()) {
      case SUM -> Arithmetic.minus(with, without);
      case MIN, MAX -> with;
      default -> null;
    };
  }

  private Node withForgotten(Node node) {
    return node instanceof SelectorNode leaf && leaf.forgotten() != null
        ? leaf.forgotten().addedTo(leaf, sinceUs, isOfGroup, graph.nowUs())
        : node;
  }
}
