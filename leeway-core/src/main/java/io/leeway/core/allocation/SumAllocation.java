package io.leeway.core.allocation;

import static java.util.Objects.requireNonNull;

import io.leeway.core.answer.Finding;
import io.leeway.core.link.Group;
import io.leeway.core.metric.Interval;
import io.leeway.core.reduction.Allowance;
import io.leeway.core.roster.Positions;
import io.leeway.core.roster.Roster;
import io.leeway.core.roster.Scope;
import io.leeway.core.roster.Scope.Slice;
import io.leeway.core.terms.Experience;
import io.leeway.core.terms.LiveTerm;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the sums' bounds into budgets, has a policy share them, and writes down the result. */
final class SumAllocation {
  private final boolean pooled;
  private final WidthPolicy policy;

  SumAllocation(Allocator allocator) {
    this.pooled = allocator == Allocator.POOLED;
    this.policy =
        switch (allocator) {
          case POOLED, PRICED -> new PricedPolicy();
          case UNIFORM -> new UniformPolicy();
          case OLSTON -> new OlstonPolicy();
        };
  }

  boolean isPooled() {
    return pooled;
  }

  void allocate(List<LiveTerm> sums, ZoneDrafts zones, Chores chores) {
    List<Budget> budgets = new ArrayList<>();
    List<ZoneDraft> drafts = zones.all();
    chores.forEach(
        sums,
        Planner.TERMS_PER_CHORE,
        term -> {
          Budget budget = term.groups().isEmpty() ? null : budget(term, zones);
          if (budget != null) {
            budgets.add(budget);
          }
        });
    chores.then(
        () ->
            policy.share(
                budgets, drafts.stream().flatMap(zone -> zone.units().stream()).toList(), chores));
    chores.forEach(drafts, Planner.ZONES_PER_CHORE, this::grant);
  }

  private @Nullable Budget budget(LiveTerm term, ZoneDrafts zones) {
    Roster roster = zones.roster();
    int metric = term.metricIn(roster);
    Scope scope = term.scope(roster);
    List<Unit> units = new ArrayList<>();
    for (Slice slice : zones.slicesOf(term)) {
      addUnits(zones.of(slice), new Group(metric, slice.positions()), units);
    }
    if (units.isEmpty()) {
      return null;
    }
    double ownMembers = units.stream().mapToInt(unit -> unit.group.sources().size()).sum();
    double memberShare = ownMembers / scope.members();
    long total = estimateTotal(term, units, memberShare);
    Allowance allowance =
        term.allowance(new Interval(total, total), roster.metrics().get(metric), scope.members());
    double width = allowance.ticks();
    if (allowance.relative()) {
      // A relative bound is a share of the interval's nearer end, not of its middle.
      width /= 1 + width / 2 / Math.abs(total);
    }
    double share = claimShare(term.experience(), units, memberShare);
    Budget budget =
        new Budget(term, units, Math.max(1, width / 2 * share * term.experience().trust()));
    for (Unit unit : units) {
      unit.budgets.add(budget);
      unit.relative &= allowance.relative();
    }
    return budget;
  }

  private void addUnits(ZoneDraft zone, Group group, List<Unit> units) {
    if (pooled) {
      addUnit(zone.unit(group), units);
      return;
    }
    for (int i = 0; i < group.sources().size(); i++) {
      addUnit(zone.unit(new Group(group.metric(), Positions.only(group.sources().get(i)))), units);
    }
  }

  /** There is no unit for members of which nothing is known yet. */
  private static void addUnit(@Nullable Unit unit, List<Unit> units) {
    if (unit != null) {
      units.add(unit);
    }
  }

  /** By the last beat, or for a new query by the members that this coordinator has. */
  private static long estimateTotal(LiveTerm term, List<Unit> units, double memberShare) {
    Finding latest = term.experience().latest();
    if (latest != null) {
      return latest.summary().value().middle();
    }
    return (long) (units.stream().mapToDouble(unit -> unit.magnitude).sum() / memberShare);
  }

  /** Coordinators share a width as one would share it among all their units: by the cube root. */
  private static double claimShare(Experience experience, List<Unit> units, double memberShare) {
    double demand = 0;
    for (Unit unit : units) {
      demand += Math.cbrt(unit.savings.noise() * unit.savings.noise());
    }
    experience.demand(demand);
    double others = experience.othersDemand();
    return Double.isNaN(others) ? memberShare : demand / (demand + others);
  }

  private void grant(ZoneDraft zone) {
    if (pooled) {
      zone.sendPools();
      return;
    }
    for (Unit unit : zone.units()) {
      int metric = unit.group.metric();
      requireNonNull(zone.limits(unit.group.sources().get(0), metric))
          .reachAtMost(unit.reach(zone.mirror().metrics().get(metric).tick()));
    }
  }
}
