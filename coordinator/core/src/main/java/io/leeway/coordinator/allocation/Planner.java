package io.leeway.coordinator.allocation;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.coordinator.zone.OwnedZone;
import io.leeway.model.reduction.BandedReduction;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.PlanningTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.time.TokenBucket;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Draws up the filters and pools of this coordinator's zones, once a beat, and sends them out. */
public final class Planner {
  /** The share of a zone's sources that may be sent an order at each beat, in the long run. */
  private static final double ORDERS_PER_BEAT = 0.15;

  /** Pools are most of the work of planning, and their noise changes slowly. */
  private static final int POOL_PLAN_BEATS = 3;

  private static final int SPARE_ORDERS = 10;

  static final int TERMS_PER_TASK = 200;
  static final int ZONES_PER_TASK = 16;

  private final TermRegistry registry;
  private final Progress progress;
  private final SumAllocation sums;
  private final TaskQueue tasks;
  private final Map<RelaySession, TokenBucket> orderBudgets = new HashMap<>();
  private long closedBeatUs = Long.MIN_VALUE;
  private long plannedBeatUs = Long.MIN_VALUE;
  private boolean replanned;
  private long plannedVersion;
  private boolean sessionsChanged;
  private long plansSinceChange;

  public Planner(
      Allocator allocator, TermRegistry registry, FailureListener failures, Progress progress) {
    this.progress = progress;
    this.registry = registry;
    this.tasks = new TaskQueue(failures);
    this.sums = new SumAllocation(allocator);
  }

  /** Plans wait for this, since a new filter or pool could disturb the answers of an open beat. */
  public void onBeatClosed(long beatUs) {
    closedBeatUs = beatUs;
  }

  public void onSession() {
    sessionsChanged = true;
  }

  /** Plans if it is time to, and returns when to be called again. */
  public long poll(
      TimeFix now, Timetable timetable, Roster roster, Collection<OwnedZone> ownedZones) {
    if (!tasks.isEmpty()) {
      tasks.doNext();
      return now.monotonicUs() + 1;
    }
    long earliestUs = now.time().earliestUs();
    long beatUs = timetable.beatAtOrBefore(earliestUs);
    long secondUs = beatUs + timetable.beatUs() - PlanningTimes.LAST_PLAN_US;
    if (beatUs != plannedBeatUs && beatUs == closedBeatUs) {
      plannedBeatUs = beatUs;
      replanned = false;
      plan(roster, ownedZones, timetable, now.monotonicUs());
    } else if (!replanned && earliestUs >= secondUs) {
      replanned = true;
      if (sessionsChanged || registry.version() != plannedVersion) {
        plan(roster, ownedZones, timetable, now.monotonicUs());
      }
    }
    if (!tasks.isEmpty()) {
      return now.monotonicUs() + 1;
    }
    return earliestUs < secondUs ? now.monotonicAfter(secondUs) : Long.MAX_VALUE;
  }

  private void plan(
      Roster roster, Collection<OwnedZone> ownedZones, Timetable timetable, long nowUs) {
    boolean changed = sessionsChanged || registry.version() != plannedVersion;
    plansSinceChange = changed ? 0 : plansSinceChange + 1;
    plannedVersion = registry.version();
    sessionsChanged = false;
    ZonePlanBuilders zones = new ZonePlanBuilders(roster, ownedZones, progress);
    Map<Boolean, List<LiveTerm>> byBeingSum =
        registry.terms().stream()
            .filter(term -> term.metricIn(roster) >= 0)
            .collect(Collectors.partitioningBy(term -> term.reduction() == Reduction.SUM));
    tasks.forEach(
        requireNonNull(byBeingSum.get(false)), TERMS_PER_TASK, term -> constrain(term, zones));
    if (!sums.isPooled()
        || plansSinceChange < POOL_PLAN_BEATS
        || plansSinceChange % POOL_PLAN_BEATS == 0) {
      sums.allocate(requireNonNull(byBeingSum.get(true)), zones, tasks);
    }
    tasks.forEach(zones.all(), ZONES_PER_TASK, ZonePlanBuilder::sendPlan);
    orderBudgets
        .keySet()
        .retainAll(
            zones.all().stream().map(ZonePlanBuilder::relaySession).collect(Collectors.toSet()));
    tasks.forEach(
        zones.all(),
        ZONES_PER_TASK,
        zone ->
            zone.sendOrders(
                orderBudgets.computeIfAbsent(
                    zone.relaySession(),
                    relaySession -> orderBudget(relaySession.zone(), timetable, nowUs)),
                nowUs));
  }

  private static void constrain(LiveTerm term, ZonePlanBuilders zones) {
    if (term.groups().isEmpty()) {
      return;
    }
    switch (term.reduction().kind()) {
      case BANDED -> ExclusionFilters.allocate(term, (BandedReduction) term.reduction(), zones);
      case EXTREME -> ExtremeFilters.allocate(term, (Extreme) term.reduction(), zones);
      case SUM -> throw new IllegalArgumentException("sums are allocated together");
    }
  }

  /** Enough to order every source twice at the start, as its filters are first learned. */
  private static TokenBucket orderBudget(Zone zone, Timetable timetable, long nowUs) {
    double perBeat = ORDERS_PER_BEAT * zone.size() + SPARE_ORDERS;
    return new TokenBucket(
        2.0 * zone.size() + SPARE_ORDERS, perBeat * 1e6 / timetable.beatUs(), nowUs);
  }
}
