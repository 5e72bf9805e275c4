package io.leeway.coordinator.terms;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Profiles;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.FillingWindows;
import io.leeway.coordinator.membership.PinnedOutZones;
import io.leeway.model.query.Expression;
import io.leeway.model.query.StepSource;
import io.leeway.model.query.Term;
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

  /** A group may read shared terms in one of the rosters in use, and its own in another. */
  private record GroupId(SortedMap<String, String> labels, boolean isSharing) {}

  private final TermRegistry registry;
  private final int number;
  private final PinnedOutZones pinnedOut;
  private final FillingWindows fillingWindows = new FillingWindows();
  private Grouping grouping;
  private final Map<GroupId, LiveGroup> groups = new LinkedHashMap<>();

  /** By the roster's version, unless all have the same. Empty where there are too many. */
  private final Map<Long, Optional<List<LiveGroup>>> byRoster = new HashMap<>();

  /** What every roster in use has, as is usual, or else null. */
  private @Nullable List<LiveGroup> inEveryRoster;

  /* The groups that were last found, by their labels, until any group is dropped. */
  private List<SortedMap<String, String>> lastLabels = List.of();
  private List<LiveGroup> lastGroups = List.of();

  private @Nullable List<LiveGroup> ungrouped;
  private boolean suspended = true;
  private boolean hasFailed;
  private long firstTermKey;
  private List<LiveTerm> terms = List.of();
  private final HiddenSeries hidden = new HiddenSeries();
  private StandingQuery standing;
  private @Nullable List<String> stepSources;

  /** It begins suspended. */
  LiveQuery(StandingQuery standing, int number, TermRegistry registry) {
    this.number = number;
    this.standing = standing;
    this.registry = registry;
    this.pinnedOut = new PinnedOutZones(standing.query().expression(), registry.pins());
    this.grouping = registry.newGrouping(expression());
  }

  /** Small, and no other query's while this one is registered. */
  public int number() {
    return number;
  }

  public PinnedOutZones pinnedOut() {
    return pinnedOut;
  }

  public FillingWindows fillingWindows() {
    return fillingWindows;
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
    if (inEveryRoster != null && registry.hasAdmitted(roster)) {
      return Optional.of(inEveryRoster);
    }
    return ungrouped == null
        ? requireNonNull(byRoster.get(roster.version()), "the roster was not admitted")
        : Optional.of(ungrouped);
  }

  /** Returns the key of its expression's first term, which takes long to work out each time. */
  public long firstTermKey() {
    if (firstTermKey == 0) {
      firstTermKey = expression().terms().stream().mapToLong(Term::key).findFirst().orElse(1);
    }
    return firstTermKey;
  }

  /** Returns whether it is skipped because the cluster is overloaded. */
  public boolean isShed() {
    return registry.shed().get(number);
  }

  /** Returns whether it stays suspended, until it is replaced, because opening it threw. */
  public boolean hasFailed() {
    return hasFailed;
  }

  /** In any of the rosters that are in use. */
  public Collection<LiveGroup> groups() {
    return groups.values();
  }

  /** Returns those of all its groups, in the same list until they change. */
  public List<LiveTerm> terms() {
    return terms;
  }

  /**
   * Returns whether a server gives series of a recorded name that it reads, and would leave out.
   */
  public boolean wouldHideSeries(Roster roster, Profiles profiles, long instantUs) {
    return hidden.areOf(standing.query(), roster, profiles)
        || registry.unwrittenNames().areHiddenBy(standing.query(), roster, instantUs);
  }

  /** One that is in both sums of a ratio counts twice, up to the size of the fleet. */
  public int membersIn(Roster roster) {
    int members = terms().stream().mapToInt(term -> term.resolveMembers(roster).members()).sum();
    return Math.min(members, roster.sources());
  }

  /** Returns whether its groups, or their terms, depend on the roster. */
  public boolean followsRoster() {
    return expression().isGrouped() || !expression().picks().isEmpty();
  }

  /** Returns the ids of the hidden queries of its windows. */
  public List<String> stepSources() {
    if (stepSources == null) {
      stepSources = StepSource.allOf(standing.query()).stream().map(StepSource::id).toList();
    }
    return stepSources;
  }

  /** The new revision must have the same expression. */
  void revise(StandingQuery revision) {
    standing = revision;
    stepSources = null;
    terms.forEach(term -> term.statistics().onQueriesChanged());
  }

  /**
   * Keeps the groups that have members in any of these rosters, which are by version, and no
   * others.
   *
   * @param added the one that is new since the last call, if any is
   */
  void regroup(Map<Long, Roster> rosters, @Nullable Roster added) {
    if (suspended || ungrouped != null) {
      return;
    }
    int before = groups.size();
    if (inEveryRoster != null) {
      Optional<List<LiveGroup>> usual = Optional.of(inEveryRoster);
      Optional<List<LiveGroup>> next = added == null ? usual : expand(added);
      if (next.equals(usual)) {
        return;
      }
      rosters.forEach((version, roster) -> byRoster.put(version, roster == added ? next : usual));
      inEveryRoster = null;
    }
    byRoster.keySet().retainAll(rosters.keySet());
    int mostInOne = 0;
    for (Roster roster : rosters.values()) {
      Optional<List<LiveGroup>> present =
          byRoster.computeIfAbsent(roster.version(), version -> expand(roster));
      mostInOne = Math.max(mostInOne, present.orElse(List.of()).size());
    }
    boolean hasChanged = groups.size() > before;
    if (mostInOne < groups.size()) {
      Set<LiveGroup> vanished = new LinkedHashSet<>(groups.values());
      byRoster.values().forEach(present -> present.orElse(List.of()).forEach(vanished::remove));
      vanished.forEach(this::drop);
      hasChanged |= !vanished.isEmpty();
    }
    if (hasChanged) {
      listTerms();
    }
    Optional<List<LiveGroup>> any = byRoster.values().stream().findAny().orElse(Optional.empty());
    if (any.isPresent() && byRoster.values().stream().allMatch(any::equals)) {
      inEveryRoster = any.get();
      byRoster.clear();
    }
  }

  void resume(Map<Long, Roster> rosters) {
    suspended = false;
    ungrouped = followsRoster() ? null : List.of(group(EVERYONE, false));
    listTerms();
    regroup(rosters, null);
  }

  void fail() {
    hasFailed = true;
    suspend();
  }

  /** Gives up all that grows with the fleet. */
  void suspend() {
    suspended = true;
    List.copyOf(groups.values()).forEach(this::drop);
    byRoster.clear();
    inEveryRoster = null;
    grouping = registry.newGrouping(expression());
    ungrouped = null;
    listTerms();
  }

  private void listTerms() {
    terms = List.copyOf(groups.values().stream().flatMap(group -> group.terms().stream()).toList());
  }

  private Optional<List<LiveGroup>> expand(Roster roster) {
    if (!expression().isGrouped()) {
      boolean isSharing = expression().picks().values().stream().allMatch(roster::allows);
      return Optional.of(List.of(group(EVERYONE, isSharing)));
    }
    return grouping.findGroups(roster).map(this::groupsWith);
  }

  @SuppressWarnings("ReferenceEquality") // An equal list only has its groups looked up again.
  private List<LiveGroup> groupsWith(List<SortedMap<String, String>> all) {
    if (all != lastLabels) {
      lastGroups = all.stream().map(labels -> group(labels, false)).toList();
      lastLabels = all;
    }
    return lastGroups;
  }

  private LiveGroup group(SortedMap<String, String> labels, boolean isSharing) {
    LiveGroup group = groups.get(new GroupId(labels, isSharing));
    if (group == null) {
      Expression asked = expression().ofGroup(labels);
      List<LiveTerm> needed =
          (isSharing ? asked.sharedTerms() : asked.terms()).stream().map(registry::open).toList();
      group = new LiveGroup(this, labels, asked, List.copyOf(needed), isSharing);
      groups.put(new GroupId(labels, isSharing), group);
      for (LiveTerm term : needed) {
        term.join(group);
        registry.reviewShedding(term);
      }
    }
    return group;
  }

  private void drop(LiveGroup group) {
    lastLabels = List.of();
    lastGroups = List.of();
    groups.remove(new GroupId(group.labels(), group.isSharing()));
    group.terms().stream().distinct().forEach(term -> registry.release(term, group));
  }

  private Expression expression() {
    return standing.query().expression();
  }
}
