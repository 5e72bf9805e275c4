package io.leeway.agent.series.graph;

import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A part of an expression, with what follows from its text alone. It is worked out when the
 * expression is ordered, so that no scrape waits for that. A process has one plan for equal parts,
 * so plans are compared by identity. They never change, and so are never stale.
 */
final class Plan {
  /** Only leaves that look equally far back at one metric can be one node, or share a window. */
  record Strand(String metric, long reachUs) {}

  private static final Map<ServerExpression, WeakReference<Plan>> IN_USE =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final ServerExpression expression;
  private final List<Plan> operands;
  private final List<String> metrics;
  private final List<Strand> strands;
  private final @Nullable LeafPlan leaf;

  private Plan(ServerExpression expression) {
    this.expression = expression;
    this.metrics = expression.metrics().stream().map(String::intern).toList();
    if (expression instanceof WindowCall call) {
      leaf = new LeafPlan(call, call.selector());
    } else {
      leaf = expression instanceof SeriesSelector it ? new LeafPlan(it, it) : null;
    }
    this.operands =
        leaf == null ? expression.operands().stream().map(Plan::of).toList() : List.of();
    Set<Strand> all = new LinkedHashSet<>();
    operands.forEach(operand -> all.addAll(operand.strands));
    if (leaf != null) {
      all.add(new Strand(leaf.metric, leaf.reachUs));
      if (expression instanceof WindowCall call && RebootsNode.isFor(call)) {
        all.add(new Strand(leaf.metric, 0));
      }
    }
    this.strands = List.copyOf(all);
  }

  static Plan of(ServerExpression expression) {
    Plan known = find(expression);
    if (known != null) {
      return known;
    }
    Plan made = new Plan(expression);
    synchronized (IN_USE) {
      known = find(expression);
      if (known == null) {
        // The map would otherwise keep its earlier key, which nothing holds.
        IN_USE.remove(expression);
        IN_USE.put(expression, new WeakReference<>(made));
      }
    }
    return known == null ? made : known;
  }

  private static @Nullable Plan find(ServerExpression expression) {
    WeakReference<Plan> reference = IN_USE.get(expression);
    return reference == null ? null : reference.get();
  }

  ServerExpression expression() {
    return expression;
  }

  /** Returns the parts that have nodes of their own. The selector of a window has none. */
  List<Plan> operands() {
    return operands;
  }

  List<String> metrics() {
    return metrics;
  }

  List<Strand> strands() {
    return strands;
  }

  /** Returns whether all its leaves pass a test. */
  boolean hasOnly(Predicate<LeafPlan> test) {
    for (Plan operand : operands) {
      if (!operand.hasOnly(test)) {
        return false;
      }
    }
    return leaf == null || test.test(leaf);
  }

  /** Returns null unless it is a selector, or a function of one's window. */
  @Nullable LeafPlan leaf() {
    return leaf;
  }
}
