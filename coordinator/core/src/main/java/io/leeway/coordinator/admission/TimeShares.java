package io.leeway.coordinator.admission;

import io.leeway.catalog.state.StandingQuery;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Shares a number of steps among queries. Each token's queries are served from the oldest, until
 * one does not fit: that one and all that are newer are suspended. So a query that is running never
 * gives way to a newer one, and the steps of the newer ones need not be known.
 *
 * <p>The exception is a modest query, for which its token's room is set aside first. Otherwise one
 * server that made the older queries costly would stop all the newer ones, whatever they select.
 */
final class TimeShares {
  /** As with memory, a token may use half of what there is, and administrators all of it. */
  private static final int SHARES = 2;

  private record Use(StandingQuery standing, long steps) {}

  private static final Comparator<Use> OLDEST_FIRST =
      Comparator.comparingLong((Use use) -> use.standing().sinceUs())
          .thenComparing(use -> use.standing().id());

  private final long modestSteps;
  private final long stepsPerQuery;
  private final long stepsPerToken;

  /** A query that takes no steps is left out, and so is always served. */
  private final Map<String, Use> uses = new HashMap<>();

  private final Map<String, Long> servedByOwner = new HashMap<>();
  private final Set<String> suspended = new HashSet<>();
  private long servedInAll;

  /** Takes no query for modest. */
  TimeShares(long stepsPerQuery, long stepsPerToken) {
    this(0, stepsPerQuery, stepsPerToken);
  }

  TimeShares(long modestSteps, long stepsPerQuery, long stepsPerToken) {
    this.modestSteps = modestSteps;
    this.stepsPerQuery = stepsPerQuery;
    this.stepsPerToken = stepsPerToken;
  }

  boolean serves(String id) {
    return !suspended.contains(id);
  }

  long servedOf(String owner) {
    return servedByOwner.getOrDefault(owner, 0L);
  }

  boolean hasRoomFor(String owner, long steps) {
    return servedInAll + steps <= SHARES * stepsPerToken
        && (owner.isEmpty() || servedOf(owner) + steps <= stepsPerToken);
  }

  /** Sets a query's steps, and serves it only if it fits beside those that are served. */
  void put(StandingQuery standing, long steps) {
    remove(standing.id());
    if (steps > 0 && (steps > stepsPerQuery || !hasRoomFor(standing.owner(), steps))) {
      suspended.add(standing.id());
    }
    update(standing, steps);
  }

  /** Sets a query's steps, and leaves it served or suspended until the next review. */
  void update(StandingQuery standing, long steps) {
    String id = standing.id();
    Use use = new Use(standing, Math.min(steps, stepsPerQuery + 1));
    Use old = steps > 0 ? uses.put(id, use) : uses.remove(id);
    if (serves(id) && old != null) {
      addToServed(old.standing().owner(), -old.steps());
    }
    if (serves(id) && steps > 0) {
      addToServed(standing.owner(), use.steps());
    }
  }

  void remove(String id) {
    Use old = uses.remove(id);
    if (!suspended.remove(id) && old != null) {
      addToServed(old.standing().owner(), -old.steps());
    }
  }

  /** Decides afresh, and returns the ids of the queries that it suspends or resumes. */
  Set<String> review() {
    if (suspended.isEmpty() && uses.values().stream().allMatch(this::fitsAsItIs)) {
      return Set.of();
    }
    Set<String> before = new HashSet<>(suspended);
    suspended.clear();
    servedByOwner.clear();
    servedInAll = 0;
    Set<String> fullOwners = new HashSet<>();
    Map<String, Long> setAside =
        uses.values().stream()
            .filter(use -> use.steps() <= modestSteps)
            .collect(
                Collectors.toMap(
                    use -> use.standing().owner(), Use::steps, Long::sum, HashMap::new));
    for (Use use : uses.values().stream().sorted(OLDEST_FIRST).toList()) {
      String owner = use.standing().owner();
      boolean isModest = use.steps() <= modestSteps;
      long forNewerModest = setAside.merge(owner, isModest ? -use.steps() : 0, Long::sum);
      boolean fits =
          isModest
              ? hasRoomFor(owner, use.steps())
              : !fullOwners.contains(owner) && hasRoomFor(owner, use.steps() + forNewerModest);
      if (use.steps() > stepsPerQuery) {
        suspended.add(use.standing().id());
      } else if (!fits) {
        fullOwners.add(owner);
        suspended.add(use.standing().id());
      } else {
        addToServed(owner, use.steps());
      }
    }
    return inOnlyOne(before, suspended);
  }

  /** Not to be changed. */
  Set<String> suspended() {
    return suspended;
  }

  List<StandingQuery> suspendedOldestFirst() {
    return suspended.stream()
        .map(uses::get)
        .filter(Objects::nonNull)
        .sorted(OLDEST_FIRST)
        .map(Use::standing)
        .toList();
  }

  static Set<String> inOnlyOne(Set<String> before, Set<String> after) {
    return Stream.concat(before.stream(), after.stream())
        .filter(id -> before.contains(id) != after.contains(id))
        .collect(Collectors.toSet());
  }

  private boolean fitsAsItIs(Use served) {
    return served.steps() <= stepsPerQuery && hasRoomFor(served.standing().owner(), 0);
  }

  private void addToServed(String owner, long steps) {
    servedInAll += steps;
    servedByOwner.merge(owner, steps, Long::sum);
  }
}
