package io.leeway.coordinator.explain;

import static java.util.stream.Collectors.groupingBy;

import io.leeway.coordinator.explain.MeasuredGroup.Budget;
import io.leeway.model.keyed.Combination;
import io.leeway.model.query.Bound;
import io.leeway.model.reduction.Count;
import io.leeway.model.reduction.TopK;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates how often a query's cells would be reported under one bound, taking each member's value
 * for a random walk. journal/explain.md compares this with what happens.
 */
final class CostModel {
  /** A filter near a result reaches about this share of the allowed width either way. */
  private static final double CLOSE = 0.43;

  /**
   * A sum that has estimates gives out no more of its bound than this times the root of its cells.
   */
  private static final double BESIDE_ESTIMATES = 0.4;

  private final boolean hasEstimates;
  private final Map<MeasuredMember, Double> byMember = new LinkedHashMap<>();
  private double reportsPerBeat;

  CostModel(Collection<MeasuredGroup> groups, Bound bound, boolean hasEstimates) {
    this.hasEstimates = hasEstimates;
    for (MeasuredGroup group : groups) {
      Map<Integer, Double> byZone = new HashMap<>();
      group.budgets(bound).forEach(budget -> price(budget, byZone));
      reportsPerBeat += byZone.values().stream().mapToDouble(Double::doubleValue).sum();
    }
  }

  /**
   * Returns how many times a beat a walk leaves a filter. With x deviations of room, that takes
   * about 1 + 0.8 x + x² steps.
   */
  static double escapes(double room, double noise) {
    double x = room / noise;
    return noise > 0 ? 1 / (1 + 0.8 * x + x * x) : 0;
  }

  double reportsPerBeat() {
    return reportsPerBeat;
  }

  /** Returns the reports a beat that are put down to each member. */
  Map<MeasuredMember, Double> byMember() {
    return byMember;
  }

  /** One report carries all of a group's terms in a zone, so it counts for the costliest. */
  private void price(Budget budget, Map<Integer, Double> byZone) {
    Map<Integer, List<MeasuredMember>> cells =
        budget.members().stream().collect(groupingBy(MeasuredMember::zone));
    double demand =
        cells.values().stream().mapToDouble(cell -> Math.cbrt(weightOf(cell, budget))).sum();
    double share = hasEstimates ? Math.min(1, BESIDE_ESTIMATES * Math.sqrt(cells.size())) : 1;
    double slack = share * budget.width() / 2;
    cells.forEach(
        (zone, cell) -> {
          double weight = weightOf(cell, budget);
          if (weight > 0) {
            double rate = rateOf(weight, slack * Math.cbrt(weight) / demand, budget);
            byZone.merge(zone, rate, Math::max);
            cell.forEach(
                member ->
                    byMember.merge(member, rate * weightOf(member, budget) / weight, Math::max));
          }
        });
  }

  /** A sum's cell has the slack. Any other is reported when one of its members escapes. */
  private double rateOf(double weight, double slack, Budget budget) {
    double whenAnyEscapes = -Math.expm1(-weight);
    if (budget.reduction().combination() != Combination.SUM) {
      return whenAnyEscapes;
    }
    double rate = escapes(slack, Math.sqrt(weight));
    return budget.reduction() instanceof Count ? Math.min(rate, whenAnyEscapes) : rate;
  }

  private double weightOf(List<MeasuredMember> cell, Budget budget) {
    return cell.stream().mapToDouble(member -> weightOf(member, budget)).sum();
  }

  /**
   * Returns the variance that a member adds to a sum, or else how often it escapes. Far from the
   * result or the threshold it can do so on one side only.
   */
  private double weightOf(MeasuredMember member, Budget budget) {
    if (budget.reduction() instanceof Count count) {
      double room = Math.abs(member.value() - count.threshold().level());
      return escapes(room, member.noise()) / 2;
    } else if (budget.reduction().combination() == Combination.SUM) {
      return member.noise() * member.noise();
    }
    double beyond = member.value() - budget.value();
    boolean leads = budget.reduction() instanceof TopK top && top.direction() * beyond >= 0;
    return leads || Math.abs(beyond) <= budget.width()
        ? escapes(CLOSE * budget.width(), member.noise())
        : escapes(Math.abs(beyond), member.noise()) / 2;
  }
}
