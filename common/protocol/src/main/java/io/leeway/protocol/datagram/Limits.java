package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The most that one source can ever hold of some metrics, such as the speed of its network card.
 * While the source is missing, its limit takes the place of the metric's declared maximum.
 */
public record Limits(SortedMap<String, Double> byMetric) {
  public static final Limits NONE = new Limits(new TreeMap<>());

  public Limits {
    if (byMetric.size() > Datagram.MAX_GAUGES) {
      throw new IllegalArgumentException(
          "a source can have at most " + Datagram.MAX_GAUGES + " limits");
    }
    SortedMap<String, Double> checked = new TreeMap<>();
    byMetric.forEach(
        (metric, limit) -> {
          Names.checkIdentifier("metric name", metric);
          if (limit == null || !Double.isFinite(limit)) {
            throw new IllegalArgumentException(
                "the limit of " + metric + " must be a finite number");
          }
          // A large fleet repeats a few names many thousands of times.
          checked.put(metric.intern(), limit);
        });
    byMetric = Collections.unmodifiableSortedMap(checked);
  }

  public static Limits of(Map<String, Double> byMetric) {
    return byMetric.isEmpty() ? NONE : new Limits(new TreeMap<>(byMetric));
  }

  public boolean isEmpty() {
    return byMetric.isEmpty();
  }

  public void write(WireWriter out) {
    out.unsigned(byMetric.size());
    byMetric.forEach((metric, limit) -> out.text(metric).float64(limit));
  }

  public static Limits read(WireReader in) {
    Map<String, Double> byMetric = new TreeMap<>();
    for (int left = in.length(); left > 0; left--) {
      byMetric.put(in.text(), in.float64());
    }
    return of(byMetric);
  }
}
