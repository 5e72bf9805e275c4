package io.leeway.relay.expression;

import static io.leeway.protocol.datagram.ExpressionOrder.TOKEN_OF_QUESTIONS;

import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The expressions that an agent may still charge to their former tokens. No report shows that, so
 * each change is ordered several times.
 */
final class TokenChanges {
  private static final int TIMES_ORDERED = 4;

  /** A layout's tokens by the expressions' ids. A zone's agents share its comparisons. */
  static final class Charges {
    private final Map<Long, Integer> tokens;
    private final IdentityHashMap<Map<Long, Integer>, List<Long>> changes = new IdentityHashMap<>();

    Charges(Map<Long, Integer> tokens) {
      this.tokens = tokens;
      changes.put(tokens, List.of());
    }

    private List<Long> changedSince(Map<Long, Integer> earlier) {
      return changes.computeIfAbsent(
          earlier,
          first ->
              first.entrySet().stream().filter(this::hasChanged).map(Map.Entry::getKey).toList());
    }

    /** Reports name what their agents take for questions, so that needs no tracking. */
    private boolean hasChanged(Map.Entry<Long, Integer> earlier) {
      int former = earlier.getValue();
      int present = tokens.getOrDefault(earlier.getKey(), former);
      return present != former && present != TOKEN_OF_QUESTIONS && former != TOKEN_OF_QUESTIONS;
    }
  }

  private final Set<Long> pending = new LinkedHashSet<>(0);
  private Map<Long, Integer> known = Map.of();
  private int ordersLeft;

  /** Returns the expressions to order again in reply to a report. */
  List<Long> takeDue(Charges present) {
    List<Long> changed = present.changedSince(known);
    known = present.tokens;
    if (!changed.isEmpty()) {
      pending.addAll(changed);
      pending.retainAll(known.keySet());
      ordersLeft = TIMES_ORDERED;
    }
    if (ordersLeft == 0) {
      return List.of();
    }
    List<Long> due = List.copyOf(pending);
    if (--ordersLeft == 0) {
      pending.clear();
    }
    return due;
  }
}
