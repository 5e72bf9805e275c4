package io.leeway.workload.judge;

import io.leeway.workload.Aggregate;
import io.leeway.workload.Expression;
import io.leeway.workload.Metric;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a query's members may have held at one instant. An interval is right if the members can be
 * given values, each from its own possibilities, whose aggregate falls inside it. Many answers
 * share one of these, so it sorts and adds its values only once. One thread may call.
 */
final class PossibleValues {
  /** The error of adding up doubles, as a share of what was added. */
  static final double ROUNDING = 1e-12;

  private final double[] certain;
  private final List<double[]> choices;
  private final int blanks;
  private final Metric metric;
  private double @Nullable [] lows;
  private double @Nullable [] highs;
  private @Nullable Total total;

  private record Total(double ofTheCertain, double error, SumSearch ofTheChoices) {}

  /**
   * Takes the members in three kinds.
   *
   * @param certain the values of the members about which there is no doubt
   * @param choices for each member caught in a handover, the values that it may have held
   * @param blanks how many members had no value yet, and count as anything in the metric's range
   */
  PossibleValues(double[] certain, List<double[]> choices, int blanks, Metric metric) {
    this.certain = certain;
    this.choices = choices;
    this.blanks = blanks;
    this.metric = metric;
  }

  int blanks() {
    return blanks;
  }

  Metric metric() {
    return metric;
  }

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
    double[] all = Arrays.copyOf(certain, certain.length + more.length);
    System.arraycopy(more, 0, all, certain.length, more.length);
    return new PossibleValues(all, choices, blanks, metric);
  }

  /** Returns the least that each member may have held, ascending. */
  double[] sortedLows() {
    if (lows == null) {
      lows = sorted(Math::min, metric.min());
    }
    return lows;
  }

  /** Returns the most that each member may have held, ascending. */
  double[] sortedHighs() {
    if (highs == null) {
      highs = sorted(Math::max, metric.max());
    }
    return highs;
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
    if (total == null) {
      double magnitude =
          Arrays.stream(certain).map(Math::abs).sum()
              + choices.stream().mapToDouble(values -> Math.abs(values[0])).sum();
      total = new Total(Arrays.stream(certain).sum(), ROUNDING * magnitude, new SumSearch(choices));
    }
    return total.ofTheChoices.reaches(
        lo - total.error - total.ofTheCertain - blanks * metric.max(),
        hi + total.error - total.ofTheCertain - blanks * metric.min());
  }
}
