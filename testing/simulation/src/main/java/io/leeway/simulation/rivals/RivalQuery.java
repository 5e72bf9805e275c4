package io.leeway.simulation.rivals;

import io.leeway.workload.Aggregate;
import io.leeway.workload.Bound;
import io.leeway.workload.Expression;
import io.leeway.workload.Operation;
import io.leeway.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One distinct expression.
 *
 * @param bounds one for each query that asks it
 */
record RivalQuery(Expression expression, int metric, int[] members, List<Bound> bounds) {

  /** Those of a workload whose queries all stand from start to end. Empty ones are left out. */
  static List<RivalQuery> allOf(Workload workload) {
    Map<Expression, List<Bound>> asked = new LinkedHashMap<>();
    for (Operation operation : workload.operations()) {
      if (!(operation instanceof Operation.Put put && put.step() == 0)) {
        throw new IllegalArgumentException(
            "the rivals need queries that never change, but %s changes at step %d: use a workload without churn"
                .formatted(operation.id(), operation.step()));
      }
      asked.computeIfAbsent(put.expression(), expression -> new ArrayList<>()).add(put.bound());
    }
    List<RivalQuery> questions = new ArrayList<>();
    asked.forEach(
        (expression, bounds) -> {
          int[] members = workload.fleet().select(expression.selector()).stream().toArray();
          int metric = workload.outline().metricIndex(expression.metric());
          if (members.length > 0) {
            questions.add(new RivalQuery(expression, metric, members, bounds));
          }
        });
    return questions;
  }

  /** The result for these values, which are by metric and source. */
  double answer(float[][] values) {
    float[] column = values[metric];
    return switch (expression.aggregate()) {
      case SUM -> statistics(column).getSum();
      case AVG -> statistics(column).getAverage();
      case MIN -> statistics(column).getMin();
      case MAX -> statistics(column).getMax();
      case QUANTILE -> {
        double[] sorted = Arrays.stream(members).mapToDouble(i -> column[i]).sorted().toArray();
        yield sorted[expression.rank(sorted.length) - 1];
      }
    };
  }

  /** How many of its queries would find this answer too far from the truth. */
  int boundsBroken(double answer, double truth) {
    return (int) bounds.stream().filter(b -> Math.abs(answer - truth) > reach(b, truth)).count();
  }

  /**
   * What the strictest query allows either way around this result: for a total, to all the members
   * together, and for a rank, to each.
   */
  double allowance(double result) {
    double least = bounds.stream().mapToDouble(bound -> reach(bound, result)).min().orElseThrow();
    return expression.aggregate() == Aggregate.AVG ? least * members.length : least;
  }

  private static double reach(Bound bound, double result) {
    return bound.allowedWidth(result, result) / 2;
  }

  private DoubleSummaryStatistics statistics(float[] column) {
    DoubleSummaryStatistics statistics = new DoubleSummaryStatistics();
    for (int member : members) {
      statistics.accept(column[member]);
    }
    return statistics;
  }
}
