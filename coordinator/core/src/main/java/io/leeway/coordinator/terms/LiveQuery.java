package io.leeway.coordinator.terms;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.membership.PinnedOutZones;
import io.leeway.model.query.Expression;
import io.leeway.model.roster.Grouping;
import io.leeway.model.roster.Roster;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** A standing query, and its groups in the rosters that are in use. */
public final class LiveQuery {
  /** Without {@code by} there is always one group, even if it has no members. */
  private static final SortedMap<String, String> EVERYONE = Collections.emptySortedMap();

  private final TermRegistry registry;
  private final int number;
  private final PinnedOutZones pinnedOut;
  private Grouping grouping;
  private final Map<SortedMap<String, String>, LiveGroup> groups = new LinkedHashMap<>();

  /** By the roster's version. Empty where there are too many. */
  private final Map<Long, Optional<List<LiveGroup>>> byRoster = new HashMap<>();

  private @Nullable List<LiveGroup> ungrouped;
  private boolean suspended = true;
  private List<LiveTerm> terms = List.of();
  private StandingQuery standing;

  /** It begins suspended. */
  LiveQuery(StandingQuery standing, int number, TermRegistry registry) {
    this.number = number;
    this.standing = standing;
    this.registry = registry;
    this.pinnedOut = new PinnedOutZones(standing.query().expression());
    this.grouping = registry.newGrouping(expression());
  }

  /** Small, and no other query's while this one is registered. */
  public int number() {
    return number;
  }

  public PinnedOutZones pinnedOut() {
    return pinnedOut;
  }

  public StandingQuery standing() {
    return standing;
  }

  /** Whether it has no groups and no terms, for lack of memory or time. */
  public boolean isSuspended() {
    return suspended;
  }

  /**
   * In a roster that the registry has admitted, in order; nothing if suspended or they are too
   * many.
   */
  public Optional<List<LiveGroup>> groupsIn(Roster roster) {
    if (suspended || registry.isOnlySummarised(this)) {
      return Optional.empty();
    }
    return ungrouped == null
        ? requireNonNull(byRoster.get(roster.version()), "the roster was not admitted")
        : Optional.of(ungrouped);
  }

  /** In any of the rosters that are in use. */
  public Collection<LiveGroup> groups() {
    return groups.values();
  }

  /** Of all its groups. */
  public List<LiveTerm> terms() {
    return terms;
  }

  /** One that is in both sums of a ratio counts twice, up to the size of the fleet. */
  public int membersIn(Roster roster) {
    int members = terms().stream().mapToInt(term -> term.resolveMembers(roster).members()).sum();
    return Math.min(members, roster.sources());
  }

  /** The new revision must have the same expression. */
  void revise(StandingQuery revision) {
    standing = revision;
    terms.forEach(term -> term.statistics().onQueriesChanged());
  }

  /** Keeps the groups that have members in any of these rosters, and no others. */
  void regroup(Collection<Roster> rosters) {
    if (suspended || ungrouped != null) {
      return;
    }
    byRoster.keySet().retainAll(rosters.stream().map(Roster::version).toList());
    Set<LiveGroup> vanished = new LinkedHashSet<>(groups.values());
    for (Roster roster : rosters) {
      byRoster
          .computeIfAbsent(roster.version(), version -> expand(roster))
          .ifPresent(present -> present.forEach(vanished::remove));
    }
    vanished.forEach(this::drop);
    listTerms();
  }

  void resume(Collection<Roster> rosters) {
    suspended = false;
    ungrouped = expression().isGrouped() ? null : List.of(group(EVERYONE));
    listTerms();
    regroup(rosters);
  }

  /** Gives up all that grows with the fleet. */
  void suspend() {
    suspended = true;
    List.copyOf(groups.values()).forEach(this::drop);
    byRoster.clear();
    grouping = registry.newGrouping(expression());
    ungrouped = null;
    listTerms();
  }

  private void listTerms() {
    terms = List.copyOf(groups.values().stream().flatMap(group -> group.terms().stream()).toList());
  }

  private Optional<List<LiveGroup>> expand(Roster roster) {
    return grouping.findGroups(roster).map(all -> all.stream().map(this::group).toList());
  }

  private LiveGroup group(SortedMap<String, String> labels) {
    LiveGroup group = groups.get(labels);
    if (group == null) {
      Expression asked = expression().ofGroup(labels);
      List<LiveTerm> needed = asked.terms().stream().map(registry::open).toList();
      group = new LiveGroup(this, labels, asked, List.copyOf(needed));
      groups.put(labels, group);
      for (LiveTerm term : needed) {
        term.join(group);
      }
    }
    return group;
  }

  private void drop(LiveGroup group) {
    groups.remove(group.labels());
    group.terms().stream().distinct().forEach(term -> registry.release(term, group));
  }

  private Expression expression() {
    return standing.query().expression();
  }
}
