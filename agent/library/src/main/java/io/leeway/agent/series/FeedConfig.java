package io.leeway.agent.series;

import java.time.Duration;
import java.util.function.Predicate;

/**
 * What is known of an input before it is read.
 *
 * @param maxAge how long a scrape stands if no other follows
 * @param mayHave the metrics that it could ever have. Until it has been read, all are unknown.
 * @param labels added to each of its series, as {@code job} is
 * @param gainsMetricsUnread whether it may have metrics that it has never shown while it fails or
 *     hangs
 */
public record FeedConfig(
    Duration maxAge,
    Predicate<String> mayHave,
    Labels labels,
    NewCounters newCounters,
    boolean gainsMetricsUnread) {

  /** What the first value of a counter means, if the scrape before did not have it. */
  public enum NewCounters {
    /** The counter has just been made, so all of that is a rise. */
    START_AT_ZERO,
    /** The counter may be an old one that was hidden, so its rise is counted from there on. */
    START_AT_FIRST_VALUE,
    /** The counter is either new or was left out before, so any part of that may be a rise. */
    MAY_BE_OLD
  }

  /** An input that may have any metric, and whose counters are made as they first count. */
  public static FeedConfig of(Duration maxAge) {
    return new FeedConfig(maxAge, metric -> true, Labels.NONE, NewCounters.START_AT_ZERO, false);
  }

  /** Returns the labels that all its series have on a server. */
  public Labels originOn(Labels server) {
    return (labels.size() == 0 ? server : labels.from(server)).inOneArray();
  }

  public FeedConfig withOnly(Predicate<String> metrics) {
    return new FeedConfig(maxAge, metrics, labels, newCounters, gainsMetricsUnread);
  }

  public FeedConfig withLabels(Labels added) {
    return new FeedConfig(maxAge, mayHave, added, newCounters, gainsMetricsUnread);
  }

  public FeedConfig withNewCounters(NewCounters meaning) {
    return new FeedConfig(maxAge, mayHave, labels, meaning, gainsMetricsUnread);
  }

  // This keeps a failed input from vouching that it lacks a metric, which once left a server out of
  // a bounded sum. It is off by default because every query of series is then unknown on that
  // server while the input fails; neither was measured. Turn it on for an input that can gain
  // metrics while it is not being read. See journal/bugs/bug-302-micrometer-gauges.md.
  public FeedConfig gainingMetricsUnread() {
    return new FeedConfig(maxAge, mayHave, labels, newCounters, true);
  }
}
