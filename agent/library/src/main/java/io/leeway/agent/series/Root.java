package io.leeway.agent.series;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.Key;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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
  private Labels[] bound = Node.NO_SERIES;
  private Key[] keys = NO_KEYS;
  private boolean keysRepeat;
  private boolean logged;

  Root(ServerExpression expression, Graph graph, Labels server, ResultLog log) {
    this.expression = expression;
    this.nodes = graph.nodesOf(expression);
    this.server = server;
    this.log = log;
  }

  List<Node> nodes() {
    return nodes;
  }

  boolean isSuspended() {
    return nodes.isEmpty();
  }

  void suspend(Unknown reason, long untilUs) {
    nodes = List.of();
    bound = Node.NO_SERIES;
    keys = NO_KEYS;
    logged = false;
    suspendedUntilUs = untilUs;
    log.addUnknown(reason);
  }

  void resumeIfDue(Graph graph, long nowUs) {
    if (isSuspended() && nowUs >= suspendedUntilUs) {
      nodes = graph.nodesOf(expression);
    }
  }

  /** Logs the expression's result, if that is new. */
  void logResult() {
    if (isSuspended()) {
      return;
    }
    Node top = nodes.get(nodes.size() - 1);
    if (logged && !top.changed) {
      return;
    }
    logged = true;
    Unknown problem = top.problem != null ? top.problem : checkKeys(top);
    if (problem == null) {
      log.add(keys, top.values, top.freshUntilUs);
    } else {
      log.addUnknown(problem);
    }
  }

  private @Nullable Unknown checkKeys(Node top) {
    if (bound != top.series) {
      bound = top.series;
      keys = Arrays.stream(bound).map(this::keyOf).toArray(Key[]::new);
      keysRepeat = new HashSet<>(Arrays.asList(keys)).size() < keys.length;
    }
    if (!keysRepeat && keys.length <= ExpressionReading.MAX_KEYS) {
      return null;
    }
    Set<Key> present = new HashSet<>();
    for (int i = 0; i < keys.length; i++) {
      if (top.values.isPresent(i) && !present.add(keys[i])) {
        return Unknown.AMBIGUOUS;
      }
    }
    return present.size() > ExpressionReading.MAX_KEYS ? Unknown.TOO_MANY_KEYS : null;
  }

  private Key keyOf(Labels labels) {
    List<String> values =
        expression instanceof Aggregation top && top.by().mode() == LabelChoice.Mode.ONLY
            ? top.by().labels().stream().map(labels::get).toList()
            : labels.keeping(name -> !labels.get(name).equals(server.get(name))).namesAndValues();
    return values.isEmpty() ? Key.NONE : new Key(values);
  }
}
