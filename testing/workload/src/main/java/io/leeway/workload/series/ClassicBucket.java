package io.leeway.workload.series;

import java.util.ArrayList;
import java.util.List;

/** A bucket of {@link MetricName#REQUEST_DURATION}, with its label and its edges. */
public record ClassicBucket(String le, double lower, double upper) {
  /** Those that Prometheus's client libraries have by default. */
  public static final List<ClassicBucket> ALL =
      upTo("0.005", "0.01", "0.025", "0.05", "0.1", "0.25", "0.5", "1", "2.5", "5", "10", "+Inf");

  private static List<ClassicBucket> upTo(String... edges) {
    List<ClassicBucket> buckets = new ArrayList<>();
    double lower = 0;
    for (String edge : edges) {
      double upper = Double.parseDouble(edge.replace("Inf", "Infinity"));
      buckets.add(new ClassicBucket(edge, lower, upper));
      lower = upper;
    }
    return List.copyOf(buckets);
  }
}
