package io.leeway.coordinator.terms;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.coordinator.evidence.ResolvedTerm;
import io.leeway.model.formula.Arithmetic;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Ranking;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Foremost;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.query.Pick;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.MemberSetCache;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A term that at least one standing query needs. */
public final class LiveTerm extends ResolvedTerm {
  /**
   * A sum gives out at least this share of its allowance beside missing members. Probes shed the
   * rest.
   */
  private static final double LEAST_SHARE_BESIDE_MISSING = 0.4;

  /** In multiples of k, how many keys of a ranked sum relays list while no leader is known. */
  private static final int FIRST_DEPTH = 64;

  /** So many keys of a result are kept for planning. Any others are given a slack in common. */
  private static final int KEYS_PLANNED = 100;

  /** A result is news if it is further out than the recent ones by this share of its allowance. */
  private static final double NEWSWORTHY = 0.2;

  private final List<LiveGroup> groups = new ArrayList<>(1);
  private final TermStatistics statistics = new TermStatistics();

  /** The keys that its queries pick, or null if those have changed. */
  private @Nullable Listing picked;

  /** What {@link #leadersNeeded} returns, or -1 if its queries have changed. */
  private int leadersNeeded = -1;

  /** The number of its query if it has just one group, or else -1. That saves fetching them. */
  private int onlyQuery = -1;

  private boolean isShed;

  LiveTerm(Term term, MemberSetCache membership) {
    super(term, membership);
  }

  /** The values that it goes into. Empty once the last of them has gone. */
  public Collection<LiveGroup> groups() {
    return groups;
  }

  /** Returns the queries that read it, some perhaps more than once. */
  public Stream<LiveQuery> queries() {
    return groups.stream().map(LiveGroup::query);
  }

