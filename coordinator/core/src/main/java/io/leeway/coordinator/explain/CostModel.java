package io.leeway.coordinator.explain;

import static java.util.Objects.requireNonNull;

import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Bound;
import io.leeway.model.query.Expression;
import io.leeway.model.query.TermWidths;
import io.leeway.model.reduction.Count;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How often each member would be passed on to a coordinator, taking its value for a random walk.
 * journal/explain.md compares this with what happens.
 */
final class CostModel {
  /** Of the allowed width: about the half-width of a narrow filter, for any kind that has them. */
  private static final double CLOSE = 0.43;

  private final boolean pooled;
  private final int answersPerBeat;

  CostModel(boolean pooled, int answersPerBeat) {
    this.pooled = pooled;
    this.answersPerBeat = answersPerBeat;
  }

  Map<MeasuredMember, Double> reportsPerBeat(
      Collection<MeasuredGroup> measuredGroups, Bound bound) {
    Map<MeasuredMember, Double> rates = new LinkedHashMap<>();
    for (MeasuredGroup group : measuredGroups) {
      Range value = group.value();
      if (value == null) {
        continue;
      }
      Expression expression = group.query().expression();
      Formula.Inputs inputs = group.inputs();
      TermWidths widths = TermWidths.of(expression, bound, inputs);
      for (int term = 0; term < expression.terms().size(); term++) {
        Reduction reduction = expression.terms().get(term).reduction();
        List<MeasuredMember> members = group.members(term);
        double width = expression.aggregate() == null ? widths.of(term) : bound.allowedWidth(value);
        if (reduction == Reduction.SUM) {
          boolean isAverage = expression.uses().get(term).aggregate() == Aggregate.AVG;
          priceSum(members, width * (isAverage ? members.size() : 1), rates);
        } else {
          Range result =
              requireNonNull(requireNonNull(inputs.terms().get(term).get(Labels.NONE)).range());
          members.forEach(
              member ->
                  rates.merge(member, priceAlone(member, reduction, result, width), Math::max));
        }
      }
    }
    return rates;
  }

  /** One report carries all of a member's metrics, so it counts for its costliest. */
  double total(Map<MeasuredMember, Double> rates) {
    Map<String, Double> byMember = new HashMap<>();
    rates.forEach((member, rate) -> byMember.merge(member.id(), rate, Math::max));
    return byMember.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  /**
   * Units share the width by the cube roots of their variances. A pool that leaves its slack costs
   * one report, which is put down to its members by their variances.
   */
  private void priceSum(
      List<MeasuredMember> members, double width, Map<MeasuredMember, Double> rates) {
    Map<Object, List<MeasuredMember>> units = new LinkedHashMap<>();
    members.stream()
        .sorted(Comparator.comparingDouble(MeasuredMember::noise))
        .forEach(
            member ->
                units
                    .computeIfAbsent(pooled ? member.zone() : member.id(), key -> new ArrayList<>())
                    .add(member));
    double demand = units.values().stream().mapToDouble(CostModel::demandOf).sum();
    for (List<MeasuredMember> unit : units.values()) {
      double slack = width / 2 * demandOf(unit) / demand;
      double variance = unit.stream().mapToDouble(member -> member.noise() * member.noise()).sum();
      double rate = escapes(slack, Math.sqrt(variance));
      for (MeasuredMember member : unit) {
        double share = variance == 0 ? 0 : member.noise() * member.noise() / variance;
        rates.merge(member, rate * share, Math::max);
      }
    }
  }

  /** Near the result a member has a close filter. Elsewhere it can escape on one side only. */
  private double priceAlone(
      MeasuredMember member, Reduction reduction, Range result, double width) {
    if (reduction instanceof Count count) {
      return escapes(Math.abs(member.value() - count.threshold().level()), member.noise()) / 2;
    }
    double beyond = member.value() - (result.lo() + result.hi()) / 2;
    boolean leads = reduction instanceof TopK top && top.direction() * beyond >= 0;
    return leads || Math.abs(beyond) <= width
        ? escapes(CLOSE * width, member.noise())
        : escapes(Math.abs(beyond), member.noise()) / 2;
  }

  /** With x deviations of room, a walk takes about 1 + 0.8 x + x² steps to leave it. */
  private double escapes(double room, double noisePerBeat) {
    double x = room / noisePerBeat * Math.sqrt(answersPerBeat);
    return noisePerBeat == 0 ? 0 : answersPerBeat / (1 + 0.8 * x + x * x);
  }

  private static double demandOf(List<MeasuredMember> unit) {
    return Math.cbrt(unit.stream().mapToDouble(member -> member.noise() * member.noise()).sum());
  }
}
