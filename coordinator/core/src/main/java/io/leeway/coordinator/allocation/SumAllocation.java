package io.leeway.coordinator.allocation;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermStatistics;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.reduction.AllowedWidth;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the sums' bounds into budgets, has a policy share them, and writes down the result. */
final class SumAllocation {
  /**
   * Estimates start from the middle of an answer, so a pool that is a whole sum gets only this
   * share of its bound. The errors of several pools mostly cancel, and add up as their square root.
   */
  private static final double USUAL_ERROR = 0.4;

  private final Allocator allocator;
  private final WidthPolicy policy;

  SumAllocation(Allocator allocator) {
    this.allocator = allocator;
    this.policy = allocator.newPolicy();
  }

  boolean isPooled() {
    return allocator.usesPools();
  }

  void allocate(List<LiveTerm> sums, ZonePlanBuilders zones, TaskQueue tasks) {
    List<WidthBudget> budgets = new ArrayList<>();
    List<ZonePlanBuilder> builders = zones.all();
    tasks.forEach(
        sums,
        Planner.TERMS_PER_TASK,
        term -> {
          WidthBudget budget = term.groups().isEmpty() ? null : budget(term, zones);
          if (budget != null) {
            budgets.add(budget);
          }
        });
    tasks.then(
        () ->
            policy.share(
                budgets, builders.stream().flatMap(zone -> zone.units().stream()).toList(), tasks));
    tasks.forEach(builders, Planner.ZONES_PER_TASK, allocator::grant);
  }

  private @Nullable WidthBudget budget(LiveTerm term, ZonePlanBuilders zones) {
    Roster roster = zones.roster();
    int metric = term.metricIn(roster);
    MemberSet scope = term.resolveMembers(roster);
    List<AllocationUnit> units = new ArrayList<>();
    for (Slice slice : zones.slicesOf(term)) {
      addUnits(zones.of(slice), new SourceSet(metric, slice.positions()), units);
    }
    if (units.isEmpty()) {
      return null;
    }
    double ownMembers = units.stream().mapToInt(unit -> unit.group.sources().size()).sum();
    double memberShare = ownMembers / scope.members();
    long total = estimateTotal(term, units, memberShare);
    AllowedWidth allowance =
        term.allowance(new Interval(total, total), roster.metrics().get(metric), scope.members());
    double width = allowance.ticks() * term.shareBesideMissing();
    if (allowance.relative()) {
      // A relative bound is a share of the interval's nearer end, not of its middle.
      width /= 1 + width / 2 / Math.abs(total);
    }
    double share = claimShare(term.statistics(), units, memberShare);
    double booked = term.statistics().bookWidth(scope.slices().size());
    if (term.hasEstimates()) {
      booked = Math.min(booked, USUAL_ERROR * Math.sqrt(scope.slices().size()));
    }
    WidthBudget budget = new WidthBudget(term, units, Math.max(1, width / 2 * share * booked));
    for (AllocationUnit unit : units) {
      unit.budgets.add(budget);
      unit.relative &= allowance.relative();
    }
    return budget;
  }

  private void addUnits(ZonePlanBuilder zone, SourceSet group, List<AllocationUnit> units) {
    for (SourceSet part : allocator.divide(group)) {
      // There is no unit for members of which nothing is known yet.
      AllocationUnit unit = zone.findOrCreateUnit(part);
      if (unit != null) {
        units.add(unit);
      }
    }
  }

  /** By the last beat, or for a new query by the members that this coordinator has. */
  private static long estimateTotal(LiveTerm term, List<AllocationUnit> units, double memberShare) {
    TermResult latest = term.statistics().latest();
    if (latest != null) {
      return latest.summary().value().middle();
    }
    return (long) (units.stream().mapToDouble(unit -> unit.magnitude).sum() / memberShare);
  }

  /** Coordinators share a width as one would share it among all their units: by the cube root. */
  private static double claimShare(
      TermStatistics statistics, List<AllocationUnit> units, double memberShare) {
    double demand = 0;
    for (AllocationUnit unit : units) {
      demand += Math.cbrt(unit.noise * unit.noise);
    }
    // The others know only the last claim. With the new one, the shares would not add up to 1.
    double claimed = statistics.ownDemand();
    double others = statistics.othersDemand();
    statistics.demand(demand);
    return Double.isNaN(others) || claimed == 0 ? memberShare : claimed / (claimed + others);
  }
}
