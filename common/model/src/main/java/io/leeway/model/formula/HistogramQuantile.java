package io.leeway.model.formula;

import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.expression.NumericLabels;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * PromQL's {@code histogram_quantile}, which interpolates within the bucket that the quantile is
 * in. If the inputs ask for whole buckets, its value is that bucket, from edge to edge.
 *
 * @param isOfCells whether the operand has {@link HistogramCells} in place of its buckets' counts
 */
public record HistogramQuantile(double q, Formula operand, boolean isOfCells)
    implements Formula.Unary {
  /** The label of a classic bucket, which counts all observations up to this edge. */
  public static final String EDGE = NumericLabels.EDGE;

  /** The label of an exponential bucket, which counts those between two edges, as in "1,2". */
  public static final String SPAN = "bucket";

  public static boolean isOfBuckets(String label) {
    return label.equals(EDGE) || label.equals(SPAN);
  }

  /**
   * Puts in doubt each classic bucket that only some of its histogram's servers have, since it
   * lacks the observations of the others. The summary must be exact, and its keys have these
   * labels.
   */
  public static KeyedSummary doubtPartialBuckets(KeyedSummary buckets, List<String> labels) {
    List<KeyedValue> listed = buckets.listed();
    int edge = labels.indexOf(EDGE);
    if (edge < 0) {
      return buckets;
    }
    // Spellings of one edge, as 1 and 1.0, are one bucket.
    UnaryOperator<Key> bucketOf =
        key -> key.with(edge, Double.toString(NumericLabels.parse(key.values().get(edge))));
    Map<Key, Integer> surely = new HashMap<>();
    Map<Key, Integer> possibly = new HashMap<>();
    for (KeyedValue bucket : listed) {
      surely.merge(bucketOf.apply(bucket.key()), bucket.surely(), Integer::sum);
      possibly.merge(bucketOf.apply(bucket.key()), bucket.possibly(), Integer::sum);
    }
    Map<Key, Integer> servers = new HashMap<>();
    possibly.forEach((bucket, holders) -> servers.merge(bucket.with(edge, ""), holders, Math::max));
    List<KeyedValue> doubted = new ArrayList<>();
    for (KeyedValue bucket : listed) {
      Key key = bucket.key();
      boolean isPartial =
          surely.getOrDefault(bucketOf.apply(key), 0) < servers.getOrDefault(key.with(edge, ""), 0);
      doubted.add(
          isPartial ? new KeyedValue(key, bucket.lo(), bucket.hi(), 0, bucket.possibly()) : bucket);
    }
    return new KeyedSummary(doubted, buckets.unlisted());
  }

  /** Returns the label that tells the buckets apart, among those of a histogram. */
  static String bucketLabel(List<String> labels) {
    return labels.contains(EDGE) ? EDGE : SPAN;
  }

  @Override
  public Vector compute(Inputs inputs) {
    Vector buckets = operand.evaluate(inputs);
    if (!isOfCells) {
      BucketCounts.Kind kind = BucketCounts.Kind.of(operand.labels());
      return buckets.reduceBy(
          labels(),
          part ->
              quantileOf(
                  new Sample(null, part.existence(), part.presence()),
                  part,
                  () -> BucketCounts.histogramOf(q, kind, byBucket(part)),
                  inputs));
    }
    Map<Labels, Sample> quantiles = new HashMap<>();
    List<String> labels = labels();
    for (CellSum sum : CellSum.byHistogram(buckets.size(), buckets::key, buckets::sample)) {
      boolean exists = false;
      for (int index = 0; index < sum.places().size() && !exists; index++) {
        exists = buckets.sample(sum.places().getInt(index)).exists() == Truth.TRUE;
      }
      quantiles.put(
          buckets.labels(sum.places().getInt(0)).only(labels),
          quantileOf(
              exists ? Sample.certain(null) : Sample.possible(null),
              buckets,
              () -> sum.toHistogram(q, inputs.meter()),
              inputs));
    }
    Sample others = buckets.unlisted() == null ? null : Sample.possible(Range.ALL);
    return labels.isEmpty()
        ? Vector.of(quantiles.getOrDefault(Labels.NONE, others))
        : new Vector(quantiles, others);
  }

  @Override
  public List<String> labels() {
    String ofBuckets = bucketLabel(operand.labels());
    List<String> others = new ArrayList<>(operand.labels());
    others.remove(ofBuckets);
    return List.copyOf(others);
  }

  /**
   * Returns how wide each of the operand's cells may be, for the results to be no wider than this.
   */
  Map<Labels, Double> widthsOfCells(Vector cells, Map<Labels, Double> allowed, WorkMeter meter) {
    Map<Labels, Double> widths = new HashMap<>();
    List<String> labels = labels();
    for (CellSum sum : CellSum.byHistogram(cells.size(), cells::key, cells::sample)) {
      // The cells of one histogram differ only in their edges, so they have the same labels.
      Labels group = cells.labels(sum.places().getInt(0));
      widths.put(
          group,
          2
              * sum.toHistogram(q, meter)
                  .toleranceFor(allowed.getOrDefault(group.only(labels), 0.0)));
    }
    return widths;
  }

  private Map<String, Sample> byBucket(Vector buckets) {
    String label = bucketLabel(operand.labels());
    Map<String, Sample> counts = new TreeMap<>();
    buckets.listed().forEach((labels, count) -> counts.put(labels.get(label), count));
    counts.values().removeIf(count -> count.presence() == Truth.FALSE);
    return counts;
  }

  private static Sample quantileOf(
      Sample quantile, Vector buckets, Supplier<Histogram> whole, Inputs inputs) {
    if (buckets.unlisted() != null) {
      // There may be any other buckets, with any edges.
      return quantile.withRange(Range.ALL);
    }
    Histogram histogram = whole.get();
    return switch (histogram.isDefined()) {
      case FALSE -> quantile.asNaN();
      case UNKNOWN -> quantile;
      case TRUE ->
          quantile.withRange(inputs.wholeBuckets() ? histogram.bucket() : histogram.value());
    };
  }
}
