package io.leeway.model.formula;

import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.number.Range;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A comparison that depends only on the proportion of two sums of rates. It is made a second time
 * with one of them as the unit, so that the doubt about time which both have cancels.
 *
 * @param inUnits holds just where the comparison does, in any group where the unit is positive
 * @param hasSameValue whether it then has the comparison's value too
 */
public record Proportion(
    Arithmetic comparison, Formula unit, Arithmetic inUnits, boolean hasSameValue)
    implements Formula {

  @Override
  public Vector compute(Inputs inputs) {
    Vector lefts = comparison.left().evaluate(inputs);
    Vector rights = comparison.right().evaluate(inputs);
    Vector compared = comparison.between(lefts, rights);
    Vector gaps =
        new Arithmetic(Operator.SUBTRACT, comparison.left(), comparison.right())
            .between(lefts, rights);
    Vector units = unit.evaluate(inputs);
    Map<Labels, Sample> sharper = new HashMap<>(compared.listed());
    inUnits
        .evaluate(inputs)
        .listed()
        .forEach(
            (group, second) -> {
              Sample gap = gaps.listed().get(group);
              if (gap != null && second.exists() == Truth.TRUE && isPositive(units, group)) {
                sharper.computeIfPresent(group, (same, first) -> both(first, second, gap));
              }
            });
    return new Vector(sharper, compared.unlisted());
  }

  @Override
  public List<String> labels() {
    return comparison.labels();
  }

  @Override
  public List<Formula> operands() {
    return List.of(comparison, unit, inUnits);
  }

  private static boolean isPositive(Vector units, Labels group) {
    Sample sample = units.listed().get(group);
    return sample != null && sample.range() != null && sample.range().lo() > 0;
  }

  /** The gap between the two sides passes whatever tests are inside them. */
  private Sample both(Sample first, Sample second, Sample gap) {
    Range one = first.range();
    Range other = second.range();
    if (one == null || other == null) {
      return first;
    }
    boolean isFilter = comparison.operator().kind() == Operator.Kind.FILTER;
    double lo = Math.max(one.lo(), other.lo());
    double hi = Math.min(one.hi(), other.hi());
    return new Sample(
        (hasSameValue || !isFilter) && lo <= hi ? new Range(lo, hi) : one,
        first.exists(),
        isFilter && first.passes() == Truth.UNKNOWN
            ? gap.passes().and(second.passes())
            : first.passes());
  }
}
