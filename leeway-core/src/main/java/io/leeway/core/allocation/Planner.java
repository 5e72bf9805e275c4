package io.leeway.core.allocation;

import static java.util.Objects.requireNonNull;

import io.leeway.core.evidence.Mirror;
import io.leeway.core.failure.FailureListener;
import io.leeway.core.reduction.Fenced;
import io.leeway.core.reduction.Reduction;
import io.leeway.core.roster.Roster;
import io.leeway.core.roster.Zone;
import io.leeway.core.terms.LiveTerm;
import io.leeway.core.terms.TermBook;
import io.leeway.core.zone.Post;
import io.leeway.protocol.time.Rhythm;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TokenBucket;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Draws up the filters and pools of this coordinator's zones, once a beat, and sends them out. */
public final class Planner {
  /** A second plan is made this long before the beat if queries or sessions have changed. */
  private static final long LAST_CALL_US = 350_000;

  /** The share of a zone's sources that may be sent an order at each beat, in the long run. */
  private static final double ORDERS_PER_BEAT = 0.15;

  /** Pools are most of the work of planning, and their noise changes slowly. */
  private static final int POOL_PLAN_BEATS = 3;

  private static final int SPARE_ORDERS = 10;

  static final int TERMS_PER_CHORE = 200;
  static final int ZONES_PER_CHORE = 16;

  private final TermBook book;
  private final SumAllocation sums;
  private final Chores chores;
  private final Map<Mirror, TokenBucket> orderBudgets = new HashMap<>();
  private long plannedBeatUs = Long.MIN_VALUE;
  private boolean replanned;
  private long plannedVersion;
  private boolean sessionsChanged;
  private long plansSinceChange;

  public Planner(Allocator allocator, TermBook book, FailureListener failures) {
    this.book = book;
    this.chores = new Chores(failures);
    this.sums = new SumAllocation(allocator);
  }

  public void onSession() {
    sessionsChanged = true;
  }

  /** Plans if it is time to, and returns when to be called again. */
  public long poll(TimeFix now, Rhythm rhythm, Roster roster, Collection<Post> posts) {
    if (!chores.isEmpty()) {
      chores.doNext();
      return now.monotonicUs() + 1;
    }
    long earliestUs = now.time().earliestUs();
    long beatUs = rhythm.beatAtOrBefore(earliestUs);
    long firstUs = beatUs + Rhythm.VERDICT_US;
    long secondUs = beatUs + rhythm.beatUs() - LAST_CALL_US;
    if (beatUs != plannedBeatUs && earliestUs >= firstUs) {
      plannedBeatUs = beatUs;
      replanned = false;
      plan(roster, posts, rhythm, now.monotonicUs());
    } else if (!replanned && earliestUs >= secondUs) {
      replanned = true;
      if (sessionsChanged || book.version() != plannedVersion) {
        plan(roster, posts, rhythm, now.monotonicUs());
      }
    }
    if (!chores.isEmpty()) {
      return now.monotonicUs() + 1;
    }
    if (earliestUs < firstUs) {
      return now.monotonicAfter(firstUs);
    }
    return now.monotonicAfter(earliestUs < secondUs ? secondUs : firstUs + rhythm.beatUs());
  }

  private void plan(Roster roster, Collection<Post> posts, Rhythm rhythm, long nowUs) {
    boolean changed = sessionsChanged || book.version() != plannedVersion;
    plansSinceChange = changed ? 0 : plansSinceChange + 1;
    plannedVersion = book.version();
    sessionsChanged = false;
    ZoneDrafts zones = new ZoneDrafts(roster, posts);
    Map<Boolean, List<LiveTerm>> byBeingSum =
        book.terms().stream()
            .filter(term -> term.metricIn(roster) >= 0)
            .collect(Collectors.partitioningBy(term -> term.reduction() == Reduction.SUM));
    chores.forEach(
        requireNonNull(byBeingSum.get(false)), TERMS_PER_CHORE, term -> constrain(term, zones));
    if (!sums.isPooled()
        || plansSinceChange < POOL_PLAN_BEATS
        || plansSinceChange % POOL_PLAN_BEATS == 0) {
      sums.allocate(requireNonNull(byBeingSum.get(true)), zones, chores);
    }
    orderBudgets
        .keySet()
        .retainAll(zones.all().stream().map(ZoneDraft::mirror).collect(Collectors.toSet()));
    chores.forEach(
        zones.all(),
        ZONES_PER_CHORE,
        zone ->
            zone.sendOrders(
                orderBudgets.computeIfAbsent(
                    zone.mirror(), mirror -> orderBudget(mirror.zone(), rhythm, nowUs)),
                nowUs));
  }

  private static void constrain(LiveTerm term, ZoneDrafts zones) {
    if (term.groups().isEmpty()) {
      return;
    }
    if (term.reduction() instanceof Fenced fenced) {
      Fences.allocate(term, fenced, zones);
    } else {
      Band.allocate(term, zones);
    }
  }

  /** Enough to order every source twice at the start, as its filters are first learned. */
  private static TokenBucket orderBudget(Zone zone, Rhythm rhythm, long nowUs) {
    double perBeat = ORDERS_PER_BEAT * zone.size() + SPARE_ORDERS;
    return new TokenBucket(
        2.0 * zone.size() + SPARE_ORDERS, perBeat * 1e6 / rhythm.beatUs(), nowUs);
  }
}
