package io.leeway.daemon.otlp;

import io.leeway.agent.instrument.Buckets;
import io.opentelemetry.proto.metrics.v1.ExponentialHistogramDataPoint;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjDoubleConsumer;

/** The buckets of an exponential histogram that are not empty, by index. */
record ExponentialCounts(int scale, Map<Long, Double> negative, Map<Long, Double> positive) {
  /** The coarsest that OpenTelemetry allows, and a little more than its finest. */
  private static final int LEAST_SCALE = -10;

  private static final int GREATEST_SCALE = 30;

  /** OpenTelemetry sends 160 of each sign unless told otherwise. */
  private static final int MAX_BUCKETS = 40_000;

  static boolean isValid(ExponentialHistogramDataPoint point) {
    return LEAST_SCALE <= point.getScale()
        && point.getScale() <= GREATEST_SCALE
        && point.getPositive().getBucketCountsCount() + point.getNegative().getBucketCountsCount()
            <= MAX_BUCKETS;
  }

  /** Merged to {@link Buckets#SCALE}, if the point's is finer. */
  static ExponentialCounts of(ExponentialHistogramDataPoint point) {
    return new ExponentialCounts(
            point.getScale(), countsOf(point.getNegative()), countsOf(point.getPositive()))
        .at(Math.min(point.getScale(), Buckets.SCALE));
  }

  /** What has been added since, at the coarser scale of the two. A count may come out negative. */
  ExponentialCounts minus(ExponentialCounts earlier) {
    int shared = Math.min(scale, earlier.scale);
    ExponentialCounts added = at(shared);
    ExponentialCounts before = earlier.at(shared);
    before.negative.forEach((index, count) -> added.negative.merge(index, -count, Double::sum));
    before.positive.forEach((index, count) -> added.positive.merge(index, -count, Double::sum));
    return added;
  }

  boolean hasFallen() {
    return negative.values().stream().anyMatch(count -> count < 0)
        || positive.values().stream().anyMatch(count -> count < 0);
  }

  /** Gives the label and the count of each bucket that has any. */
  void forEach(ObjDoubleConsumer<String> bucket) {
    negative.entrySet().stream()
        .filter(it -> it.getValue() > 0)
        .forEach(it -> bucket.accept(Buckets.negative(scale, it.getKey()), it.getValue()));
    positive.entrySet().stream()
        .filter(it -> it.getValue() > 0)
        .forEach(it -> bucket.accept(Buckets.positive(scale, it.getKey()), it.getValue()));
  }

  /** A copy. Each step down in scale joins the buckets in pairs. */
  private ExponentialCounts at(int coarser) {
    return new ExponentialCounts(
        coarser, merged(negative, scale - coarser), merged(positive, scale - coarser));
  }

  private static Map<Long, Double> merged(Map<Long, Double> counts, int steps) {
    Map<Long, Double> merged = new TreeMap<>();
    counts.forEach((index, count) -> merged.merge(index >> steps, count, Double::sum));
    return merged;
  }

  private static Map<Long, Double> countsOf(ExponentialHistogramDataPoint.Buckets buckets) {
    Map<Long, Double> counts = new TreeMap<>();
    for (int i = 0; i < buckets.getBucketCountsCount(); i++) {
      if (buckets.getBucketCounts(i) != 0) {
        counts.put((long) buckets.getOffset() + i, (double) buckets.getBucketCounts(i));
      }
    }
    return counts;
  }
}
