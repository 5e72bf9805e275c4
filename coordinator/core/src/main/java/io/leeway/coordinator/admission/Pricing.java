package io.leeway.coordinator.admission;

import static java.util.Objects.requireNonNull;

import io.leeway.model.query.Query;
import io.leeway.model.roster.Cardinalities;
import io.leeway.model.roster.Cardinalities.Selection;
import io.leeway.model.roster.Cardinalities.Size;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.MemberSetCache;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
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
    final Selection selection;
    final MemberSetCache members;
    Size size = NOTHING;

    /** Whether its size is the same in all the rosters in use. */
    boolean isEven;

    Tracked(Selection selection, MemberSetCache members) {
      this.selection = selection;
      this.members = members;
    }
  }

  private static final Size NOTHING = new Size(0, 0, 0, false);

  private final Map<Selection, Tracked> tracked = new HashMap<>();
  private final Map<MemberSetCache, Tracked> ungrouped = new IdentityHashMap<>();

  /**
   * The selections that are measured at every change: the new ones, those whose sizes differ among
   * the rosters in use, and those with groups, which depend on the labels of other servers too.
   */
  private final Set<Tracked> unsettled = new LinkedHashSet<>();

  private final RosterScanner scanner;
  private NavigableMap<Long, Cardinalities> byVersion = new TreeMap<>();

  /** Those of the rosters in use that were not before the last change. */
  private List<Cardinalities> newlyUsed = List.of();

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
      byVersion.put(roster.version(), same != null ? same : new Cardinalities(roster, scanner));
    }
    newlyUsed = byVersion.values().stream().filter(sizes -> !known.containsValue(sizes)).toList();
    Set<String> resized = new HashSet<>();
    List.copyOf(unsettled).forEach(entry -> resize(entry, resized));
    for (Roster roster : rosters) {
      if (!known.containsKey(roster.version())) {
        resizeBetween(known.lastEntry().getValue().roster(), roster, resized);
        unsettled.removeIf(entry -> entry.isEven && entry.selection.by().isEmpty());
      }
    }
    return resized;
  }

  /** Its sizes are kept up to date until {@link #untrack}. */
  void track(String id, Query query) {
    for (Selection selection : Cost.selectionsOf(query)) {
      tracked.computeIfAbsent(selection, this::newEntry).queries.add(id);
    }
  }

  void untrack(String id, Query query) {
    for (Selection selection : Cost.selectionsOf(query)) {
      Tracked entry = tracked.get(selection);
      if (entry != null && entry.queries.remove(id) && entry.queries.isEmpty()) {
        tracked.remove(selection);
        unsettled.remove(entry);
        ungrouped.remove(entry.members, entry);
        scanner.release(entry.members);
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
        known != null && tracked.keySet().containsAll(Cost.selectionsOf(query))
            ? known
            : new Cardinalities(roster, scanner);
    Map<Selection, Size> measured = new HashMap<>();
    for (Selection selection : Cost.selectionsOf(query)) {
      measured.computeIfAbsent(
          selection, first -> sizes.measure(first, membersOf(first, roster)).rounded());
    }
    return Cost.of(query, selection -> requireNonNull(measured.get(selection)), capacity);
  }

  private MemberSet membersOf(Selection selection, Roster roster) {
    Tracked entry = byVersion.containsKey(roster.version()) ? tracked.get(selection) : null;
    return entry == null
        ? scanner.findMembers(selection.selector(), roster)
        : entry.members.resolve(roster);
  }

  private Tracked newEntry(Selection selection) {
    Tracked entry = new Tracked(selection, scanner.retain(selection.selector()));
    entry.size = largestSize(entry);
    unsettled.add(entry);
    if (selection.by().isEmpty()) {
      ungrouped.put(entry.members, entry);
    }
    return entry;
  }

  private void resizeBetween(Roster before, Roster after, Set<String> resized) {
    for (MemberSetCache members :
        scanner.scan(List.copyOf(scanner.touchedBetween(before, after)))) {
      Tracked entry = ungrouped.get(members);
      if (entry != null) {
        resize(entry, resized);
      }
    }
  }

  private void resize(Tracked entry, Set<String> resized) {
    Size size = largestSize(entry);
    if (!entry.isEven) {
      unsettled.add(entry);
    }
    if (!size.equals(entry.size)) {
      entry.size = size;
      resized.addAll(entry.queries);
    }
  }

  private Size largestSize(Tracked entry) {
    // A size that was even still holds in the rosters that have stayed.
    boolean isKnown = entry.isEven && newlyUsed.size() < byVersion.size();
    Size largest = isKnown ? entry.size : null;
    entry.isEven = true;
    for (Cardinalities sizes : isKnown ? newlyUsed : byVersion.values()) {
      Size size = sizes.measure(entry.selection, entry.members.resolve(sizes.roster())).rounded();
      entry.isEven &= largest == null || size.equals(largest);
      largest = largest == null ? size : largest.max(size);
    }
    return requireNonNull(largest);
  }
}
