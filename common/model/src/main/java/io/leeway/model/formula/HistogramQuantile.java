package io.leeway.model.formula;

import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.number.Range;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A quantile of a histogram's observations. Nothing says where in a bucket they lie, so its
 * interval runs from edge to edge. It holds the true quantile and PromQL's interpolated one.
 */
public record HistogramQuantile(double q, Formula operand) implements Formula {
  /** The label of a classic bucket, which counts all observations up to this edge. */
  public static final String EDGE = "le";

  /** The label of an exponential bucket, which counts those between two edges, as in "1,2". */
  public static final String SPAN = "bucket";

  /** Counts that fall by more than this share are not just rounded differently. */
  private static final double ROUNDING = 1e-6;

  private static final double INFINITY = Double.POSITIVE_INFINITY;
  private static final Range NONE = Range.exactly(0);
  private static final Range ANY_NUMBER = new Range(0, INFINITY);

  /**
   * How many observations there are up to each point, as far as the buckets tell.
   *
   * @param ifLow with each observation at its bucket's lower edge
   * @param ifHigh with each at the upper edge
   */
  private record Cumulative(
      NavigableMap<Double, Range> ifLow, NavigableMap<Double, Range> ifHigh, Range total) {}

  public static boolean isOfBuckets(String label) {
    return label.equals(EDGE) || label.equals(SPAN);
  }

  @Override
  public Vector compute(Inputs inputs) {
    return operand.evaluate(inputs).reduceBy(labels(), this::quantileOf);
  }

  @Override
  public List<String> labels() {
    List<String> all = operand.labels();
    String ofBuckets = all.contains(EDGE) ? EDGE : SPAN;
    return all.stream().filter(label -> !label.equals(ofBuckets)).toList();
  }

  @Override
  public List<Formula> operands() {
    return List.of(operand);
  }

  private boolean isClassic() {
    return operand.labels().contains(EDGE);
  }

  /** As in PromQL, the quantile of a histogram with no observations or no edges is NaN. */
  private Sample quantileOf(Vector buckets) {
    Cumulative counts = isClassic() ? ofClassic(buckets) : ofExponential(buckets);
    Truth observed = Truth.of(counts.total(), Operator.GREATER, NONE);
    if (observed != Truth.TRUE || (isClassic() && counts.ifHigh().size() < 2)) {
      Sample undefined = new Sample(null, buckets.existence(), buckets.presence());
      return observed == Truth.FALSE ? undefined.asNaN() : undefined;
    }
    Range rank = counts.total().times(Range.exactly(q));
    double lo = firstEdge(counts.ifLow(), count -> count.hi() >= rank.lo(), -INFINITY);
    double hi =
        firstEdge(counts.ifHigh(), count -> count.lo() >= rank.hi() && count.lo() > 0, INFINITY);
    return Sample.certain(new Range(Math.min(lo, hi), hi));
  }

  private static double firstEdge(
      NavigableMap<Double, Range> counts, Predicate<Range> reached, double otherwise) {
    return counts.entrySet().stream()
        .filter(entry -> reached.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(otherwise);
  }

  private static Cumulative ofClassic(Vector buckets) {
    NavigableMap<Double, Range> ifHigh = new TreeMap<>();
    // Spellings of one edge, as 1 and 1.0, are added up.
    buckets
        .listed()
        .forEach(
            (labels, sample) ->
                ifHigh.merge(parse(labels.get(EDGE)), countOf(sample), Range::plus));
    ifHigh.remove(Double.NaN);
    Range total = ifHigh.getOrDefault(INFINITY, ANY_NUMBER);

    NavigableMap<Double, Range> ifLow = new TreeMap<>();
    // As in Prometheus, a first bucket that ends above zero begins at zero.
    double lowerEdge = !ifHigh.isEmpty() && ifHigh.firstKey() > 0 ? 0 : -INFINITY;
    boolean mayBeTooLow = falls(ifHigh.values());
    double most = INFINITY;
    for (Map.Entry<Double, Range> bucket : ifHigh.descendingMap().entrySet()) {
      // No bucket has more than a larger one.
      Range count = bucket.getValue();
      most = Math.max(count.lo(), Math.min(most, count.hi()));
      bucket.setValue(new Range(count.lo(), most));
    }
    for (Map.Entry<Double, Range> bucket : ifHigh.entrySet()) {
      ifLow.put(lowerEdge, mayBeTooLow ? total : bucket.getValue());
      lowerEdge = bucket.getKey();
    }
    return new Cumulative(ifLow, ifHigh, total);
  }

  /** Cumulative counts fall only if histograms with different buckets were added up. */
  private static boolean falls(Collection<Range> counts) {
    double most = 0;
    for (Range count : counts) {
      if (count.hi() < most * (1 - ROUNDING)) {
        return true;
      }
      most = Math.max(most, count.lo());
    }
    return false;
  }

  /** Servers may have different scales, so buckets may overlap. */
  private static Cumulative ofExponential(Vector buckets) {
    NavigableMap<Double, Range> ifLow = new TreeMap<>();
    NavigableMap<Double, Range> ifHigh = new TreeMap<>();
    buckets
        .listed()
        .forEach(
            (labels, sample) -> {
              Range span = parseSpan(labels.get(SPAN));
              ifLow.merge(span.lo(), countOf(sample), Range::plus);
              ifHigh.merge(span.hi(), countOf(sample), Range::plus);
            });
    if (buckets.unlisted() != null) {
      ifLow.merge(-INFINITY, ANY_NUMBER, Range::plus);
      ifHigh.merge(INFINITY, ANY_NUMBER, Range::plus);
    }
    accumulate(ifLow);
    return new Cumulative(ifLow, ifHigh, accumulate(ifHigh));
  }

  /** Returns the total. */
  private static Range accumulate(NavigableMap<Double, Range> counts) {
    Range sum = NONE;
    for (Map.Entry<Double, Range> bucket : counts.entrySet()) {
      sum = sum.plus(bucket.getValue());
      bucket.setValue(sum);
    }
    return sum;
  }

  private static Range countOf(Sample bucket) {
    Range count = Objects.requireNonNullElse(bucket.range(), Range.ALL);
    return switch (bucket.presence()) {
      case TRUE -> count;
      case UNKNOWN -> count.hull(NONE);
      case FALSE -> NONE;
    };
  }

  /** Observations in a bucket with any other label may be anywhere. */
  private static Range parseSpan(String text) {
    String[] edges = text.split(",", -1);
    Range span = edges.length == 2 ? new Range(parse(edges[0]), parse(edges[1])) : Range.ALL;
    return span.lo() <= span.hi() ? span : Range.ALL;
  }

  /** NaN if it is not a number. */
  private static double parse(String edge) {
    try {
      return Double.parseDouble(edge.endsWith("Inf") ? edge + "inity" : edge);
    } catch (NumberFormatException e) {
      return Double.NaN;
    }
  }
}
