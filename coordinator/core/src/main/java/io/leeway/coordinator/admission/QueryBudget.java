package io.leeway.coordinator.admission;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of the registered queries are served, and which are suspended for lack of memory or
 * time.
 *
 * <p>Time is left to the {@link SearchBudget} and the {@link TimeBudget}. For memory, a review
 * takes the queries from the cheapest to the costliest, and serves each that fits both its token's
 * limit and the capacity. The result depends on the queries, their steps, the rosters and the
 * capacity, so coordinators agree without exchanging anything. While they do not, a query that one
 * of them suspends has missing members at the others, and is not bounded. Measured steps do differ
 * between them, so a query that is suspended only for those is {@linkplain #maySummarise still
 * summarised}.
 */
public final class QueryBudget implements Budget {
  private record Entry(StandingQuery standing, Cost cost) {
    String id() {
      return standing.id();
    }

    String owner() {
      return standing.owner();
    }
  }

  private static final Comparator<Entry> CHEAPEST_FIRST =
      Comparator.comparingLong((Entry entry) -> entry.cost().aloneBytes()).thenComparing(Entry::id);

  /** Questions may take one of so many parts of the memory, and must leave as much of it free. */
  private static final int PARTS_FOR_QUESTIONS = 8;

  private static final int LARGE_FLEET = 100_000;

  /** A change of one part in so many hardly moves a size, which is rounded up by an eighth. */
  private static final int PARTS_OF_A_FLEET = 100;

  private final Pricing pricing;
  private final SearchBudget searches;
  private final TimeBudget time = new TimeBudget();
  private final ExpressionLimits expressions;
  private final Map<String, Entry> entries = new HashMap<>();
  private final Progress progress;
  private final Ledger registered = new Ledger();
  private Ledger served = new Ledger();
  private Set<String> suspended = new HashSet<>();
  private Capacity capacity;
  private Roster newest = Roster.EMPTY;
  private int sources;
  private boolean needsReview;

  public QueryBudget(Capacity capacity, RosterScanner scanner, Progress progress) {
    this.pricing = new Pricing(scanner);
    this.expressions = new ExpressionLimits(scanner);
    this.searches = new SearchBudget(scanner);
    this.capacity = capacity;
    this.progress = progress;
  }

  @Override
  public boolean serves(String id) {
    return hasMemory(id) && !isTooSlow(id);
  }

  @Override
  public boolean isTooSlow(String id) {
    return !searches.serves(id) || !time.serves(id);
  }

  @Override
  public boolean maySummarise(String id) {
    Entry entry = entries.get(id);
    return entry != null
        && hasMemory(id)
        && searches.serves(id)
        && !TimeBudget.isTooCostly(entry.standing().query(), entry.cost());
  }

  /** Returns a query's predicted work at each beat, or 0 if there is no such query. */
  @Override
  public long weightOf(String id) {
    Cost cost = costOf(id);
    return cost == null ? 0 : cost.weight();
  }

  /** Returns the part of that which each thread needs that evaluates the query. */
  public long bytesOfResults(String id) {
    Cost cost = costOf(id);
    return cost == null ? 0 : cost.ownBytes();
  }

  @Override
  public TimeBudget time() {
    return time;
  }

  public MemoryUse use() {
    Set<String> unserved = new HashSet<>(suspended);
    unserved.addAll(searches.suspended());
    unserved.addAll(time.suspended());
    return new MemoryUse(
        capacityBytes(), served.total().bytes(), tokenLimitBytes(), unserved.size());
  }

  /** It decides what is served from the next review. */
  public void setCapacity(Capacity present) {
    Capacity before = capacity;
    capacity = present;
    needsReview |= !present.equals(before);
    if (present.owners() != before.owners()) {
      reprice(entries.keySet());
    }
  }

  /** Until the next review, it is served if it fits beside those that are. */
  @Override
  public void put(StandingQuery standing) {
    Entry old = release(standing.id());
    if (old != null && !old.standing().query().expression().equals(standing.query().expression())) {
      time.remove(standing.id());
    }
    searches.put(standing);
    followSearches(standing);
    if (!standing.isQuestion()) {
      expressions.claimRoomFor(standing.query(), newest);
    }
    expressions.add(standing.query(), standing.owner());
    Entry entry = price(standing);
    time.put(standing, entry.cost());
    entries.put(entry.id(), entry);
    registered.add(entry.owner(), entry.cost());
    serveIfItFits(entry);
    needsReview |= !suspended.isEmpty();
  }

  @Override
  public void remove(String id) {
    release(id);
    searches.remove(id);
    time.remove(id);
  }

  @Override
  public List<String> review(Collection<Roster> rosters) {
    newest = Collections.max(rosters, Comparator.comparingLong(Roster::version));
    Set<String> searchesChanged =
        searches.review(newest, () -> entries.values().stream().map(Entry::standing).iterator());
    searchesChanged.forEach(id -> followSearches(requireNonNull(entries.get(id)).standing()));
    Set<String> stale = new HashSet<>(searchesChanged);
    if (!pricing.isUsing(rosters)) {
      sources = rosters.stream().mapToInt(Roster::sources).max().orElseThrow();
      stale.addAll(pricing.use(rosters));
      needsReview = true;
    }
    reprice(stale);
    Set<String> changed = new HashSet<>(searchesChanged);
    changed.addAll(time.review());
    changed.addAll(reviewMemory());
    return changed.stream()
        .sorted(Comparator.comparing(this::serves).thenComparing(Comparator.naturalOrder()))
        .toList();
  }

