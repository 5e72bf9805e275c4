package io.leeway.agent.series;

import io.leeway.protocol.expression.Aggregation;
import java.util.Arrays;
import java.util.List;

/** {@code sum by (...)} and its like. A group in which no series is present is absent. */
final class AggregationNode extends Node {
  private final Aggregation aggregation;
  private final Node operand;
  private int[] groupOf = {};
  private int[] counts = {};

  AggregationNode(Aggregation aggregation, Node operand) {
    super(List.of(operand));
    this.aggregation = aggregation;
    this.operand = operand;
  }

  @Override
  void bind() {
    Groups groups = new Groups(aggregation.by());
    groupOf = groups.assign(operand.series);
    counts = new int[groups.count()];
    Labels[] labels = groups.labels();
    if (!Arrays.equals(labels, series)) {
      setSeries(labels);
    }
  }

  @Override
  void compute() {
    Arrays.fill(counts, 0);
    for (int i = 0; i < groupOf.length; i++) {
      double value = operand.values[i];
      if (Values.isPresent(value)) {
        int group = groupOf[i];
        values[group] = counts[group] == 0 ? value : combine(values[group], value);
        counts[group]++;
      }
    }
    if (aggregation.function() == Aggregation.Function.STDDEV
        || aggregation.function() == Aggregation.Function.STDVAR) {
      replaceSumsWithSquaredDeviations();
    }
    for (int group = 0; group < values.length; group++) {
      values[group] = counts[group] == 0 ? Values.ABSENT : finish(values[group], counts[group]);
    }
  }

  private double combine(double sofar, double value) {
    return switch (aggregation.function()) {
      case MIN -> Values.min(sofar, value);
      case MAX -> Values.max(sofar, value);
      default -> sofar + value;
    };
  }

  private void replaceSumsWithSquaredDeviations() {
    double[] sums = values.clone();
    Arrays.fill(values, 0);
    for (int i = 0; i < groupOf.length; i++) {
      if (Values.isPresent(operand.values[i])) {
        double deviation = operand.values[i] - sums[groupOf[i]] / counts[groupOf[i]];
        values[groupOf[i]] += deviation * deviation;
      }
    }
  }

  private double finish(double combined, int count) {
    return switch (aggregation.function()) {
      case SUM, MIN, MAX -> combined;
      case COUNT -> count;
      case GROUP -> 1;
      case AVG, STDVAR -> combined / count;
      case STDDEV -> Math.sqrt(combined / count);
    };
  }
}
