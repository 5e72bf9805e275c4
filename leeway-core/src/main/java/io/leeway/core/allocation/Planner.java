package io.leeway.core.allocation;

import io.leeway.core.evidence.Mirror;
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
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Draws up the filters and pools of this coordinator's zones, once a beat, and sends them out. */
public final class Planner {
  /** A second plan is made this long before the beat if queries or sessions have changed. */
  private static final long LAST_CALL_US = 350_000;

  /** The share of a zone's sources that may be sent an order at each beat, in the long run. */
  private static final double ORDERS_PER_BEAT = 0.15;

  /** Pools are most of the work of planning, and their noise changes slowly. */
  private static final int POOL_PLAN_BEATS = 3;

  private static final int SPARE_ORDERS = 10;

  private final TermBook book;
  private final SumAllocation sums;
  private Map<Mirror, TokenBucket> orderBudgets = Map.of();
  private long plannedBeatUs = Long.MIN_VALUE;
  private boolean replanned;
  private long plannedVersion;
  private boolean sessionsChanged;
  private long plansSinceChange;

  public Planner(Allocator allocator, TermBook book) {
    this.book = book;
    this.sums = new SumAllocation(allocator);
  }

  public void onSession() {
    sessionsChanged = true;
  }

  /** Plans if it is time to, and returns when to be called again. */
  public long poll(TimeFix now, Rhythm rhythm, Roster roster, Collection<Post> posts) {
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
    long nextUs =
        earliestUs < firstUs
            ? firstUs
            : earliestUs < secondUs ? secondUs : firstUs + rhythm.beatUs();
    return now.monotonicAfter(nextUs);
  }

  private void plan(Roster roster, Collection<Post> posts, Rhythm rhythm, long nowUs) {
    boolean changed = sessionsChanged || book.version() != plannedVersion;
    plansSinceChange = changed ? 0 : plansSinceChange + 1;
    plannedVersion = book.version();
    sessionsChanged = false;
    Map<Integer, ZoneDraft> zones = new LinkedHashMap<>();
    for (Post post : posts) {
      Mirror mirror = post.mirror();
      if (mirror != null && mirror.matches(roster)) {
        zones.put(mirror.zone().number(), new ZoneDraft(post, mirror));
      }
    }
    List<LiveTerm> sumTerms = new ArrayList<>();
    for (LiveTerm term : book.terms()) {
      if (roster.metricIndex(term.term().metric()) < 0) {
        continue;
      } else if (term.reduction() == Reduction.SUM) {
        sumTerms.add(term);
      } else if (term.reduction() instanceof Fenced fenced) {
        Fences.allocate(term, fenced, roster, zones);
      } else {
        Band.allocate(term, roster, zones);
      }
    }
    if (!sums.isPooled()
        || plansSinceChange < POOL_PLAN_BEATS
        || plansSinceChange % POOL_PLAN_BEATS == 0) {
      sums.allocate(sumTerms, roster, zones);
    }
    Map<Mirror, TokenBucket> budgets = new HashMap<>();
    for (ZoneDraft zone : zones.values()) {
      TokenBucket budget = orderBudgets.get(zone.mirror());
      budget = budget != null ? budget : orderBudget(zone.mirror().zone(), rhythm, nowUs);
      budgets.put(zone.mirror(), budget);
      zone.sendOrders(budget, nowUs);
    }
    orderBudgets = budgets;
  }

  /** Enough to order every source twice at the start, as its filters are first learned. */
  private static TokenBucket orderBudget(Zone zone, Rhythm rhythm, long nowUs) {
    double perBeat = ORDERS_PER_BEAT * zone.size() + SPARE_ORDERS;
    return new TokenBucket(
        2.0 * zone.size() + SPARE_ORDERS, perBeat * 1e6 / rhythm.beatUs(), nowUs);
  }
}
