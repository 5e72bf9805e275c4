package io.leeway.daemon.otlp;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * When one metric's collections are taken, on its sender's clock. One resource may have several
 * pipelines with periods of their own, so a request of other metrics does not always mean that this
 * one was left out.
 */
final class Cadence {
  /** So many collections are remembered, to tell a late request from a clock that went back. */
  private static final int REMEMBERED = 32;

  private final Deque<Long> timesNs = new ArrayDeque<>();
  private long periodNs;

  /** The latest time of any metric in the request that began the latest collection. */
  private long companyNs;

  void onCollection(long timeNs, long latestInRequestNs) {
    periodNs = timesNs.isEmpty() ? 0 : timeNs - timesNs.getLast();
    companyNs = latestInRequestNs;
    if (timesNs.size() == REMEMBERED) {
      timesNs.removeFirst();
    }
    timesNs.addLast(timeNs);
  }

  /** A delta says for itself how long its sender's period is. */
  void onDelta(DataPoint delta) {
    if (delta.hasStart()) {
      periodNs = delta.timeNs() - delta.startNs();
    }
  }

  boolean hasCollectedAt(long timeNs) {
    return timesNs.stream().anyMatch(known -> areClose(known, timeNs));
  }

  /**
   * Whether a request that lacks the metric is its next collection. The request must be about due,
   * and have a metric that was in the last collection too, unless all its metrics are new.
   */
  boolean isDueIn(long requestTimeNs, List<Cadence> present) {
    return requestTimeNs - companyNs >= periodNs / 2
        && (present.isEmpty()
            || present.stream().anyMatch(other -> areClose(other.companyNs, companyNs)));
  }

  private static boolean areClose(long firstNs, long secondNs) {
    return Math.abs(firstNs - secondNs) <= MetricStream.SKEW_NS;
  }
}
