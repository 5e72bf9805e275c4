package io.leeway.agent.series;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.Set;

/**
 * How one input hands its series to a {@link SeriesStore}. Any thread may call. The expressions
 * that depend on it are evaluated before a call returns, so call away from beats.
 */
public final class Feed implements AutoCloseable {
  private final Evaluator evaluator;
  private final FeedConfig config;
  private final long maxAgeUs;

  // Guarded by the evaluator.
  private boolean failed;
  private boolean metricsAreKnown;
  private Set<String> metrics = Set.of();
  private long freshUntilUs;

  Feed(Evaluator evaluator, FeedConfig config) {
    this.evaluator = evaluator;
    this.config = config;
    this.maxAgeUs = MICROSECONDS.convert(config.maxAge());
  }

  /** Whether some expression needs the metric. An input may skip the series of any other. */
  public boolean wants(String metric) {
    return evaluator.wants(metric);
  }

  /**
   * Replaces all the input's series.
   *
   * @param sampledAtUs when the values were taken, which windows are measured by. It may be on any
   *     clock, if that is the same for each scrape.
   */
  public void publish(Scrape scrape, long sampledAtUs) {
    evaluator.publish(this, scrape, sampledAtUs);
  }

  /** Says that the input could not be read, so that the metrics which it last had are unknown. */
  public void fail() {
    evaluator.fail(this);
  }

  /** Says that the input, and all its series, are gone for good. */
  @Override
  public void close() {
    evaluator.remove(this);
  }

  void onRead(Scrape scrape, long nowUs) {
    failed = false;
    metricsAreKnown = scrape.others().problem() == null;
    freshUntilUs = nowUs + maxAgeUs;
    if (!metrics.equals(scrape.metrics().keySet())) {
      metrics = Set.copyOf(scrape.metrics().keySet());
    }
  }

  void onFailure() {
    failed = true;
  }

  /** Whether it has been read, and did not have the metric when it last was. */
  boolean lacks(String metric) {
    return metricsAreKnown && !metrics.contains(metric);
  }

  boolean has(String metric) {
    return metrics.contains(metric);
  }

  boolean isOfGauges() {
    return evaluator.isFeedOfGauges(this);
  }

  boolean hasFailed() {
    return failed;
  }

  FeedConfig config() {
    return config;
  }

  long maxAgeUs() {
    return maxAgeUs;
  }

  long freshUntilUs() {
    return freshUntilUs;
  }
}
