package io.leeway.workload.judge;

import io.leeway.workload.Aggregate;
import io.leeway.workload.Expression;
import io.leeway.workload.Metric;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.DoubleStream;

/**
 * What a query's members may have held at one instant. An interval is right if the members can be
 * given values, each from its own possibilities, whose aggregate falls inside it.
 *
 * @param certain the values of the members about which there is no doubt
 * @param choices for each member caught in a handover, the values that it may have held
 * @param blanks how many members had no value yet, and count as anything in the metric's range
 */
record PossibleValues(double[] certain, List<double[]> choices, int blanks, Metric metric) {
  /** The error of adding up doubles, as a share of what was added. */
  static final double ROUNDING = 1e-12;

  int members() {
    return certain.length + choices.size() + blanks;
  }

  boolean admit(Expression expression, double lo, double hi) {
    if (expression.isRanked()) {
      return admitRank(expression.rank(members()), lo, hi);
    }
    double scale = expression.aggregate() == Aggregate.AVG ? members() : 1;
    return admitSum(lo * scale, hi * scale);
  }

  /** The same, with some more members about which there is no doubt. */
  PossibleValues with(double[] more) {
    double[] all = DoubleStream.concat(Arrays.stream(certain), Arrays.stream(more)).toArray();
    return new PossibleValues(all, choices, blanks, metric);
  }

  /** Returns the least that each member may have held, ascending. */
  double[] sortedLows() {
    return sorted(Math::min, metric.min());
  }

  /** Returns the most that each member may have held, ascending. */
  double[] sortedHighs() {
    return sorted(Math::max, metric.max());
  }

  private double[] sorted(DoubleBinaryOperator pick, double ofBlank) {
    double[] values = Arrays.copyOf(certain, members());
    Arrays.fill(values, certain.length, values.length, ofBlank);
    for (int i = 0; i < choices.size(); i++) {
      values[certain.length + i] = Arrays.stream(choices.get(i)).reduce(pick).orElseThrow();
    }
    Arrays.sort(values);
    return values;
  }

  /** The aggregate if every member had its first choice, to show beside a wrong answer. */
  double example(Expression expression) {
    double[] values = sorted((first, later) -> first, metric.min());
    if (expression.isRanked()) {
      return values[expression.rank(values.length) - 1];
    }
    double sum = Arrays.stream(values).sum();
    return expression.aggregate() == Aggregate.AVG ? sum / values.length : sum;
  }

  /** Someone must be able to be inside, with few enough stuck on either side of it. */
  private boolean admitRank(int rank, double lo, double hi) {
    int stuckBelow = metric.max() < lo ? blanks : 0;
    int stuckAbove = metric.min() > hi ? blanks : 0;
    boolean anyInside = blanks > stuckBelow + stuckAbove;
    for (double value : certain) {
      stuckBelow += value < lo ? 1 : 0;
      stuckAbove += value > hi ? 1 : 0;
      anyInside |= lo <= value && value <= hi;
    }
    for (double[] values : choices) {
      stuckBelow += Arrays.stream(values).allMatch(value -> value < lo) ? 1 : 0;
      stuckAbove += Arrays.stream(values).allMatch(value -> value > hi) ? 1 : 0;
      anyInside |= Arrays.stream(values).anyMatch(value -> lo <= value && value <= hi);
    }
    return anyInside && stuckBelow < rank && stuckAbove <= members() - rank;
  }

  private boolean admitSum(double lo, double hi) {
    double sum = Arrays.stream(certain).sum();
    double magnitude =
        Arrays.stream(certain).map(Math::abs).sum()
            + choices.stream().mapToDouble(values -> Math.abs(values[0])).sum();
    double error = ROUNDING * magnitude;
    return new SumSearch(choices)
        .reaches(
            lo - error - sum - blanks * metric.max(), hi + error - sum - blanks * metric.min());
  }
}
