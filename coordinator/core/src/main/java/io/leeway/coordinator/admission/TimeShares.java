package io.leeway.coordinator.admission;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import java.util.ArrayList;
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
 * <p>The exceptions have their token's room set aside first. They are the modest queries, and the
 * oldest of each set of queries that select the same servers, up to an equal part of the room that
 * is left. Otherwise one server that made the older queries costly would stop all the newer ones,
 * whatever they select.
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

  /** Sets no room aside. */
  TimeShares(long stepsPerQuery, long stepsPerToken) {
    this(0, stepsPerQuery, stepsPerToken);
  }

  TimeShares(long modestSteps, long stepsPerQuery, long stepsPerToken) {
    this.modestSteps = modestSteps;
    this.stepsPerQuery = stepsPerQuery;
    this.stepsPerToken = stepsPerToken;
  }

  boolean serves(String id) {
    return suspended.isEmpty() || !suspended.contains(id);
  }

  long servedOf(String owner) {
    return servedByOwner.getOrDefault(owner, 0L);
  }

  /** Returns the use of all the steps, and of a token's. */
  List<BudgetUse> budgets(String name) {
    return List.of(
        new BudgetUse(name, "", servedInAll, SHARES * stepsPerToken),
        BudgetUse.ofLargest(
            "token_" + name, servedByOwner.keySet(), this::servedOf, stepsPerToken));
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
    List<Use> oldestFirst = uses.values().stream().sorted(OLDEST_FIRST).toList();
    Set<String> sheltered = shelteredAmong(oldestFirst);
    Map<String, Long> setAside =
        oldestFirst.stream()
            .filter(use -> sheltered.contains(use.standing().id()))
            .collect(
                Collectors.toMap(
                    use -> use.standing().owner(), Use::steps, Long::sum, HashMap::new));
    for (Use use : oldestFirst) {
      String owner = use.standing().owner();
      boolean isSheltered = sheltered.contains(use.standing().id());
      long forNewerSheltered = setAside.merge(owner, isSheltered ? -use.steps() : 0, Long::sum);
      boolean fits =
          isSheltered
              ? hasRoomFor(owner, use.steps())
              : !fullOwners.contains(owner) && hasRoomFor(owner, use.steps() + forNewerSheltered);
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

  /** Returns the ids of the queries for which room is set aside. */
  private Set<String> shelteredAmong(List<Use> oldestFirst) {
    Set<String> sheltered = new HashSet<>();
    Map<String, Long> modestByOwner = new HashMap<>();
    Map<String, Map<Set<Selector>, List<Use>>> largeByOwner = new HashMap<>();
    for (Use use : modestSteps == 0 ? List.<Use>of() : oldestFirst) {
      String owner = use.standing().owner();
      if (use.steps() <= modestSteps) {
        sheltered.add(use.standing().id());
        modestByOwner.merge(owner, use.steps(), Long::sum);
      } else if (use.steps() <= stepsPerQuery) {
        largeByOwner
            .computeIfAbsent(owner, first -> new HashMap<>())
            .computeIfAbsent(selectorsOf(use), first -> new ArrayList<>())
            .add(use);
      }
    }
    largeByOwner.values().removeIf(sets -> sets.size() == 1);
    largeByOwner.forEach(
        (owner, sets) -> {
          long part = (stepsPerToken - modestByOwner.getOrDefault(owner, 0L)) / sets.size();
          sets.values().forEach(set -> sheltered.addAll(oldestWithin(part, set)));
        });
    return sheltered;
  }

  private static Set<Selector> selectorsOf(Use use) {
    return use.standing().query().expression().terms().stream()
        .map(Term::selector)
        .collect(Collectors.toSet());
  }

  private static List<String> oldestWithin(long steps, List<Use> oldestFirst) {
    List<String> ids = new ArrayList<>();
    long taken = 0;
    for (Use use : oldestFirst) {
      taken += use.steps();
      if (taken <= steps) {
        ids.add(use.standing().id());
      }
    }
    return ids;
  }

  private boolean fitsAsItIs(Use served) {
    return served.steps() <= stepsPerQuery && hasRoomFor(served.standing().owner(), 0);
  }

  private void addToServed(String owner, long steps) {
    servedInAll += steps;
    servedByOwner.merge(owner, steps, Long::sum);
  }
}
