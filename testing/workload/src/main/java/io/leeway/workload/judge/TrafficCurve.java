package io.leeway.workload.judge;

import io.leeway.workload.record.TrafficRow;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** The traffic's running totals, taken to rise evenly between samples. */
public final class TrafficCurve {
  private static final long SECOND_US = 1_000_000;

  private final TreeMap<Long, TrafficRow> samples = new TreeMap<>();

  public TrafficCurve(List<TrafficRow> rows) throws IOException {
    rows.forEach(row -> samples.put(row.atUs(), row));
    if (samples.size() < 2) {
      throw new IOException("traffic.jsonl needs at least two samples");
    }
  }

  double meanPerSecond(ToLongFunction<TrafficRow> counter, Span span) {
    Span sampled = span.within(new Span(samples.firstKey(), samples.lastKey()));
    return rise(counter, sampled.fromUs(), sampled.untilUs()) * SECOND_US / sampled.lengthUs();
  }

  /** The most in any second that overlaps the span. Such a second begins or ends at a sample. */
  double peakPerSecond(ToLongFunction<TrafficRow> counter, Span span) {
    double peak = 0;
    for (long atUs : samples.subMap(span.fromUs() - SECOND_US + 1, span.untilUs()).keySet()) {
      peak = Math.max(peak, rise(counter, atUs, atUs + SECOND_US));
    }
    for (long atUs : samples.subMap(span.fromUs() + 1, span.untilUs() + SECOND_US).keySet()) {
      peak = Math.max(peak, rise(counter, atUs - SECOND_US, atUs));
    }
    return peak;
  }

  private double rise(ToLongFunction<TrafficRow> counter, long fromUs, long untilUs) {
    return totalAt(counter, untilUs) - totalAt(counter, fromUs);
  }

  public double totalAt(ToLongFunction<TrafficRow> counter, long atUs) {
    Map.Entry<Long, TrafficRow> before = samples.floorEntry(atUs);
    Map.Entry<Long, TrafficRow> after = samples.higherEntry(atUs);
    if (before == null || after == null) {
      return counter.applyAsLong(
          (before == null ? samples.firstEntry() : samples.lastEntry()).getValue());
    }
    double share = (double) (atUs - before.getKey()) / (after.getKey() - before.getKey());
    long base = counter.applyAsLong(before.getValue());
    return base + share * (counter.applyAsLong(after.getValue()) - base);
  }
}
