package io.leeway.agent.series.graph;

import static io.leeway.protocol.expression.NumericLabels.EDGE;

import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.NumericLabels;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * PromQL's {@code histogram_quantile} of each classic histogram by itself. It works from each
 * bucket's share of the total, in which the doubt of a reading's time cancels. The quantile falls
 * as any share rises, so the highest shares give its lower end, and the lowest its upper end.
 */
final class QuantileNode extends Node {
  private record Bucket(double edge, int index) {}

  private final Node q;
  private final Node counts;
  private final List<List<Bucket>> histograms = new ArrayList<>();

  QuantileNode(Node q, Node counts) {
    super(List.of(q, counts));
    this.q = q;
    this.counts = counts;
    keepSpans();
  }

  @Override
  void bind() {
    Groups groups = new Groups(LabelChoice.allBut(List.of(EDGE)));
    int[] histogramOf = groups.assign(counts.series);
    setSeries(groups.labels());
    histograms.clear();
    Arrays.stream(series).forEach(histogram -> histograms.add(new ArrayList<>()));
    IntStream.range(0, histogramOf.length)
        .mapToObj(index -> new Bucket(NumericLabels.parse(counts.series[index].get(EDGE)), index))
        .filter(bucket -> !Double.isNaN(bucket.edge()))
        .sorted(Comparator.comparingDouble(Bucket::edge))
        .forEach(bucket -> histograms.get(histogramOf[bucket.index()]).add(bucket));
  }

  @Override
  void compute() {
    for (int i = 0; i < series.length; i++) {
      List<Bucket> present =
          histograms.get(i).stream().filter(it -> counts.values.isPresent(it.index())).toList();
      values.set(i, present.isEmpty() ? null : quantileOf(present));
    }
  }

  private Range quantileOf(List<Bucket> buckets) {
    Bucket all = buckets.get(buckets.size() - 1);
    Range total = counts.values.get(all.index());
    if (buckets.stream().map(Bucket::edge).distinct().count() < buckets.size()
        || !buckets.stream().allMatch(it -> Arithmetic.isFinite(counts.values.get(it.index())))) {
      return Arithmetic.UNKNOWN;
    } else if (buckets.size() < 2
        || all.edge() != Double.POSITIVE_INFINITY
        || buckets.stream()
            .allMatch(it -> Arithmetic.ZERO.contains(counts.values.get(it.index())))) {
      return Arithmetic.NAN;
    } else if (total.lo() <= 0 || q.values.get(0).lo() <= 0) {
      return Arithmetic.UNKNOWN;
    }
    Values shares = new Values(buckets.size() - 1);
    // As in Prometheus, a count that falls is raised to the highest before it, and so is the total.
    Range whole = Arithmetic.ONE;
    for (int i = 0; i < shares.size(); i++) {
      Operators.apply(
          Operator.DIVIDE,
          counts.values,
          buckets.get(i).index(),
          counts.values,
          all.index(),
          shares,
          i);
      if (!Arithmetic.isFinite(shares.get(i))) {
        return Arithmetic.UNKNOWN;
      }
      whole = whole.max(shares.get(i));
    }
    Range rank = q.values.get(0).times(whole);
    Range least = interpolate(buckets, rank.lo(), i -> shares.get(i).hi());
    Range most = interpolate(buckets, rank.hi(), i -> shares.get(i).lo());
    return Arithmetic.finiteOrUnknown(least.hull(most));
  }

  /** The first bucket begins at zero, and the last stands for its lower edge. */
  private static Range interpolate(
      List<Bucket> buckets, double rank, IntToDoubleFunction shareUpTo) {
    double below = 0;
    for (int i = 0; i < buckets.size() - 1; i++) {
      double share = shareUpTo.applyAsDouble(i);
      if (share >= rank) {
        double upper = buckets.get(i).edge();
        double lower = i == 0 ? Math.min(0, upper) : buckets.get(i - 1).edge();
        Range part = Arithmetic.dividedBy(gap(rank, below), gap(share, below));
        return Arithmetic.plus(Range.exactly(lower), Arithmetic.times(gap(upper, lower), part));
      }
      below = i == 0 ? share : Math.max(below, share);
    }
    return Range.exactly(buckets.get(buckets.size() - 2).edge());
  }

  private static Range gap(double more, double less) {
    return Arithmetic.minus(Range.exactly(more), Range.exactly(less));
  }
}
