package io.leeway.coordinator.load;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The order in which queries are served when not all can be. It follows from what all coordinators
 * know, so at one level they shed the same queries.
 *
 * <p>Queries are served by {@link Rank}. Within a rank each token gets an equal weight, so the one
 * that uses most loses queries first. A token's lightest queries are served first, and those that
 * share a term go together, since shedding one of them would save little.
 */
final class ShedOrder {
  /** So many queries are always served. If they are late, the cause is not the queries. */
  static final int UNSHEDDABLE = 32;

  /**
   * One query.
   *
   * @param number its number at this coordinator, which has no part in the order
   * @param weight its predicted cost
   * @param termKey the key of its first term
   */
  record Entry(int number, String id, String owner, Rank rank, long weight, long termKey) {}

  /** An entry, and the weight of its token's queries in its rank up to and including it. */
  private record Placed(Entry entry, long ownersWeight) {}

  private record Account(Rank rank, String owner) {}

  /** Weights count by their powers of two, so that a change of the roster seldom reorders them. */
  private static final Comparator<Entry> WITHIN_A_TOKEN =
      Comparator.comparingLong((Entry entry) -> Long.highestOneBit(entry.weight()))
          .thenComparingLong(Entry::termKey)
          .thenComparing(Entry::id);

  private static final Comparator<Placed> AMONG_TOKENS =
      Comparator.comparing((Placed placed) -> placed.entry().rank())
          .thenComparingLong(Placed::ownersWeight)
          .thenComparing(placed -> placed.entry().owner());

  private final List<Entry> entries;

  /** By place in the order, the weight of all the entries before it. */
  private final long[] weightBefore;

  /** By token, the place of its last entry, and of its last critical one. */
  private final Map<String, Integer> lastPlaces = new HashMap<>();

  private final Map<String, Integer> lastCriticalPlaces = new HashMap<>();

  private int critical;

  ShedOrder(Collection<Entry> unordered) {
    Map<Account, Long> weights = new HashMap<>();
    List<Placed> placed = new ArrayList<>();
    for (Entry entry : unordered.stream().sorted(WITHIN_A_TOKEN).toList()) {
      Account account = new Account(entry.rank(), entry.owner());
      placed.add(new Placed(entry, weights.merge(account, entry.weight(), Long::sum)));
    }
    this.entries = placed.stream().sorted(AMONG_TOKENS).map(Placed::entry).toList();
    this.weightBefore = new long[entries.size() + 1];
    for (int place = 0; place < entries.size(); place++) {
      Entry entry = entries.get(place);
      weightBefore[place + 1] = weightBefore[place] + entry.weight();
      lastPlaces.put(entry.owner(), place);
      if (entry.rank() == Rank.CRITICAL) {
        lastCriticalPlaces.put(entry.owner(), place);
        critical++;
      }
    }
  }

  long weight() {
    return weightBefore[entries.size()];
  }

  long criticalWeight() {
    return weightBefore[critical];
  }

  long unsheddableWeight() {
    return weightBefore[Math.min(UNSHEDDABLE, entries.size())];
  }

  /** Returns the queries that do not fit within a level. */
  List<Entry> shedAt(long level) {
    return entries.subList(servedAt(level), entries.size());
  }

  /** Returns the tokens that lose a query at a level, or those that lose a critical one. */
  Set<String> ownersShedAt(long level, boolean ofCritical) {
    int served = servedAt(level);
    return (ofCritical ? lastCriticalPlaces : lastPlaces)
        .entrySet().stream()
            .filter(last -> last.getValue() >= served)
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
  }

  private int servedAt(long level) {
    int served = Math.min(UNSHEDDABLE, entries.size());
    while (served < entries.size() && weightBefore[served + 1] <= level) {
      served++;
    }
    return served;
  }
}
