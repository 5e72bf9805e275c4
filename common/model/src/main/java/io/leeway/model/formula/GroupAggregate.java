package io.leeway.model.formula;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.RangeFunctions;
import io.leeway.protocol.number.Range;
import java.util.List;

/**
 * An aggregate over the groups of another, such as the max of sums by site. A count of groups that
 * all fail their comparison is 0, where PromQL has no result.
 */
public record GroupAggregate(Aggregation.Function function, LabelChoice by, Formula operand)
    implements Formula.Unary {
  private static final Range ZERO = Range.exactly(0);

  /** The number of unlisted groups. */
  private static final Range ANY_NUMBER = new Range(0, Double.POSITIVE_INFINITY);

  @Override
  public Vector compute(Inputs inputs) {
    return operand.evaluate(inputs).reduceBy(by, this::reduce);
  }

  @Override
  public List<String> labels() {
    return Labels.namesKept(by, operand.labels());
  }

  private Sample reduce(Vector groups) {
    if (function == Aggregation.Function.COUNT) {
      return new Sample(count(groups), groups.existence(), Truth.TRUE);
    }
    Sample result = new Sample(null, groups.existence(), groups.presence());
    if (function == Aggregation.Function.GROUP) {
      return result.withRange(Range.exactly(1));
    }
    // A max or a min passes over NaN, and is NaN only if there is no number.
    boolean skipsNaN = function == Aggregation.Function.MAX || function == Aggregation.Function.MIN;
    Vector numbers = groups.withoutNaN();
    if (numbers.presence() == Truth.FALSE) {
      return result.asNaN();
    }
    Vector counted = skipsNaN && numbers.presence() == Truth.TRUE ? numbers : groups;
    List<Sample> possible =
        counted.samples().stream().filter(sample -> sample.presence() != Truth.FALSE).toList();
    Range hull = Sample.hullOf(possible);
    return hull == null ? result : result.withRange(combine(counted, possible, hull));
  }

  /** Every group that may be present has a range, and the hull holds them all. */
  private Range combine(Vector groups, List<Sample> possible, Range hull) {
    List<Range> certain =
        possible.stream()
            .filter(sample -> sample.presence() == Truth.TRUE)
            .map(sample -> requireNonNull(sample.range()))
            .toList();
    return switch (function) {
      case SUM -> sum(groups);
      case AVG -> certain.size() == possible.size() ? sum(groups).dividedBy(certain.size()) : hull;
      case MAX ->
          new Range(certain.stream().mapToDouble(Range::lo).max().orElse(hull.lo()), hull.hi());
      case MIN ->
          new Range(hull.lo(), certain.stream().mapToDouble(Range::hi).min().orElse(hull.hi()));
      case STDVAR, STDDEV -> spread(certain.size() == possible.size() ? certain : List.of(), hull);
      case COUNT, GROUP -> throw new IllegalStateException(function + " needs no values");
    };
  }

  /** Takes all the values, or none if it is not known which there are. */
  private Range spread(List<Range> values, Range hull) {
    if (hull.isOpen()) {
      // An open range may stand for an infinite value, whose spread is NaN.
      return Range.ALL;
    }
    Range variance = square(hull.plus(hull.negated()));
    if (!values.isEmpty()) {
      Range mean = values.stream().reduce(ZERO, Range::plus).dividedBy(values.size());
      variance =
          values.stream()
              .map(value -> square(value.plus(mean.negated())))
              .reduce(ZERO, Range::plus)
              .dividedBy(values.size());
    }
    return function == Aggregation.Function.STDVAR
        ? variance
        : requireNonNullElse(
            RangeFunctions.apply(Call.Function.SQRT, variance, List.of()), Range.ALL);
  }

  private static Range square(Range value) {
    return value.times(value).max(ZERO);
  }

  private static Range count(Vector groups) {
    return sum(groups.map(sample -> sample.withRange(Range.exactly(1))));
  }

  private static Range sum(Vector groups) {
    Range sum = ZERO;
    for (Sample sample : groups.listed().values()) {
      sum = sum.plus(contribution(sample));
    }
    Sample unlisted = groups.unlisted();
    return unlisted == null ? sum : sum.plus(contribution(unlisted).times(ANY_NUMBER));
  }

  private static Range contribution(Sample sample) {
    return switch (sample.presence()) {
      case FALSE -> ZERO;
      case UNKNOWN -> requireNonNull(sample.range()).hull(ZERO);
      case TRUE -> requireNonNull(sample.range());
    };
  }
}