  /** Takes the numbers of some queries. */
  public boolean isReadByAnyOf(BitSet queries) {
    if (onlyQuery >= 0) {
      return queries.get(onlyQuery);
    }
    for (LiveGroup group : groups) {
      if (queries.get(group.query().number())) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether every query that reads it is shed. */
  public boolean isShed() {
    return isShed;
  }

  /**
   * Follows a change of its queries, or of which are shed. Returns whether that makes it differ.
   */
  boolean reviewShedding() {
    boolean wasShed = isShed;
    isShed = !groups.isEmpty();
    for (int index = 0; isShed && index < groups.size(); index++) {
      isShed = groups.get(index).query().isShed();
    }
    return isShed != wasShed;
  }

  public boolean isUnused() {
    return serial() == Long.MAX_VALUE;
  }

  @Override
  public long sinceUs() {
    return queries().mapToLong(query -> query.standing().sinceUs()).min().orElse(Long.MAX_VALUE);
  }

  /** Returns whether any of its queries is an alert, whose allowance follows its value closely. */
  public boolean hasAlerts() {
    for (LiveGroup group : groups) {
      if (group.query().standing().query().alert() != null) {
        return true;
      }
    }
    return false;
  }

  /** Whether any of its queries is of a kind that has estimates, and has not opted out. */
  public boolean hasEstimates() {
    return groups.stream().anyMatch(group -> group.query().standing().query().hasEstimates());
  }

  public TermStatistics statistics() {
    return statistics;
  }

  /** Returns the keys that this coordinator's summary is to list, unless the term is probed. */
  public Listing listing() {
    Listing planned = statistics.listing();
    if (planned != null && term().isOfHistogram()) {
      return Listing.of(Integer.MAX_VALUE, planned.wanted(), Range.ALL);
    }
    return planned != null && isCoarse() ? planned : firstListing();
  }

  /** Returns a listing that is likely to do while nothing is known of the result. */
  public Listing firstListing() {
    if (isPickedFrom()) {
      return picked();
    }
    if (reduction() instanceof TopK
        && groups.stream()
            .anyMatch(group -> group.query().standing().query().waitsOnEachSeries())) {
      return Listing.of(Listing.STEADY);
    }
    int k = reduction() instanceof TopK top ? top.k() : leadersNeeded();
    // A key that leads by its max or min leads where it has that value too.
    return k == 0 ? Listing.ALL : Listing.of(isCoarse() ? FIRST_DEPTH * k : k);
  }

  /** Returns whether it is a {@linkplain Pick shared term}, of which each query reads one key. */
  public boolean isPickedFrom() {
    return !picked().wanted().isEmpty();
  }

  private Listing picked() {
    if (picked == null) {
      Set<Key> keys = new TreeSet<>();
      groups.stream().flatMap(group -> group.keysPickedFrom(this)).forEach(keys::add);
      picked = keys.isEmpty() ? Listing.NAMED : Listing.of(0, keys, Range.ALL);
    }
    return picked;
  }

  /** Returns whether its tallies leave out detail that its result may turn out to need. */
  public boolean isCoarse() {
    return reduction() instanceof Quantile || (reduction() == Reduction.SUM && leadersNeeded() > 0);
  }

  /** Keeps a result for planning. */
  public void remember(TermResult result) {
    TermResult last = statistics.latest();
    boolean hadMoved = statistics.hasMoved();
    if (last != null
        && !statistics.hasMoved()
        && last.summary().reporting() == result.summary().reporting()
        && differ(leadersOf(last.overReported()), leadersOf(result.overReported()))) {
      statistics.onMoved();
    }
    boolean isSum = combination() == Combination.SUM;
    Range pivot = isSum && !hasOneCell() ? null : pivotOf(result.overReported());
    statistics.remember(result, pivot);
    if (!isSum
        && (hadMoved != statistics.hasMoved()
            || statistics.isNewsOutOfDate()
            || hasStrayed(pivot))) {
      statistics.onNews();
    }
  }

  /** The rule of a max follows only the lowest that it has been, unless it nears a threshold. */
  private boolean hasStrayed(@Nullable Range pivot) {
    double beyond = pivot == null || pivot.isOpen() ? 0 : statistics.beyondKnown(pivot.middle());
    return beyond != 0
        && (combination().direction() * beyond < 0
            || reduction() instanceof Quantile
            || hasAlerts())
        && Math.abs(beyond)
            > NEWSWORTHY * allowance().strictest().at(requireNonNull(pivot).middle());
  }

  /** Leaves only the keys that a plan needs in the latest result, and returns that. */
  @Nullable TermResult trimLatest() {
    TermResult latest = statistics.latest();
    if (latest != null && hasKeys()) {
      TermSummary kept = trim(latest.summary());
      if (kept.values() != latest.summary().values()) {
        statistics.onTrimmed(latest.withOnly(kept));
      }
    }
    return statistics.latest();
  }

  /**
   * Returns whether it is a ranked sum with a leader that its plan does not watch. Such a key has
   * only a coarse filter, which long links leave no time to probe.
   */
  public boolean hasUnwatchedLeader() {
    TermResult latest = statistics.latest();
    if (latest == null || leadersNeeded() == 0) {
      return false;
    }
    Set<Key> watched = listing().wanted();
    KeyedSummary values = latest.overReported();
    return !watched.isEmpty()
        && Arrays.stream(foremostFirst(values))
            .anyMatch(leader -> !watched.contains(values.key(leader)));
  }

  /** Returns whether the true values behind two lists of ranges are certain to differ. */
  private static boolean differ(List<Range> one, List<Range> other) {
    return IntStream.range(0, Math.min(one.size(), other.size()))
        .anyMatch(
            rank ->
                one.get(rank).hi() < other.get(rank).lo()
                    || other.get(rank).hi() < one.get(rank).lo());
  }

  /**
   * Returns a summary with only the keys that a plan needs. Whole ones would be costly to keep and
   * to send.
   */
  public TermSummary trim(TermSummary summary) {
    int k = leadersNeeded();
    Set<Key> watched = isPickedFrom() ? Set.of() : listing().wanted();
    int leaders = k == 0 ? KEYS_PLANNED : Math.max(k, 4 * k - watched.size());
    if (summary.values().size() <= leaders
        || reduction() instanceof Quantile
        || term().isOfHistogram()) {
      return summary;
    }
    KeyedSummary values = summary.values();
    BitSet kept = new BitSet(values.size() + 1);
    for (Key key : watched) {
      kept.set(values.find(key));
    }
    IntArrayList others = new IntArrayList(values.size());
    for (int cell = kept.nextClearBit(0);
        cell < values.size();
        cell = kept.nextClearBit(cell + 1)) {
      others.add(cell);
    }
    IntComparator order = byPlace(cell -> combination().placeOf(values.lo(cell), values.hi(cell)));
    others.size(Foremost.moveToFront(others, leaders, order));
    others.forEach((int cell) -> kept.set(cell));
    return summary.withValues(values.only(kept::get));
  }

  /**
   * Returns the one value near which its members matter: the result itself, or the last leader of a
   * ranking. It is null if there is no such value.
   */
  public @Nullable Range pivotOf(KeyedSummary values) {
    int k = hasKeys() ? leadersNeeded() : 1;
    if (k == 0 || values.size() < k) {
      return null;
    }
    if (values.size() == 1) {
      return values.surely(0) > 0 ? values.range(0) : null;
    }
    int[] cells = foremostFirst(values);
    return cells.length < k ? null : values.range(cells[k - 1]);
  }

  /** Returns where the values are that its answers show: a ranking's leaders, or else all. */
  public List<Range> leadersOf(KeyedSummary values) {
    return Arrays.stream(foremostFirst(values)).mapToObj(values::range).toList();
  }

  /** Returns the cells of its {@linkplain #leadersOf leaders}, which certainly exist, in order. */
  public int[] foremostFirst(KeyedSummary values) {
    IntArrayList cells = new IntArrayList(values.size());
    for (int cell = 0; cell < values.size(); cell++) {
      if (values.surely(cell) > 0) {
        cells.add(cell);
      }
    }
    IntComparator order =
        byPlace(combination().direction() > 0 ? cell -> -values.lo(cell) : values::hi);
    int k = leadersNeeded();
    cells.size(Foremost.moveToFront(cells, k == 0 ? KEYS_PLANNED : k, order));
    cells.unstableSort(order);
    return cells.toIntArray();
  }

  private static IntComparator byPlace(IntToDoubleFunction place) {
    return (one, other) ->
        Foremost.compare(place.applyAsDouble(one), one, place.applyAsDouble(other), other);
  }

  /** The greatest k among its queries, or 0 if any of them needs more than its leading keys. */
  public int leadersNeeded() {
    if (leadersNeeded < 0) {
      leadersNeeded = hasKeys() ? findLeadersNeeded() : 0;
    }
    return leadersNeeded;
  }

  private int findLeadersNeeded() {
    int direction = reduction().combination().direction();
    int most = 0;
    for (LiveGroup group : groups) {
      if (!(group.query().standing().query().expression().formula() instanceof Ranking ranking)
          || group.terms().get(0) != this
          || ranking.direction() != direction
          || !keepsOrder(ranking.operand())) {
        return 0;
      }
      most = Math.max(most, ranking.k());
    }
    return most;
  }

  /** Whether it is one term, perhaps in another unit. */
  private static boolean keepsOrder(Formula formula) {
    if (formula instanceof Arithmetic scaled) {
      return (scaled.operator() == Operator.MULTIPLY || scaled.operator() == Operator.DIVIDE)
          && scaled.right() instanceof Formula.Fixed factor
          && factor.value() > 0
          && keepsOrder(scaled.left());
    }
    return formula instanceof Formula.Leaf;
  }

  /** Returns what its queries allow it, as of the last plan or the last change to them. */
  public Allowance allowance() {
    Allowance allowance = statistics.allowance();
    if (allowance == null) {
      allowance = findAllowance();
      if (statistics.latest() != null) {
        statistics.setAllowance(allowance);
      }
    }
    return allowance;
  }

  /**
   * Does all the writing that {@link #findAllowance} would, so that threads can then call that for
   * many terms at once. It returns about how many values that will read.
   */
  public int prepareAllowance() {
    int values = 0;
    TermResult own = trimLatest();
    if (own != null && !isPickedFrom()) {
      for (LiveGroup group : groups) {
        for (LiveTerm term : group.terms()) {
          TermResult latest = term.trimLatest();
          values += latest == null ? 0 : latest.overReported().size();
        }
      }
    }
    return values;
  }

  /** Takes an allowance that has just been found, for a plan that is about to be made. */
  public void beginPlan(long beatUs, Allowance found) {
    statistics.setAllowance(found);
    statistics.onPlanned(beatUs);
  }

  /** Notes that a plan was due, although this coordinator has none of its members. */
  public void skipPlan(long beatUs) {
    statistics.setAllowance(null);
    statistics.onPlanned(beatUs);
  }

  /**
   * Keeps only some keys' allowances until the next plan, since the widths of the others are no
   * measure of it.
   */
  public void measureOnly(Set<Key> keys) {
    Map<Key, HalfWidth> kept = new HashMap<>(allowance().byKey());
    kept.keySet().retainAll(keys);
    statistics.setAllowance(new Allowance(kept));
  }

  /** Returns what the strictest of its queries allows each of its latest values. */
  public Allowance findAllowance() {
    TermResult latest = trimLatest();
    if (latest == null || groups.isEmpty() || isPickedFrom()) {
      return Allowance.NONE;
    }
    KeyedSummary values = latest.overReported();
    Map<Key, HalfWidth> strictest = new HashMap<>(2 * values.size());
    for (LiveGroup group : groups) {
      Map<Key, HalfWidth> allowed = group.allowancesOf(this);
      for (int cell = 0; cell < values.size(); cell++) {
        double size = values.middle(cell);
        strictest.merge(
            values.key(cell),
            allowed.getOrDefault(values.key(cell), HalfWidth.NONE),
            (one, other) -> one.at(size) <= other.at(size) ? one : other);
      }
    }
    return new Allowance(strictest);
  }

  /**
   * Returns the share of a sum's allowance to give out, so as to leave room for the members that
   * were missing at the last beat. None is left for them where they could not fit anyway.
   */
  public double shareBesideMissing() {
    TermResult latest = statistics.latest();
    Range whole = latest == null || latest.missing() == 0 ? null : latest.wholeValue();
    Range reported = latest == null ? null : latest.reportedValue();
    if (whole == null || reported == null || reduction().combination() != Combination.SUM) {
      return 1;
    }
    double allowed = allowance().widthOf(KeyedValue.of(Key.NONE, reported.lo(), reported.hi()));
    double left = 1 - (whole.width() - reported.width()) / allowed;
    return left >= 0 ? Math.max(LEAST_SHARE_BESIDE_MISSING, Math.min(1, left)) : 1;
  }

  /** A ratio may have the same term as numerator and denominator. */
  void join(LiveGroup group) {
    if (groups.isEmpty() || groups.get(groups.size() - 1) != group) {
      groups.add(group);
      onQueriesChanged();
    }
  }

  void leave(LiveGroup group) {
    groups.remove(group);
    onQueriesChanged();
  }

  private void onQueriesChanged() {
    onlyQuery = groups.size() == 1 ? groups.get(0).query().number() : -1;
    picked = null;
    leadersNeeded = -1;
    statistics.onQueriesChanged();
  }

  @Override
  public int hashCode() {
    return Long.hashCode(key());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }
}
