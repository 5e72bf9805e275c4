package io.leeway.server.http.request;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A limit on something that connections hold. When it is passed, the client that holds most gives
 * way, so no client can take what another needs. All strangers count as one client, and they give
 * way first unless they hold little.
 *
 * @param <C> a connection
 */
final class SharedLimit<C> {
  /** Strangers are sure of one part in so many. Every client begins as one. */
  private static final int STRANGERS_PART = 8;

  /** Which of a client's connections gives way. */
  enum Order {
    OLDEST_FIRST,
    LARGEST_FIRST
  }

  private record Holding<C>(C connection, String client, long amount, long serial) {}

  private final class Account {
    final NavigableSet<Holding<C>> holdings = new TreeSet<>(order);
    long amount;
  }

  private final long limit;
  private final Comparator<Holding<C>> order;
  private final Map<C, Holding<C>> holdings = new HashMap<>();
  private final Map<String, Account> accounts = new HashMap<>();
  private long total;
  private long serials;

  SharedLimit(long limit, Order order) {
    this.limit = limit;
    this.order =
        Comparator.<Holding<C>>comparingLong(one -> order == Order.LARGEST_FIRST ? -one.amount : 0)
            .thenComparingLong(Holding::serial);
  }

  /** A connection's age counts from when it last held nothing. */
  void set(C connection, String client, long amount) {
    Holding<C> before = holdings.get(connection);
    if (before != null) {
      if (before.amount == amount && before.client.equals(client)) {
        return;
      }
      holdings.remove(connection);
      book(before, -before.amount).holdings.remove(before);
      accounts.computeIfPresent(before.client, (same, left) -> left.amount == 0 ? null : left);
    }
    if (amount > 0) {
      Holding<C> holding =
          new Holding<>(connection, client, amount, before == null ? serials++ : before.serial);
      holdings.put(connection, holding);
      book(holding, amount).holdings.add(holding);
    }
  }

  /** Returns the connection that must give way, or null if the limit is kept. */
  @Nullable C excess() {
    if (total <= limit) {
      return null;
    }
    Account strangers = accounts.get(Authorizer.ANONYMOUS);
    Account loser =
        strangers != null && strangers.amount > limit / STRANGERS_PART
            ? strangers
            : Collections.max(accounts.values(), Comparator.comparingLong(each -> each.amount));
    return loser.holdings.first().connection;
  }

  private Account book(Holding<C> holding, long change) {
    Account account = accounts.computeIfAbsent(holding.client, first -> new Account());
    account.amount += change;
    total += change;
    return account;
  }
}
