package io.leeway.coordinator.allocation;

import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.evidence.Rule;
import io.leeway.model.keyed.Combination;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.PlanningTimes;
import io.leeway.protocol.time.TimeFix;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Draws up the rules of this coordinator's zones, after each beat, and sends out those that have
 * changed.
 */
public final class Planner {
  /** After a zone has come without rules, so many plans in a row are full ones. */
  private static final int FULL_PLANS_AT_FIRST = 3;

  static final int TERMS_PER_TASK = 200;
  static final int ZONES_PER_TASK = 16;

  private final Allocator allocator;
  private final TermRegistry registry;
  private final ZonePlans plans;
  private final MovePlanner moves;
  private final TaskQueue tasks;
  private final Market market = new Market();

  /** The rule that all the subjects of a term have, for terms that are not sums. */
  private final Map<LiveTerm, Rule> given = new HashMap<>();

  private long additions;
  private long closedBeatUs = Long.MIN_VALUE;
  private long plannedBeatUs = Long.MIN_VALUE;
  private long zonesGained;
  private long plansSinceGain;
  private long sweptVersion;

  public Planner(
      Allocator allocator,
      TermRegistry registry,
      ZonePlans plans,
      MovePlanner moves,
      FailureListener failures) {
    this.allocator = allocator;
    this.registry = registry;
    this.plans = plans;
    this.moves = moves;
    this.tasks = new TaskQueue(failures);
  }

  /** Plans wait for this, since they are made from the beat's results. */
  public void onBeatClosed(long beatUs) {
    closedBeatUs = beatUs;
  }

  /** Plans if it is time to, and returns when to be called again. */
  public long poll(TimeFix now, Settings settings, Roster roster) {
    if (!tasks.isEmpty()) {
      tasks.doNext();
    } else if (plannedBeatUs != closedBeatUs) {
      plannedBeatUs = closedBeatUs;
      plan(roster, settings);
    }
    return tasks.isEmpty() ? Long.MAX_VALUE : now.monotonicUs() + 1;
  }

  private void plan(Roster roster, Settings settings) {
    plans.noteEndedSessions();
    plansSinceGain = plans.zonesGained() == zonesGained ? plansSinceGain + 1 : 0;
    zonesGained = plans.zonesGained();
    boolean isFull =
        plansSinceGain < FULL_PLANS_AT_FIRST
            || PlanningTimes.isFullyPlanned(plannedBeatUs, settings.timetable());
    if (isFull || registry.version() != sweptVersion) {
      sweptVersion = registry.version();
      tasks.forEach(plans.all(), ZONES_PER_TASK, this::dropUnused);
    }
    if (isFull || plans.additions() != additions) {
      additions = plans.additions();
      given.clear();
    }
    List<SumRules> sums = new ArrayList<>();
    tasks.forEach(
        List.copyOf(registry.terms()),
        TERMS_PER_TASK,
        term -> {
          boolean isDue = isFull || term.statistics().needsPlan();
          if (isDue
              || term.question().combination() != Combination.SUM
              || term.hasUnwatchedLeader()) {
            plan(term, isDue, roster, sums);
          }
        });
    tasks.then(() -> share(sums, isFull, settings.timetable().beatUs()));
    moves.plan(tasks, roster, settings);
    tasks.forEach(plans.all(), ZONES_PER_TASK, plans::send);
  }

  private void dropUnused(ZonePlan zone) {
    plans.send(zone);
    zone.dropUnused();
    plans.send(zone);
  }

  /** Sums share their cells' widths, so they are only collected here. */
  private void plan(LiveTerm term, boolean isDue, Roster roster, List<SumRules> sums) {
    TermResult latest = term.statistics().latest();
    if (latest == null || term.groups().isEmpty() || !plans.hasSubjectsOf(term, roster)) {
      return;
    }
    if (isDue || term.term().hasKeys() || term.hasAlerts()) {
      term.beginPlan(plannedBeatUs);
    }
    if (term.isPickedFrom()) {
      // With so many keys, one would nearly always leave its filter, and the group be reported.
      Rule exact = Rule.exact(term.firstListing());
      plans.subjectsOf(term, roster).forEach(subject -> subject.require(term, exact));
    } else if (term.question().combination() == Combination.SUM) {
      SumRules sum =
          new SumRules(
              term,
              plans.subjectsOf(term, roster),
              term.resolveMembers(roster),
              latest.overReported());
      sum.giveShapes();
      sums.add(sum);
    } else {
      Rule rule =
          term.reduction() instanceof Quantile
              ? QuantileRules.of(term, roster)
              : ExtremeRules.of(term, roster);
      if (!rule.equals(given.put(term, rule))) {
        plans.subjectsOf(term, roster).forEach(subject -> subject.require(term, rule));
      }
    }
  }

  private void share(List<SumRules> sums, boolean isFull, long beatUs) {
    market.clear(isFull);
    tasks.forEach(sums, TERMS_PER_TASK, sum -> sum.enter(market, isFull, plannedBeatUs, beatUs));
    tasks.then(market::shareEqually);
    if (allocator == Allocator.PRICED) {
      tasks.then(market::open);
      for (int round = 0; round < Market.ROUNDS; round++) {
        tasks.then(market::trade);
      }
      tasks.then(market::close);
    }
    tasks.forEach(sums, TERMS_PER_TASK, sum -> sum.grant(market));
  }
}
