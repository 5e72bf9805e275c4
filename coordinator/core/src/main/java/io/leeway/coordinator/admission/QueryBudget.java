package io.leeway.coordinator.admission;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of the registered queries are served, and which are suspended for lack of memory.
 *
 * <p>A review takes the queries from the cheapest to the costliest, and serves each that fits both
 * its token's limit and the capacity. The result depends only on the queries, the rosters and the
 * capacity, and not on their history, so coordinators agree without exchanging anything. While they
 * do not, a query that one of them suspends has missing members at the others, and is not bounded.
 */
public final class QueryBudget {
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

  private final Pricing pricing;
  private final ExpressionLimits expressions;
  private final Map<String, Entry> entries = new HashMap<>();
  private final Progress progress;
  private final Ledger registered = new Ledger();
  private Ledger served = new Ledger();
  private Set<String> suspended = new HashSet<>();
  private Capacity capacity;
  private int sources;
  private boolean needsReview;

  public QueryBudget(Capacity capacity, RosterScanner scanner, Progress progress) {
    this.pricing = new Pricing(scanner);
    this.expressions = new ExpressionLimits(scanner);
    this.capacity = capacity;
    this.progress = progress;
  }

  public boolean serves(String id) {
    return !suspended.contains(id);
  }

  public MemoryUse use() {
    return new MemoryUse(
        capacityBytes(), served.total().bytes(), tokenLimitBytes(), suspended.size());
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
  public void put(StandingQuery standing) {
    remove(standing.id());
    pricing.track(standing.id(), standing.query());
    expressions.add(standing.query(), standing.owner());
    Entry entry = price(standing);
    entries.put(entry.id(), entry);
    registered.add(entry.owner(), entry.cost());
    serveIfItFits(entry);
    needsReview |= !suspended.isEmpty();
  }

  public void remove(String id) {
    Entry entry = entries.remove(id);
    if (entry != null) {
      pricing.untrack(id, entry.standing().query());
      expressions.remove(entry.standing().query(), entry.owner());
      credit(entry);
      suspended.remove(id);
      needsReview |= !suspended.isEmpty();
    }
  }

  /**
   * Decides afresh, if anything has changed.
   *
   * @param rosters those in use, of which there must be one at least
   * @return the ids of the queries that are suspended or resumed by it, the suspended first
   */
  public List<String> review(Collection<Roster> rosters) {
    if (!pricing.isUsing(rosters)) {
      sources = rosters.stream().mapToInt(Roster::sources).max().orElseThrow();
      reprice(pricing.use(rosters));
    } else if (!needsReview) {
      return List.of();
    }
    needsReview = false;
    if (suspended.isEmpty() && isWithinLimits()) {
      return List.of();
    }
    Set<String> before = suspended;
    serveWhatFits(entries.values().stream().sorted(CHEAPEST_FIRST).toList());
    List<String> changed = new ArrayList<>();
    suspended.stream().filter(id -> !before.contains(id)).sorted().forEach(changed::add);
    before.stream().filter(this::serves).sorted().forEach(changed::add);
    return changed;
  }

  Cost costIn(Roster roster, Query query) {
    return pricing.costIn(roster, query, capacity);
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

  ExpressionLimits expressions() {
    return expressions;
  }

  Account servedInAll() {
    return served.total();
  }

  long capacityBytes() {
    return capacity.bytesForQueries(sources);
  }

  /** Administrators' queries have no owner, and no limit but the capacity. */
  long limitOf(String owner) {
    return owner.isEmpty() ? capacityBytes() : tokenLimitBytes();
  }

  private long tokenLimitBytes() {
    return capacityBytes() / 2;
  }

  /** All that share an input are taken out first, or its old size would stay on the accounts. */
  private void reprice(Collection<String> ids) {
    List<Entry> stale = ids.stream().map(id -> requireNonNull(entries.get(id))).toList();
    stale.forEach(this::credit);
    for (Entry old : stale) {
      Entry entry = price(old.standing());
      entries.put(entry.id(), entry);
      registered.add(entry.owner(), entry.cost());
      if (serves(entry.id())) {
        served.add(entry.owner(), entry.cost());
      }
      progress.onStep();
    }
  }

  private void credit(Entry entry) {
    registered.remove(entry.owner(), entry.cost());
    if (serves(entry.id())) {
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
    return new Entry(
        standing, pricing.costOf(standing.query(), capacity).with(standing.metadata()));
  }
}
