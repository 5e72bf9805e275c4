package io.leeway.coordinator.admission;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The costs of some queries, in all and for each owner. */
final class Ledger {
  private final Account total = new Account();
  private final Map<String, Account> byOwner = new HashMap<>();

  Account total() {
    return total;
  }

  Set<String> owners() {
    return byOwner.keySet();
  }

  Account of(String owner) {
    return Objects.requireNonNullElseGet(byOwner.get(owner), Account::new);
  }

  void add(String owner, Cost cost) {
    total.add(cost);
    byOwner.computeIfAbsent(owner, absent -> new Account()).add(cost);
  }

  void remove(String owner, Cost cost) {
    total.remove(cost);
    Account account = of(owner);
    account.remove(cost);
    if (account.isEmpty()) {
      byOwner.remove(owner);
    }
  }
}
