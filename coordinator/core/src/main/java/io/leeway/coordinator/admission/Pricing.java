package io.leeway.coordinator.admission;

import static java.util.Objects.requireNonNull;

import io.leeway.model.query.Query;
import io.leeway.model.roster.Cardinalities;
import io.leeway.model.roster.Cardinalities.Selection;
import io.leeway.model.roster.Cardinalities.Size;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Works out what queries cost in the rosters that are in use, taking the largest size in any. */
final class Pricing {
  /** A selection's size, and the ids of the queries that have it. */
  private static final class Tracked {
    final Set<String> queries = new HashSet<>();
    Size size;

    Tracked(Size size) {
      this.size = size;
    }
  }

  private final Map<Selection, Tracked> tracked = new HashMap<>();
  private final RosterScanner scanner;
  private NavigableMap<Long, Cardinalities> byVersion = new TreeMap<>();

  Pricing(RosterScanner scanner) {
    this.scanner = scanner;
    byVersion.put(Roster.EMPTY.version(), new Cardinalities(Roster.EMPTY, scanner));
  }

  boolean isUsing(Collection<Roster> rosters) {
    return rosters.size() == byVersion.size()
        && rosters.stream().allMatch(roster -> byVersion.containsKey(roster.version()));
  }

  /** Returns the ids of the queries whose sizes change by it. There must be a roster at least. */
  Set<String> use(Collection<Roster> rosters) {
    NavigableMap<Long, Cardinalities> known = byVersion;
    byVersion = new TreeMap<>();
    for (Roster roster : rosters) {
      Cardinalities same = known.get(roster.version());
      byVersion.put(
          roster.version(), same != null ? same : known.lastEntry().getValue().movedTo(roster));
    }
    Set<String> resized = new HashSet<>();
    tracked.forEach(
        (selection, entry) -> {
          Size size = largestSize(selection);
          if (!size.equals(entry.size)) {
            entry.size = size;
            resized.addAll(entry.queries);
          }
        });
    return resized;
  }

  /** Its sizes are kept up to date until {@link #untrack}. */
  void track(String id, Query query) {
    for (Selection selection : selectionsOf(query)) {
      tracked
          .computeIfAbsent(selection, absent -> new Tracked(largestSize(absent)))
          .queries
          .add(id);
    }
  }

  void untrack(String id, Query query) {
    for (Selection selection : selectionsOf(query)) {
      Tracked entry = tracked.get(selection);
      if (entry != null && entry.queries.remove(id) && entry.queries.isEmpty()) {
        tracked.remove(selection);
        byVersion.values().forEach(sizes -> sizes.forget(selection));
      }
    }
  }

  /** Of a query that is tracked. */
  Cost costOf(Query query, Capacity capacity) {
    return Cost.of(query, selection -> requireNonNull(tracked.get(selection)).size, capacity);
  }

  /** Of any query in any roster. Nothing is kept. */
  Cost costIn(Roster roster, Query query, Capacity capacity) {
    Cardinalities known = byVersion.get(roster.version());
    Cardinalities sizes =
        known != null && tracked.keySet().containsAll(selectionsOf(query))
            ? known
            : new Cardinalities(roster, scanner);
    return Cost.of(query, sizes::measure, capacity);
  }

  private Size largestSize(Selection selection) {
    Size largest = new Size(0, 0, 0);
    for (Cardinalities sizes : byVersion.values()) {
      largest = largest.max(sizes.measure(selection));
    }
    return largest;
  }

  private static List<Selection> selectionsOf(Query query) {
    return query.expression().terms().stream()
        .map(term -> new Selection(term.selector(), query.expression().by()))
        .toList();
  }
}
