package io.leeway.daemon.input;

import java.util.HashMap;
import java.util.Map;

/** What one reading of an input found. It starts empty, so nothing carries over from the last. */
public final class Sample {
  private final long atUs;
  private final Map<String, Double> values = new HashMap<>();

  public Sample(long atUs) {
    this.atUs = atUs;
  }

  /** The monotonic clock when the reading began. */
  public long atUs() {
    return atUs;
  }

  public void put(String metric, double value) {
    values.put(metric, value);
  }

  /** NaN if it is unknown. */
  public double get(String metric) {
    return values.getOrDefault(metric, Double.NaN);
  }
}
