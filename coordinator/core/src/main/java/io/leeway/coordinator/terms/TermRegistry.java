package io.leeway.coordinator.terms;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Settings;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.admission.Budget;
import io.leeway.coordinator.admission.TimeBudget;
import io.leeway.coordinator.evidence.TermIndex;
import io.leeway.coordinator.membership.ZonePins;
import io.leeway.coordinator.profile.UnwrittenNames;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Grouping;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The standing queries, broken into terms so that identical expressions share their work. */
public final class TermRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(TermRegistry.class);

  /** Those of the few beats that are worked on at once, and one that was learned of late. */
  private static final int ROSTERS_KEPT = 4;

  private final Map<Term, LiveTerm> terms = new LinkedHashMap<>();
  private final Long2ObjectMap<LiveTerm> byKey = new Long2ObjectOpenHashMap<>();
  private final Map<String, LiveQuery> queries = new LinkedHashMap<>();
  private final List<@Nullable LiveQuery> byNumber = new ArrayList<>();
  private final BitSet numbers = new BitSet();
  private final BitSet critical = new BitSet();
  private final BitSet shed = new BitSet();
  private final TermIndex<LiveTerm> index;
  private final Set<LiveTerm> newlyShared = new LinkedHashSet<>();
  private final Set<LiveTerm> newlyLeft = new LinkedHashSet<>();
  private final Set<LiveTerm> shedOrResumed = new LinkedHashSet<>();
  private final Set<LiveQuery> grouped = new LinkedHashSet<>();
  private final SortedMap<String, StandingQuery> frequent = new TreeMap<>();

  /** By version, with the least recently admitted first. */
  private final Map<Long, Roster> rosters = new LinkedHashMap<>(ROSTERS_KEPT, 1, true);

  private final Budget budget;
  private final RosterScanner scanner;
  private Settings settings = Settings.DEFAULT;
  private long version;
  private long groupChanges;
  private long queryChanges;
  private final ZonePins pins = new ZonePins();
  private final UnwrittenNames unwrittenNames = new UnwrittenNames();

  /**
   * Those that are too slow to answer here, and keep their terms for the peers' sake. Each
   * coordinator measures for itself, so a peer may well have time for them.
   */
  private final Set<String> onlySummarised = new LinkedHashSet<>();

  public TermRegistry(Budget budget, RosterScanner scanner) {
    this.scanner = scanner;
    this.budget = budget;
    this.index = new TermIndex<>(scanner);
  }

  public RosterScanner scanner() {
    return scanner;
  }

  /** The oldest first. */
  public Collection<LiveTerm> terms() {
    return terms.values();
  }

  public @Nullable LiveTerm withKey(long key) {
    return byKey.get(key);
  }

  public TermIndex<LiveTerm> index() {
    return index;
  }

  /** Those of all the queries. Not to be changed. */
  public BitSet numbers() {
    return numbers;
  }

  public @Nullable LiveQuery withNumber(int number) {
    return byNumber.get(number);
  }

  public @Nullable LiveQuery query(String id) {
    return queries.get(id);
  }

  public Collection<LiveQuery> queries() {
    return queries.values();
  }

  /** The queries that ask for answers at a pace of their own, and are not shed. */
  public Collection<StandingQuery> frequent() {
    return isShedding()
        ? frequent.values().stream()
            .filter(standing -> !requireNonNull(queries.get(standing.id())).isShed())
            .toList()
        : frequent.values();
  }

  /** Returns the numbers of the queries that are shed last. It is not to be changed. */
  public BitSet critical() {
    return critical;
  }

  /** Follows a change of the settings, which say whose queries are critical. */
  public void setSettings(Settings present) {
    if (!present.equals(settings)) {
      settings = present;
      queries.values().forEach(query -> critical.set(query.number(), isCritical(query.standing())));
    }
  }

  private boolean isCritical(StandingQuery standing) {
    return settings.isCritical(standing.query(), standing.owner());
  }

  /** Returns the numbers of the queries that are shed. It is not to be changed. */
  public BitSet shed() {
    return shed;
  }

  public boolean isShedding() {
    return !shed.isEmpty();
  }

  /**
   * Sets the queries that are skipped for lack of time. They keep their terms, their filters and
   * their windows.
   */
  public void setShed(BitSet numbers) {
    BitSet changed = (BitSet) numbers.clone();
    changed.xor(shed);
    shed.xor(changed);
    for (int number = changed.nextSetBit(0); number >= 0; number = changed.nextSetBit(number + 1)) {
      LiveQuery query = byNumber.get(number);
      if (query != null) {
        query.terms().forEach(this::reviewShedding);
      }
    }
  }

  public boolean hasNewlyShedOrResumed() {
    return !shedOrResumed.isEmpty();
  }

  /** Returns the terms that have been shed or resumed since the last call. */
  public List<LiveTerm> takeShedOrResumed() {
    List<LiveTerm> taken = List.copyOf(shedOrResumed);
    shedOrResumed.clear();
    return taken;
  }

  void reviewShedding(LiveTerm term) {
    if (term.reviewShedding()) {
      shedOrResumed.add(term);
    }
  }

  /** Returns a query's predicted work at each beat, which all coordinators agree on. */
  public long weightOf(LiveQuery query) {
    return budget.weightOf(query.standing().id());
  }

  public TimeBudget time() {
    return budget.time();
  }

  /** Whether a query is suspended for its time. */
  public boolean isTooSlow(LiveQuery query) {
    return budget.isTooSlow(query.standing().id());
  }

  /** Rises with every change. */
  public long version() {
    return version;
  }

  /** Returns a number that rises whenever a query is put, removed, suspended or resumed. */
  public long queryChanges() {
    return queryChanges;
  }

  /** Returns a number that rises whenever a query takes up a term or gives one up. */
  public long groupChanges() {
    return groupChanges;
  }

  /** Makes sure that there is a term for each group that has members in this roster. */
  public void admit(Roster roster) {
    if (rosters.put(roster.version(), roster) == null) {
      if (rosters.size() > ROSTERS_KEPT) {
        rosters.remove(rosters.keySet().iterator().next());
      }
      review();
      regroup(roster);
    }
  }

  /**
   * Once a beat: forgets the rosters that are older than all of these, which must not be none, and
   * suspends or resumes queries as the budget now has it.
   */
  public void keepOnly(Collection<Roster> inUse) {
    long oldest = inUse.stream().mapToLong(Roster::version).min().orElseThrow();
    if (rosters.keySet().removeIf(admitted -> admitted < oldest)) {
      regroup(null);
    }
    review();
  }

  /**
   * Resolves a new query's members at once. Otherwise thousands of searches could fall on one beat.
   */
  public void findMembers(LiveQuery query) {
    rosters.values().stream()
        .max(Comparator.comparingLong(Roster::version))
        .ifPresent(
            newest ->
                contain(query, () -> query.terms().forEach(term -> term.resolveMembers(newest))));
  }

  /** Resolves the members that an admitted roster changes, so that its beat need not. */
  public void findMembersIn(Roster next) {
    rosters.values().stream()
        .filter(other -> other.revision() < next.revision())
        .max(Comparator.comparingLong(Roster::revision))
        .ifPresent(
            last -> scanner.touchedBetween(last, next).forEach(members -> members.resolve(next)));
  }

  public LiveQuery put(StandingQuery standing) {
    budget.put(standing);
    LiveQuery query = queries.get(standing.id());
    if (query != null && query.standing().query().asksTheSameAs(standing.query())) {
      query.revise(standing);
      newlyLeft.addAll(query.terms());
      followBudget(query);
    } else {
      LiveQuery old = query;
      query = new LiveQuery(standing, old == null ? takeNumber() : old.number(), this);
      followBudget(query);
      queries.put(standing.id(), query);
      byNumber.set(query.number(), query);
      if (query.followsRoster()) {
        grouped.add(query);
      }
      // The old query is released last, so that a term that both need keeps its statistics.
      if (old != null) {
        grouped.remove(old);
        old.suspend();
      }
    }
    critical.set(query.number(), isCritical(standing));
    return query;
  }

  /** Returns whether there was such a query. */
  public boolean remove(String id) {
    LiveQuery query = queries.remove(id);
    if (query == null) {
      return false;
    }
    budget.remove(id);
    grouped.remove(query);
    query.suspend();
    byNumber.set(query.number(), null);
    numbers.clear(query.number());
    critical.clear(query.number());
    shed.clear(query.number());
    frequent.remove(id);
    onlySummarised.remove(id);
    queryChanges++;
    version++;
    return true;
  }

  boolean isOnlySummarised(LiveQuery query) {
    return !onlySummarised.isEmpty() && onlySummarised.contains(query.standing().id());
  }

  ZonePins pins() {
    return pins;
  }

  public UnwrittenNames unwrittenNames() {
    return unwrittenNames;
  }

  Grouping newGrouping(Expression expression) {
    return new Grouping(expression, scanner);
  }

  LiveTerm open(Term term) {
    groupChanges++;
    LiveTerm known = terms.get(term);
    if (known != null) {
      newlyShared.add(known);
    }
    return terms.computeIfAbsent(term, this::create);
  }

  /** Returns the terms that were in use already when a query took them up, since the last call. */
  public List<LiveTerm> takeNewlyShared() {
    List<LiveTerm> taken = List.copyOf(newlyShared);
    newlyShared.clear();
    return taken;
  }

  /**
   * Returns the terms in use that a query has given up since the last call, or whose query has been
   * revised and so may be another token's.
   */
  public List<LiveTerm> takeNewlyLeft() {
    List<LiveTerm> taken = List.copyOf(newlyLeft);
    newlyLeft.clear();
    return taken;
  }

  void release(LiveTerm term, LiveGroup user) {
    groupChanges++;
    term.leave(user);
    newlyLeft.add(term);
    reviewShedding(term);
    closeIfUnused(term);
  }

  boolean hasAdmitted(Roster roster) {
    return rosters.containsKey(roster.version());
  }

  private void regroup(@Nullable Roster added) {
    grouped.forEach(query -> contain(query, () -> query.regroup(rosters, added)));
  }

  /**
   * Does a step of opening a query. A stored query comes back at every start, so an exception must
   * cost only that query.
   */
  private void contain(LiveQuery query, Runnable step) {
    try {
      step.run();
    } catch (RuntimeException e) {
      LOG.error("cannot open the query {}, which stays unavailable", query.standing().id(), e);
      query.fail();
      queryChanges++;
      List.copyOf(terms.values()).forEach(this::closeIfUnused);
      version++;
    }
  }

  void closeIfUnused(LiveTerm term) {
    if (term.groups().isEmpty()) {
      terms.remove(term.term());
      byKey.remove(term.key());
      newlyShared.remove(term);
      newlyLeft.remove(term);
      shedOrResumed.remove(term);
      index.remove(term);
      scanner.release(term.membership());
      version++;
    }
  }

  private void review() {
    budget.review(rosters.values()).forEach(id -> followBudget(requireNonNull(queries.get(id))));
    onlySummarised.stream()
        .filter(id -> !budget.maySummarise(id))
        .toList()
        .forEach(id -> followBudget(requireNonNull(queries.get(id))));
  }

  /** Suspends or resumes a query as the budget now has it. */
  public void followBudget(LiveQuery query) {
    StandingQuery standing = query.standing();
    boolean isServed = budget.serves(standing.id());
    onlySummarised.remove(standing.id());
    if (!isServed && budget.maySummarise(standing.id())) {
      onlySummarised.add(standing.id());
    }
    if (!isServed && !onlySummarised.contains(standing.id())) {
      query.suspend();
    } else if (query.isSuspended() && !query.hasFailed()) {
      contain(query, () -> query.resume(rosters));
    }
    frequent.remove(standing.id());
    if (isServed && standing.query().everyUs() != Query.EVERY_BEAT) {
      frequent.put(standing.id(), standing);
    }
    queryChanges++;
    version++;
  }

  private int takeNumber() {
    int number = numbers.nextClearBit(0);
    numbers.set(number);
    if (number == byNumber.size()) {
      byNumber.add(null);
    }
    return number;
  }

  private LiveTerm create(Term term) {
    LiveTerm live = new LiveTerm(term, scanner.retain(term.selector()));
    byKey.put(live.key(), live);
    index.add(live);
    version++;
    return live;
  }
}
