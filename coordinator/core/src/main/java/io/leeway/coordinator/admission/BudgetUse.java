package io.leeway.coordinator.admission;

import io.leeway.catalog.state.StandingQuery;
import java.util.Comparator;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * How much of one limit on queries is used.
 *
 * @param name as the status and the metrics give it
 * @param token for a limit of each token, the one that uses most; otherwise empty
 * @param server for a limit of each agent, the one that uses most; otherwise empty
 */
public record BudgetUse(String name, String token, String server, long used, long limit) {
  BudgetUse(String name, String token, long used, long limit) {
    this(name, token, "", used, limit);
  }

  /** Returns the use of a limit of each token by the one that uses most. Admins have no limit. */
  static BudgetUse ofLargest(
      String name, Set<String> owners, ToLongFunction<String> used, long limit) {
    return owners.stream()
        .filter(owner -> !owner.isEmpty() && !owner.equals(StandingQuery.QUESTION_OWNER))
        .sorted()
        .map(owner -> new BudgetUse(name, owner, used.applyAsLong(owner), limit))
        .max(Comparator.comparingLong(BudgetUse::used))
        .orElse(new BudgetUse(name, "", 0, limit));
  }
}
