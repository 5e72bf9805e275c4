package io.leeway.daemon.otlp;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * When a process last split a collection. New settings need a restart, which shows when the oldest
 * total that it had comes with a start after that time.
 */
final class Split {
  private long timeUs = Long.MIN_VALUE;
  private int oldestTotal;
  private long oldestStartNs = Long.MAX_VALUE;

  void onSplitAt(long sendersTimeUs) {
    timeUs = Math.max(timeUs, sendersTimeUs);
  }

  /** Notes a request, which may be a part, and returns whether it shows such a restart. */
  boolean isEndedBy(MetricCollection collection) {
    Map<Integer, Long> starts = startsIn(collection);
    long startNs = starts.getOrDefault(oldestTotal, 0L);
    boolean hasRestarted = startNs > oldestStartNs && startNs / 1_000 > timeUs;
    if (hasRestarted) {
      oldestStartNs = Long.MAX_VALUE;
    }
    starts.forEach(this::noteStart);
    return hasRestarted;
  }

  private void noteStart(int total, long startNs) {
    if (startNs < oldestStartNs) {
      oldestTotal = total;
      oldestStartNs = startNs;
    }
  }

  /** Returns the start of each total that has one, by the hash of its series. */
  private static Map<Integer, Long> startsIn(MetricCollection collection) {
    Map<Integer, Long> starts = new LinkedHashMap<>();
    for (MetricCollection.Entry metric : collection.metrics()) {
      for (DataPoint point : metric.points()) {
        if (metric.isTotal() && metric.isCumulative() && point.hasStart()) {
          starts.put(metric.hashOf(point), point.startNs());
        }
      }
    }
    return starts;
  }
}
