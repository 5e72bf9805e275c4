package io.leeway.model.formula;

import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * PromQL's {@code histogram_quantile}, which interpolates within the bucket that the quantile is
 * in. If the inputs ask for whole buckets, its value is that bucket, from edge to edge.
 */
public record HistogramQuantile(double q, Formula operand) implements Formula {
  /** The label of a classic bucket, which counts all observations up to this edge. */
  public static final String EDGE = "le";

  /** The label of an exponential bucket, which counts those between two edges, as in "1,2". */
  public static final String SPAN = "bucket";

  public static boolean isOfBuckets(String label) {
    return label.equals(EDGE) || label.equals(SPAN);
  }

  @Override
  public Vector compute(Inputs inputs) {
    return operand.evaluate(inputs).reduceBy(labels(), buckets -> quantileOf(buckets, inputs));
  }

  @Override
  public List<String> labels() {
    String ofBuckets = bucketLabel();
    return operand.labels().stream().filter(label -> !label.equals(ofBuckets)).toList();
  }

  @Override
  public List<Formula> operands() {
    return List.of(operand);
  }

  private String bucketLabel() {
    return operand.labels().contains(EDGE) ? EDGE : SPAN;
  }

  private Sample quantileOf(Vector buckets, Inputs inputs) {
    Sample quantile = new Sample(null, buckets.existence(), buckets.presence());
    if (buckets.unlisted() != null) {
      // There may be any other buckets, with any edges.
      return quantile.withRange(Range.ALL);
    }
    String label = bucketLabel();
    Map<String, Sample> counts = new TreeMap<>();
    buckets.listed().forEach((labels, count) -> counts.put(labels.get(label), count));
    counts.values().removeIf(count -> count.presence() == Truth.FALSE);
    Histogram histogram =
        label.equals(EDGE) ? Histogram.ofClassic(q, counts) : Histogram.ofExponential(q, counts);
    return switch (histogram.isDefined()) {
      case FALSE -> quantile.asNaN();
      case UNKNOWN -> quantile;
      case TRUE ->
          quantile.withRange(inputs.wholeBuckets() ? histogram.bucket() : histogram.value());
    };
  }
}
