package io.leeway.agent.series;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.Key;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/**
 * The top of one expression, which gives each series its key and logs the result. The key of an
 * aggregation with {@code by} is the values of those labels. That of anything else is its labels'
 * names and values in turn, less the server's own labels, which the coordinators know.
 */
final class Root {
  private static final Key[] NO_KEYS = {};

  private final ServerExpression expression;
  private final Labels server;
  private final ResultLog log;

  /** The expression's nodes, with its own last. There are none while it is suspended. */
  private List<Node> nodes;

  private long suspendedUntilUs;

  /** Whether an evaluation that no report waits for may resume it before then. */
  private boolean awaitsInput;

  /** The series that were present in the last result, and their keys. */
  private Labels[] present = Node.NO_SERIES;

  private Key[] keys = NO_KEYS;
  private boolean logged;
  private boolean hasHadAValue;

  Root(ServerExpression expression, List<Node> nodes, Labels server, ResultLog log) {
    this.expression = expression;
    this.nodes = nodes;
    this.server = server;
    this.log = log;
  }

  List<Node> nodes() {
    return nodes;
  }

  boolean isSuspended() {
    return nodes.isEmpty();
  }

  /** Whether it has had a value since it was made or last suspended. */
  boolean hasHadAValue() {
    return hasHadAValue;
  }

  void suspend(Unknown reason, long untilUs, boolean orUntilInput) {
    nodes = List.of();
    present = Node.NO_SERIES;
    keys = NO_KEYS;
    logged = false;
    hasHadAValue = false;
    suspendedUntilUs = untilUs;
    awaitsInput = orUntilInput;
    log.addUnknown(reason);
  }

  void resumeIfDue(Graph graph, long nowUs, boolean isOfGauges) {
    if (isSuspended() && (nowUs >= suspendedUntilUs || (awaitsInput && !isOfGauges))) {
      nodes = graph.nodesOf(expression);
    }
  }

  /** Logs the expression's result, if that is new. */
  void logResult(Graph graph) {
    if (isSuspended()) {
      return;
    }
    Node top = nodes.get(nodes.size() - 1);
    if (logged && !top.changed) {
      return;
    }
    logged = true;
    if (top.problem == null) {
      logValues(top, graph);
    } else {
      log.addUnknown(top.problem);
    }
  }

  /** Logs only the series that are present, so that the log holds no more than a report can. */
  private void logValues(Node top, Graph graph) {
    int count = 0;
    for (int i = 0; i < top.series.length; i++) {
      count += top.values.isPresent(i) ? 1 : 0;
    }
    if (count > ExpressionReading.MAX_KEYS) {
      log.addUnknown(Unknown.TOO_MANY_KEYS);
    } else if (!findKeys(top, count)) {
      log.addUnknown(Unknown.AMBIGUOUS);
    } else {
      Operands operands = top.readsGauge() ? new Operands(expression, top, graph.nowUs()) : null;
      log.add(keys, top.values, top.freshUntilUs, operands);
      hasHadAValue = true;
    }
  }

  /** Brings the keys up to date, and returns false if two series have the same. */
  private boolean findKeys(Node top, int count) {
    Labels[] labels = count == top.series.length ? top.series : presentSeries(top, count);
    if (!Arrays.equals(labels, present)) {
      Key[] next = keysOf(labels);
      if (new HashSet<>(Arrays.asList(next)).size() < labels.length) {
        return false;
      }
      keys = next;
    }
    present = labels;
    return true;
  }

  private static Labels[] presentSeries(Node top, int count) {
    Labels[] labels = new Labels[count];
    for (int i = 0, at = 0; at < count; i++) {
      if (top.values.isPresent(i)) {
        labels[at++] = top.series[i];
      }
    }
    return labels;
  }

  /** A series that stays keeps its key, which the log and the reports' dictionary also hold. */
  private Key[] keysOf(Labels[] labels) {
    Map<Labels, Key> known = new HashMap<>();
    for (int i = 0; i < present.length; i++) {
      known.put(present[i], keys[i]);
    }
    return Arrays.stream(labels)
        .map(it -> known.computeIfAbsent(it, this::keyOf))
        .toArray(Key[]::new);
  }

  private Key keyOf(Labels labels) {
    List<String> values =
        expression instanceof Aggregation top && top.by().mode() == LabelChoice.Mode.ONLY
            ? top.by().labels().stream().map(labels::get).toList()
            : labels.keeping(name -> !labels.get(name).equals(server.get(name))).namesAndValues();
    return values.isEmpty() ? Key.NONE : new Key(values);
  }
}
