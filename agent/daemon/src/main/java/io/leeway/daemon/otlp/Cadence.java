package io.leeway.daemon.otlp;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * When one metric's collections are taken, on its sender's clock. One resource may have several
 * pipelines with periods of their own, so a request of other metrics does not always mean that this
 * one was left out.
 */
final class Cadence {
  /** So many collections are remembered, to tell a late request from a clock that went back. */
  private static final int REMEMBERED = 32;

  /** A collection that comes so many periods after the last leaves room for another between. */
  private static final double PERIODS_WITH_ROOM = 1.7;

  /** A sender cannot be called punctual before it has made so many collections. */
  private static final int COLLECTIONS_TO_BE_REGULAR = 3;

  /** The lengths of a steady sender's deltas differ by no more than this share. */
  private static final double PERIOD_JITTER = 0.05;

  /** Nothing shows the period of a sender without start times before its second collection. */
  private static final long UNKNOWN = Long.MAX_VALUE;

  private final Deque<Long> timesNs = new ArrayDeque<>();
  private long periodNs;
  private long longestDeltaNs;
  private long latestDeltaNs;

  /** The latest time of any metric in the request that began the latest collection. */
  private long companyNs;

  /** Whether the latest collection's start left no gap after the collection before it. */
  private boolean leftNoGap;

  void onCollection(long timeNs, long latestInRequestNs, List<DataPoint> data) {
    leftNoGap =
        !timesNs.isEmpty()
            && data.stream()
                .anyMatch(
                    one ->
                        one.hasStart()
                            && one.startNs() - timesNs.getLast() <= MetricStream.SKEW_NS);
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
      latestDeltaNs = periodNs;
      longestDeltaNs = Math.max(longestDeltaNs, periodNs);
    }
  }

  /**
   * Whether a collection that is yet to be taken may follow one that has not arrived. Some senders
   * date a delta from its first event, so a gap shows that only if the collection is overdue too.
   *
   * @param deltas those of its first request, which has none if it is of other metrics
   */
  boolean mayFollowAMissingOne(long timeNs, List<DataPoint> deltas) {
    if (timesNs.isEmpty()) {
      return false;
    }
    long lastNs = timesNs.getLast();
    boolean leavesNoGap =
        !deltas.isEmpty()
            && deltas.stream()
                .allMatch(
                    delta -> delta.hasStart() && delta.startNs() - lastNs <= MetricStream.SKEW_NS);
    long usualNs = usualPeriodNs(deltas);
    return !leavesNoGap && (usualNs == UNKNOWN || timeNs - lastNs >= PERIODS_WITH_ROOM * usualNs);
  }

  /**
   * Whether a collection that is yet to be taken may be the first since its sender was away. A
   * punctual one is only if its start leaves a gap where the last left none, or two senders of one
   * job could keep taking each other for replacements.
   */
  boolean showsAbsence(
      long timeNs, List<DataPoint> data, boolean wasSilent, boolean seemedReplaced) {
    if (timesNs.isEmpty()) {
      return false;
    }
    long lastNs = timesNs.getLast();
    boolean hasRestarted =
        data.stream()
            .allMatch(one -> one.hasStart() && one.startNs() - lastNs > MetricStream.SKEW_NS);
    if (timesNs.size() < COLLECTIONS_TO_BE_REGULAR) {
      return hasRestarted || wasSilent;
    }
    if (hasRestarted && leftNoGap && !data.isEmpty()) {
      return true;
    } else if (wasSilent) {
      return timeNs - lastNs >= PERIODS_WITH_ROOM * usualPeriodNs(data);
    }
    // A sender that pushes in bursts often pauses for much longer than its usual period.
    return (hasRestarted || seemedReplaced)
        && timeNs - lastNs >= PERIODS_WITH_ROOM * stepsNs().max().orElseThrow();
  }

  private LongStream stepsNs() {
    List<Long> times = List.copyOf(timesNs);
    return IntStream.range(1, times.size())
        .mapToLong(index -> times.get(index) - times.get(index - 1));
  }

  /**
   * Returns the median time between collections, or the longest delta's length if that is less. A
   * delta that is dated from its first event is shorter than a period, so lengths count only if
   * they repeat, or if nothing else is known.
   */
  private long usualPeriodNs(List<DataPoint> deltas) {
    long[] stepsNs = stepsNs().sorted().toArray();
    long medianNs = stepsNs.length == 0 ? UNKNOWN : stepsNs[(stepsNs.length - 1) / 2];
    boolean repeats =
        deltas.stream()
            .filter(DataPoint::hasStart)
            .anyMatch(
                delta ->
                    Math.abs(delta.timeNs() - delta.startNs() - latestDeltaNs)
                        <= PERIOD_JITTER * latestDeltaNs);
    return longestDeltaNs > 0 && (repeats || stepsNs.length == 0)
        ? Math.min(medianNs, longestDeltaNs)
        : medianNs;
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
