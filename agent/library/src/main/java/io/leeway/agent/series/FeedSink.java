package io.leeway.agent.series;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Takes what feeds publish, and tells them what the expressions need. */
public interface FeedSink {
  /** Says whether an expression needs the metric, and takes no lock to do so. */
  boolean wants(String metric);

  Set<String> wantedMetrics();

  /** Says whether only questions need the metric, and takes no lock to do so. */
  boolean isOnlyAskedAbout(String metric);

  /** Returns the tokens whose standing queries need each metric, and takes no lock to do so. */
  Map<String, Set<Integer>> tokensByMetric();

  /**
   * Returns the tests of each selector that may find a metric in an input with these labels, and
   * whether a standing query needs it. It takes no lock.
   */
  Map<SeriesTests, Boolean> selectorsOf(String metric, Labels input);

  Stream<String> metricsOfFeeds();

  /** Returns the feeds, and takes no lock to do so. */
  List<Feed> feeds();

  /** Takes a scrape, whose age counts from when it was read, or from now if that is earlier. */
  void publish(Feed feed, Scrape scrape, ScrapeContext taken, long readAtUs);

  /** Runs a task unless another thread is evaluating, and returns whether it did. */
  boolean runIfIdle(Runnable task);

  void fail(Feed feed);

  void remove(Feed feed);

  /** Notes that a feed has lost what was pushed. That takes effect at any feed's next scrape. */
  void onDrop(Feed feed, Loss loss);

  void onForgotten(Feed feed, Set<String> metrics, Departure departure);

  void onSenderStarted(String job);

  int dropsOfSenders();

  KnownSenders knownSenders();

  Kinships kinships();

  MetricOrigins origins();

  LostTime lostTime();

  ClockSlips slips();

  boolean isIdNew();

  long wallUs();
}
