package io.leeway.coordinator.allocation;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.terms.Allowance;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.coordinator.terms.TermStatistics;
import io.leeway.link.evidence.Rule;
import io.leeway.model.keyed.Combination;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.keyed.RowIndex;
import io.leeway.protocol.time.PlanningTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Draws up the rules of this coordinator's zones, after each beat, and sends out those that have
 * changed.
 */
public final class Planner {
  static final int TERMS_PER_TASK = 200;
  static final int ZONES_PER_TASK = 16;

  private final Allocator allocator;
  private final TermRegistry registry;
  private final ZonePlans plans;
  private final MovePlanner moves;
  private final TaskQueue tasks;
  private final Market market = new Market();

  private final RowIndex index = new RowIndex();
  private final List<LiveTerm> planned = new ArrayList<>();

  private long closedBeatUs = Long.MIN_VALUE;
  private long plannedBeatUs = Long.MIN_VALUE;
  private long plansMade;
  private long sweptVersion;
  private long sweptRemovals;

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

  /** Returns the terms of the latest plan that have members here. It is not to be changed. */
  public List<LiveTerm> planned() {
    return planned;
  }

  /** Plans if it is time to, and returns when to be called again. */
  public long poll(TimeFix now, Settings settings, Roster roster) {
    if (closedBeatUs < settings.timetable().beatAtOrBefore(now.time().earliestUs())) {
      // A plan that has outlasted its beat goes on after the answers of the next.
      return Long.MAX_VALUE;
    } else if (!tasks.isEmpty()) {
      tasks.doNext();
    } else if (plannedBeatUs != closedBeatUs) {
      plannedBeatUs = closedBeatUs;
      plan(roster, settings);
    }
    return tasks.isEmpty() ? Long.MAX_VALUE : now.monotonicUs() + 1;
  }

  private void plan(Roster roster, Settings settings) {
    planned.clear();
    plans.noteEndedSessions();
    boolean isReview = plansMade++ % PlanningTimes.BEATS_PER_REVIEW == 0;
    Timetable timetable = settings.timetable();
    Predicate<LiveTerm> hasTurn =
        term -> term.hasTurnBetween(term.statistics().plannedUs(), plannedBeatUs, timetable);
    if (registry.index().removals() != sweptRemovals) {
      sweptRemovals = registry.index().removals();
      tasks.then(plans.ofTerms()::releaseUnused);
    }
    for (LiveTerm term : registry.takeNewlyLeft()) {
      plans.ofTerms().of(term).forEach(subject -> subject.zone().onQueriesLost(subject));
    }
    if (isReview || registry.version() != sweptVersion) {
      sweptVersion = registry.version();
      tasks.forSome(plans.all(), ZONES_PER_TASK, zones -> sweep(zones, isReview));
    }
    List<SumRules> sums = new ArrayList<>();
    tasks.forSome(
        List.copyOf(registry.terms()),
        TERMS_PER_TASK * plans.threads(),
        some -> planThoseDue(some, hasTurn, roster, sums));
    tasks.then(() -> share(sums, timetable.beatUs()));
    moves.plan(tasks, roster, settings);
    tasks.forSome(plans.all(), ZONES_PER_TASK, plans::send);
  }

  private void sweep(List<ZonePlan> zones, boolean isReview) {
    plans.send(zones);
    tasks.attemptEach(zones, ZonePlan::dropUnused);
    if (isReview) {
      long subjects = zones.stream().mapToLong(ZonePlan::subjectsToRecharge).sum();
      tasks.attempt(() -> plans.forEach(zones.size(), subjects, at -> zones.get(at).recharge()));
    }
    plans.send(zones);
  }

  private static boolean isDue(LiveTerm term, Predicate<LiveTerm> hasTurn) {
    TermStatistics statistics = term.statistics();
    if (statistics.latest() == null || term.isUnused() || term.isShed()) {
      return false;
    }
    return statistics.needsPlan()
        || (term.combination() == Combination.SUM
            ? hasTurn.test(term) || term.hasUnwatchedLeader()
            : statistics.hasUnplannedNews());
  }

  private void planThoseDue(
      List<LiveTerm> terms, Predicate<LiveTerm> hasTurn, Roster roster, List<SumRules> sums) {
    List<LiveTerm> due = new ArrayList<>();
    LongList values = new LongArrayList();
    tasks.attemptEach(
        terms,
        term -> {
          if (!isDue(term, hasTurn)) {
            return;
          } else if (plans.ofTerms().of(term).isEmpty()) {
            term.skipPlan(plannedBeatUs);
          } else {
            values.add(term.prepareAllowance());
            due.add(term);
          }
        });
    @Nullable Allowance[] ahead = findAllowances(due, values.longStream().sum());
    for (int place = 0; place < ahead.length; place++) {
      LiveTerm term = due.get(place);
      Allowance found = ahead[place];
      tasks.attempt(() -> plan(term, found == null ? term.findAllowance() : found, roster, sums));
    }
  }

  /** Returns those that the workers have found, if that is worth their while. */
  private @Nullable Allowance[] findAllowances(List<LiveTerm> terms, long values) {
    @Nullable Allowance[] found = new Allowance[terms.size()];
    int lanes = plans.lanesFor(values);
    IntConsumer ofLane =
        lane -> {
          for (int place = lane; place < found.length; place += lanes) {
            found[place] = terms.get(place).findAllowance();
          }
        };
    if (lanes > 1 && found.length > 1) {
      tasks.attempt(() -> plans.forEach(lanes, values, ofLane));
    }
    return found;
  }

  /** Sums share their cells' widths, so they are only collected here. */
  private void plan(LiveTerm term, Allowance allowance, Roster roster, List<SumRules> sums) {
    term.beginPlan(plannedBeatUs, allowance);
    planned.add(term);
    if (term.isPickedFrom()) {
      // With so many keys, one would nearly always leave its filter, and the group be reported.
      plans.ofTerms().requireOfAll(term, Rule.exact(term.firstListing()));
    } else if (term.combination() == Combination.SUM) {
      SumRules sum =
          new SumRules(
              term,
              plans.subjectsOf(term),
              term.resolveMembers(roster),
              requireNonNull(term.statistics().latest()).overReported());
      sum.giveShapes(plans.ofTerms());
      sums.add(sum);
    } else {
      Rule rule =
          term.reduction() instanceof Quantile
              ? QuantileRules.of(term, roster)
              : ExtremeRules.of(term, roster);
      plans.ofTerms().requireOfAll(term, rule);
    }
  }

  private void enter(List<SumRules> sums, long beatUs) {
    tasks.attemptEach(sums, SumRules::findBudgets);
    long subjects = sums.stream().mapToLong(SumRules::subjects).sum();
    int lanes = plans.lanesFor(subjects);
    if (lanes > 1) {
      tasks.attempt(() -> plans.forEach(lanes, subjects, lane -> findStakes(sums, lane, lanes)));
    }
    tasks.attemptEach(sums, sum -> sum.enter(market, index, plannedBeatUs, beatUs));
  }

  private static void findStakes(List<SumRules> sums, int lane, int lanes) {
    RowIndex ofLane = new RowIndex();
    sums.forEach(sum -> sum.findStakesAhead(zone -> zone % lanes == lane, ofLane));
  }

  private void share(List<SumRules> sums, long beatUs) {
    market.clear();
    tasks.forSome(sums, TERMS_PER_TASK, some -> enter(some, beatUs));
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
