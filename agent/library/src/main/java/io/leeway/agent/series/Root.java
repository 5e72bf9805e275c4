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
 * aggregation with {@code by} is the values of those labels. That of anything else is all its
 * labels' names and values, in turn.
 */
final class Root {
  private static final Key[] NO_KEYS = {};

  private final ServerExpression expression;
  private final Node node;
  private final Labels server;
  private final ResultLog log;
  private Labels[] bound = Node.NO_SERIES;
  private Key[] keys = NO_KEYS;
  private boolean keysRepeat;
  private boolean logged;

  Root(ServerExpression expression, Node node, Labels server, ResultLog log) {
    this.expression = expression;
    this.node = node;
    this.server = server;
    this.log = log;
  }

  void update() {
    if (logged && !node.changed) {
      return;
    }
    logged = true;
    Unknown problem = node.problem != null ? node.problem : checkKeys();
    if (problem == null) {
      log.add(keys, node.values, node.freshUntilUs);
    } else {
      log.addUnknown(problem);
    }
  }

  private @Nullable Unknown checkKeys() {
    if (bound != node.series) {
      bound = node.series;
      keys = Arrays.stream(bound).map(this::keyOf).toArray(Key[]::new);
      keysRepeat = new HashSet<>(Arrays.asList(keys)).size() < keys.length;
    }
    if (!keysRepeat && keys.length <= ExpressionReading.MAX_KEYS) {
      return null;
    }
    Set<Key> present = new HashSet<>();
    for (int i = 0; i < keys.length; i++) {
      if (Values.isPresent(node.values[i]) && !present.add(keys[i])) {
        return Unknown.AMBIGUOUS;
      }
    }
    return present.size() > ExpressionReading.MAX_KEYS ? Unknown.TOO_MANY_KEYS : null;
  }

  private Key keyOf(Labels labels) {
    List<String> values = List.of(labels.namesAndValues());
    if (expression instanceof Aggregation top && top.by().mode() == LabelChoice.Mode.ONLY) {
      values = top.by().labels().stream().map(name -> labels.get(name, server)).toList();
    }
    return values.isEmpty() ? Key.NONE : new Key(values);
  }
}
