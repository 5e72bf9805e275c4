package io.leeway.agent.series;

import static io.leeway.protocol.expression.NumericLabels.EDGE;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.number.Range;
import java.util.Arrays;
import java.util.List;

/**
 * {@code sum by (...)} and its like. A group in which no series is present is absent, and one with
 * an unknown series is unknown. An aggregation that keeps every label asks for each series apart,
 * so it has no value while two series have equal labels.
 */
final class AggregationNode extends Node {
  private static final LabelChoice HISTOGRAM = LabelChoice.allBut(List.of(EDGE));

  private final Aggregation aggregation;
  private final Node operand;
  private int[] groupOf = {};
  private int[] counts = {};

  /** For each group, the histogram of which it is a bucket. It is empty if none is a bucket. */
  private int[] histogramOf = {};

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
      boolean hasBuckets = Arrays.stream(labels).anyMatch(it -> !it.get(EDGE).isEmpty());
      histogramOf = hasBuckets ? new Groups(HISTOGRAM).assign(labels) : new int[0];
    }
  }

  @Override
  void compute() {
    Arrays.fill(counts, 0);
    values.clear();
    for (int i = 0; i < groupOf.length; i++) {
      if (operand.values.isPresent(i)) {
        add(groupOf[i], i);
      }
    }
    if (aggregation.function() == Aggregation.Function.STDDEV
        || aggregation.function() == Aggregation.Function.STDVAR) {
      replaceSumsWithSquaredDeviations();
    }
    if (aggregation.function() == Aggregation.Function.SUM && histogramOf.length > 0) {
      doubtIncompleteBuckets();
    }
    for (int group = 0; group < counts.length; group++) {
      if (counts[group] > 0 && !Arithmetic.isUnknown(values.get(group))) {
        finish(group);
      }
    }
    if (aggregation.by().equals(LabelChoice.ALL) && Arrays.stream(counts).anyMatch(n -> n > 1)) {
      problem = Unknown.AMBIGUOUS;
    }
  }

  private void add(int group, int index) {
    if (counts[group]++ == 0) {
      values.add(group, operand.values, index);
      return;
    }
    switch (aggregation.function()) {
      case SUM, AVG, STDDEV, STDVAR -> values.add(group, operand.values, index);
      case MIN -> values.set(group, Arithmetic.min(values.get(group), operand.values.get(index)));
      case MAX -> values.set(group, Arithmetic.max(values.get(group), operand.values.get(index)));
      case COUNT, GROUP -> {
        if (Arithmetic.isUnknown(operand.values.get(index))) {
          values.set(group, Arithmetic.UNKNOWN);
        }
      }
    }
  }

  /** A bucket that only some of the added histograms have lacks the others' observations. */
  private void doubtIncompleteBuckets() {
    int[] added = new int[histogramOf.length];
    for (int group = 0; group < counts.length; group++) {
      added[histogramOf[group]] = Math.max(added[histogramOf[group]], counts[group]);
    }
    for (int group = 0; group < counts.length; group++) {
      if (counts[group] > 0 && counts[group] < added[histogramOf[group]]) {
        values.set(group, Arithmetic.UNKNOWN);
      }
    }
  }

  private void replaceSumsWithSquaredDeviations() {
    Values sums = values;
    values = new Values(sums.size());
    for (int i = 0; i < groupOf.length; i++) {
      int group = groupOf[i];
      if (operand.values.isPresent(i)) {
        Range mean = Arithmetic.dividedBy(sums.get(group), Range.exactly(counts[group]));
        Range deviation = Arithmetic.minus(operand.values.get(i), mean);
        Range square = Arithmetic.times(deviation, deviation);
        values.set(
            group, values.isPresent(group) ? Arithmetic.plus(values.get(group), square) : square);
      }
    }
  }

  private void finish(int group) {
    switch (aggregation.function()) {
      case MIN, MAX -> {}
      case SUM -> cancelDoubts(group);
      case COUNT -> values.set(group, Range.exactly(counts[group]));
      case GROUP -> values.set(group, Arithmetic.ONE);
      case AVG, STDVAR -> values.set(group, mean(group));
      case STDDEV -> values.set(group, Arithmetic.standardDeviation(mean(group)));
    }
  }

  /** Rates of one span may have opposite signs, and their doubts then cancel. */
  private void cancelDoubts(int group) {
    Span span = values.spanOf(group);
    if (span != null && counts[group] > 1) {
      values.setQuotient(group, values.amountOf(group), span, values.get(group));
    }
  }

  private Range mean(int group) {
    return Arithmetic.dividedBy(values.get(group), Range.exactly(counts[group]));
  }
}
