package io.leeway.agent.series.graph;

import static io.leeway.protocol.expression.NumericLabels.EDGE;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.expression.NumericLabels;
import io.leeway.protocol.expression.Operator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives each finite edge of a classic histogram the count above it, in place of the count up to it.
 * The subtraction is done here, where the two rates are known to have one {@code Span}. A bucket
 * whose histogram has no total is unknown.
 */
final class AboveNode extends Node {
  /** Inputs may have equal labels. The n-th such bucket is then paired with the n-th such total. */
  private record Nth(Labels labels, int number) {}

  private final Node operand;
  private int[] totals = {};

  AboveNode(Node operand) {
    super(List.of(operand));
    this.operand = operand;
    keepSpans();
  }

  @Override
  boolean bindsWithoutValues() {
    return true;
  }

  @Override
  void bind() {
    setSeries(operand.series);
    Map<Labels, Integer> seen = new HashMap<>(2 * series.length);
    Map<Nth, Integer> ofTotals = new HashMap<>();
    int[] numbers = new int[series.length];
    for (int i = 0; i < series.length; i++) {
      numbers[i] = seen.merge(series[i], 1, Integer::sum);
      if (series[i].get(EDGE).equals(NumericLabels.INFINITY)) {
        ofTotals.put(new Nth(series[i], numbers[i]), i);
      }
    }
    totals = new int[series.length];
    for (int i = 0; i < series.length; i++) {
      if (i > 0 && numbers[i] == numbers[i - 1] && series[i].differOnlyIn(EDGE, series[i - 1])) {
        totals[i] = totals[i - 1];
      } else if (series[i].get(EDGE).isEmpty()) {
        totals[i] = i;
      } else {
        Labels total = series[i].with(EDGE, NumericLabels.INFINITY);
        totals[i] = ofTotals.getOrDefault(new Nth(total, numbers[i]), -1);
      }
    }
  }

  @Override
  void compute() {
    Values counts = operand.values;
    for (int i = 0; i < totals.length; i++) {
      if (totals[i] == i || !counts.isPresent(i)) {
        values.copy(i, counts, i, 1);
      } else if (totals[i] < 0 || !counts.isPresent(totals[i])) {
        values.set(i, Arithmetic.UNKNOWN);
      } else if (!values.setDifferenceOfRates(i, counts, totals[i], i)) {
        Operators.apply(Operator.SUBTRACT, counts, totals[i], counts, i, values, i);
      }
    }
  }

  @Override
  int[] trace(Trace trace) {
    int[] counts = trace.of(operand);
    int[] symbols = counts.clone();
    for (int i = 0; i < totals.length; i++) {
      if (totals[i] != i && counts[i] != Trace.ABSENT) {
        symbols[i] = trace.apply(Operator.SUBTRACT, counts[totals[i]], counts[i], true);
      }
    }
    return symbols;
  }
}