  private Set<String> reviewMemory() {
    boolean isSettled = !needsReview || (suspended.isEmpty() && isWithinLimits());
    needsReview = false;
    if (isSettled) {
      return Set.of();
    }
    Set<String> before = suspended;
    serveWhatFits(entries.values().stream().sorted(CHEAPEST_FIRST).toList());
    return TimeShares.inOnlyOne(before, suspended);
  }

  /** A query that is suspended for its time keeps its memory, so that it can resume. */
  boolean hasMemory(String id) {
    return !suspended.contains(id);
  }

  /**
   * A large fleet has a new version for nearly every put, and the scanner would have to follow
   * each. So it is measured in the newest roster in use, if that has nearly the same size.
   */
  Cost costIn(Roster roster, Query query) {
    int growth = Math.abs(roster.sources() - newest.sources());
    boolean isNear =
        newest.sources() >= LARGE_FLEET && growth <= newest.sources() / PARTS_OF_A_FLEET;
    return pricing.costIn(isNear ? newest : roster, query, capacity);
  }

  /** Null if there is no such query. */
  @Nullable Cost costOf(String id) {
    Entry entry = entries.get(id);
    return entry == null ? null : entry.cost();
  }

  /** With those that are suspended, so that a token cannot pile them up. */
  Account registeredBy(String owner) {
    return registered.of(owner);
  }

  int registeredQueries() {
    return entries.size();
  }

  /** Returns the use of each limit, by all queries and by the token that uses most. */
  List<BudgetUse> budgets() {
    List<BudgetUse> all = new ArrayList<>();
    all.add(new BudgetUse("memory_bytes", "", served.total().bytes(), capacityBytes()));
    all.add(
        BudgetUse.ofLargest(
            "token_memory_bytes",
            registered.owners(),
            owner -> registered.of(owner).bytes(),
            tokenLimitBytes()));
    all.addAll(time.budgets());
    all.addAll(searches.budgets());
    all.addAll(expressions.budgets());
    return all;
  }

  SearchBudget searches() {
    return searches;
  }

  ExpressionLimits expressions() {
    return expressions;
  }

  Account servedInAll() {
    return served.total();
  }

  /** Returns false once questions may be in a standing query's way, and so must all be dropped. */
  boolean hasRoomForQuestions() {
    return served.total().bytes() <= capacityBytes() - capacityBytes() / PARTS_FOR_QUESTIONS
        && time.hasRoomForAnyQuery()
        && !expressions.areQuestionsInTheWay();
  }

  long capacityBytes() {
    return capacity.bytesForQueries(sources);
  }

  /** Administrators' queries have no owner, and no limit but the capacity. */
  long limitOf(String owner) {
    if (owner.equals(StandingQuery.QUESTION_OWNER)) {
      return capacityBytes() / PARTS_FOR_QUESTIONS;
    }
    return owner.isEmpty() ? capacityBytes() : tokenLimitBytes();
  }

  private long tokenLimitBytes() {
    return capacityBytes() / 2;
  }

  /** Gives back a query's memory, and returns its entry, or null if there was no such query. */
  private @Nullable Entry release(String id) {
    Entry entry = entries.remove(id);
    if (entry != null) {
      pricing.untrack(id, entry.standing().query());
      expressions.remove(entry.standing().query(), entry.owner());
      credit(entry);
      suspended.remove(id);
      needsReview |= !suspended.isEmpty();
    }
    return entry;
  }

  private void followSearches(StandingQuery standing) {
    if (searches.serves(standing.id())) {
      pricing.track(standing.id(), standing.query());
    } else {
      pricing.untrack(standing.id(), standing.query());
    }
  }

  /** All that share an input are taken out first, or its old size would stay on the accounts. */
  private void reprice(Collection<String> ids) {
    List<Entry> stale = ids.stream().map(id -> requireNonNull(entries.get(id))).toList();
    stale.forEach(this::credit);
    for (Entry old : stale) {
      Entry entry = price(old.standing());
      time.reprice(entry.standing(), entry.cost());
      entries.put(entry.id(), entry);
      registered.add(entry.owner(), entry.cost());
      if (hasMemory(entry.id())) {
        served.add(entry.owner(), entry.cost());
      }
      progress.onStep();
    }
  }

  private void credit(Entry entry) {
    registered.remove(entry.owner(), entry.cost());
    if (hasMemory(entry.id())) {
      served.remove(entry.owner(), entry.cost());
    }
  }

  private boolean isWithinLimits() {
    return served.total().bytes() <= capacityBytes()
        && served.owners().stream().allMatch(owner -> served.of(owner).bytes() <= limitOf(owner));
  }

  private void serveWhatFits(Collection<Entry> inOrder) {
    served = new Ledger();
    suspended = new HashSet<>();
    for (Entry entry : inOrder) {
      serveIfItFits(entry);
      progress.onStep();
    }
  }

  private void serveIfItFits(Entry entry) {
    if (fits(entry.cost(), served.of(entry.owner()), limitOf(entry.owner()))
        && fits(entry.cost(), served.total(), capacityBytes())) {
      served.add(entry.owner(), entry.cost());
    } else {
      suspended.add(entry.id());
    }
  }

  private static boolean fits(Cost cost, Account account, long limitBytes) {
    return account.bytes() + account.extraFor(cost) <= limitBytes;
  }

  private Entry price(StandingQuery standing) {
    Query query = standing.query();
    Cost cost =
        searches.serves(standing.id()) ? pricing.costOf(query, capacity) : Cost.ofText(query);
    return new Entry(standing, cost.with(standing.metadata()));
  }
}
