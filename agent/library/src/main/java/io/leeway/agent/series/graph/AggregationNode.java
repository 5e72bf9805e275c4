package io.leeway.agent.series.graph;

import static io.leeway.protocol.expression.NumericLabels.EDGE;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Origins;
import io.leeway.agent.series.value.Span;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * {@code sum by (...)} and its like. A group in which no series is present is absent, and one with
 * an unknown series is unknown. An aggregation that keeps every label asks for each series apart,
 * so it has no value while two series have equal labels.
 */
final class AggregationNode extends Node {
  private final Aggregation.Function function;
  private final LabelChoice by;
  private final boolean keepsEachApart;
  private final Node operand;
  private Labels[] grouped = NO_SERIES;
  private int[] groupOf = {};
  private int[] counts = {};

  /** It is null unless this is a sum, and some of its groups are buckets. */
  private @Nullable BucketSums buckets;

  AggregationNode(Aggregation aggregation, Node operand) {
    super(List.of(operand));
    this.function = aggregation.function();
    this.by = aggregation.by();
    this.keepsEachApart = by.equals(LabelChoice.ALL);
    this.operand = operand;
  }

  @Override
  boolean bindsWithoutValues() {
    return true;
  }

  @Override
  void bind() {
    int[] next = Origins.of(operand.series, grouped);
    List<Labels> ofNew = new ArrayList<>();
    Groups added = new Groups(by);
    for (int i = 0; i < next.length; i++) {
      if (next[i] < 0) {
        ofNew.add(added.groupOf(operand.series[i]));
      }
    }
    // The groups that there were keep their numbers for now, and the new ones follow them.
    int[] known = Origins.of(ofNew, Arrays.asList(series));
    for (int i = 0, n = 0; i < next.length; i++) {
      if (next[i] >= 0) {
        next[i] = groupOf[next[i]];
      } else {
        next[i] = known[n] < 0 ? series.length + added.numberOf(ofNew.get(n)) : known[n];
        n++;
      }
    }
    grouped = operand.series;
    groupOf = next;
    renumber(added.labels());
  }

  /** Numbers the groups that have series in the order of those, given the new groups. */
  private void renumber(Labels[] added) {
    int[] numbers = new int[series.length + added.length];
    Arrays.fill(numbers, -1);
    Labels[] labels = new Labels[numbers.length];
    int count = 0;
    for (int i = 0; i < groupOf.length; i++) {
      int group = groupOf[i];
      if (numbers[group] < 0) {
        labels[count] = group < series.length ? series[group] : added[group - series.length];
        numbers[group] = count++;
      }
      groupOf[i] = numbers[group];
    }
    counts = new int[count];
    if (!Arrays.equals(labels, 0, count, series, 0, series.length)) {
      setSeries(Arrays.copyOf(labels, count));
    }
    boolean hasBuckets =
        function == Aggregation.Function.SUM
            && Arrays.stream(buckets == null ? added : series)
                .anyMatch(it -> !it.get(EDGE).isEmpty());
    buckets =
        hasBuckets ? new BucketSums(series, grouped, groupOf, operand instanceof AboveNode) : null;
  }

  @Override
  void compute() {
    if (function == Aggregation.Function.SUM && series.length == grouped.length) {
      // Each series is a group of its own, and groups are numbered in the order of their series.
      values.copy(0, operand.values, 0, series.length);
      return;
    }
    Arrays.fill(counts, 0);
    values.clear();
    switch (function) {
      case SUM, AVG, STDDEV, STDVAR -> values.addByGroup(operand.values, groupOf, counts);
      case MIN -> fold(Arithmetic::min);
      case MAX -> fold(Arithmetic::max);
      case COUNT, GROUP -> fold((first, next) -> Arithmetic.isUnknown(next) ? next : first);
    }
    if (function == Aggregation.Function.STDDEV || function == Aggregation.Function.STDVAR) {
      replaceSumsWithSquaredDeviations();
    }
    if (buckets != null) {
      buckets.widen(values, counts, operand.values);
    }
    for (int group = 0; group < counts.length; group++) {
      boolean isDone = function == Aggregation.Function.SUM && values.spanOf(group) == null;
      if (!isDone && counts[group] > 0 && !Arithmetic.isUnknown(values.get(group))) {
        finish(group);
      }
    }
    if (keepsEachApart && Arrays.stream(counts).anyMatch(n -> n > 1)) {
      problem = Unknown.AMBIGUOUS;
    }
  }

  @Override
  int[] trace(Trace trace) {
    Trace.require(buckets == null || !buckets.lacksSome());
    int[] members = trace.of(operand);
    int[] ends = new int[series.length + 1];
    for (int i = 0; i < members.length; i++) {
      ends[groupOf[i] + 1] += members[i] == Trace.ABSENT ? 0 : 1;
    }
    Arrays.setAll(ends, group -> group == 0 ? 0 : ends[group - 1] + ends[group]);
    int[] byGroup = new int[members.length];
    for (int i = 0; i < members.length; i++) {
      if (members[i] != Trace.ABSENT) {
        byGroup[ends[groupOf[i]]++] = members[i];
      }
    }
    int[] symbols = new int[series.length];
    Arrays.setAll(symbols, i -> traceGroup(trace, byGroup, i == 0 ? 0 : ends[i - 1], ends[i]));
    return symbols;
  }

  private int traceGroup(Trace trace, int[] members, int from, int until) {
    if (from == until) {
      return Trace.ABSENT;
    }
    int count = until - from;
    return switch (function) {
      case SUM -> trace.sum(members, from, until);
      case AVG ->
          trace.apply(
              Operator.DIVIDE,
              trace.sum(members, from, until),
              trace.constant(Range.exactly(count)),
              true);
      case MIN -> trace.extreme(Program.MIN, members, from, until);
      case MAX -> trace.extreme(Program.MAX, members, from, until);
      case COUNT -> trace.constant(Range.exactly(count));
      case GROUP -> trace.constant(Arithmetic.ONE);
      case STDDEV, STDVAR -> throw new Trace.Refused();
    };
  }

  private void fold(BinaryOperator<Range> combine) {
    for (int i = 0; i < groupOf.length; i++) {
      int group = groupOf[i];
      if (!operand.values.isPresent(i)) {
        continue;
      } else if (counts[group]++ == 0) {
        values.add(group, operand.values, i);
      } else {
        values.set(group, combine.apply(values.get(group), operand.values.get(i)));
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
    switch (function) {
      case MIN, MAX -> {}
      case SUM -> cancelDoubts(group);
      case COUNT -> values.set(group, Range.exactly(counts[group]));
      case GROUP -> values.set(group, Arithmetic.ONE);
      case AVG -> average(group);
      case STDVAR -> values.set(group, mean(group));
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

  private void average(int group) {
    Span span = values.spanOf(group);
    if (span == null) {
      values.set(group, mean(group));
    } else {
      Range amount = Arithmetic.dividedBy(values.amountOf(group), Range.exactly(counts[group]));
      values.setQuotient(group, amount, span, mean(group));
    }
  }

  private Range mean(int group) {
    return Arithmetic.dividedBy(values.get(group), Range.exactly(counts[group]));
  }
}
