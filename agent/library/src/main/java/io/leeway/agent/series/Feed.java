package io.leeway.agent.series;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.protocol.expression.Unknown;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * How one input hands its series to a {@link SeriesStore}. Any thread may call. The expressions
 * that depend on it are evaluated before a call returns, so call away from beats.
 */
public final class Feed implements AutoCloseable {
  private static final int MAX_NAME_CHARACTERS = 2_000_000;

  private final Evaluator evaluator;
  private final FeedConfig config;
  private volatile long maxAgeUs;
  private final boolean isOfGauges;

  // Only the evaluator changes these, under its lock.
  private boolean failed;
  private boolean closed;
  private volatile boolean listsAllItsMetrics;
  private volatile boolean hasHadTooManyMetrics;
  private long readAtUs;

  /** Every metric that the input has had, because a page that lacks one may only be incomplete. */
  private volatile Set<String> metrics = Set.of();

  Feed(Evaluator evaluator, FeedConfig config, boolean isOfGauges) {
    this.evaluator = evaluator;
    this.config = config;
    this.isOfGauges = isOfGauges;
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
    publish(scrape, sampledAtUs, 0);
  }

  /** Replaces all the input's series with values that were taken at some time in a span. */
  public void publish(Scrape scrape, long earliestUs, long doubtUs) {
    evaluator.publish(
        this, scrape, new ScrapeContext(this, earliestUs, doubtUs, evaluator.wallUs()));
  }

  /**
   * Publishes unless it would have to wait for another feed's evaluation, and says whether it did.
   */
  public boolean tryToPublish(Scrape scrape, long sampledAtUs) {
    return evaluator.runIfIdle(() -> publish(scrape, sampledAtUs));
  }

  /** Changes how long a scrape stands if no other follows. */
  public void standFor(Duration maxAge) {
    maxAgeUs = MICROSECONDS.convert(maxAge);
  }

  /** Empties the windows. The input's metrics are unknown until it publishes again. */
  public void forgetHistory() {
    publish(new Scrape.Builder(this::wants).othersUnknown(Unknown.INPUT_FAILED).build(), 0);
  }

  /** Says that the input could not be read, so that the metrics which it has had are unknown. */
  public void fail() {
    evaluator.fail(this);
  }

  /** Says that the input is gone for good. Windows that still hold its samples are unknown. */
  @Override
  public void close() {
    evaluator.remove(this);
  }

  void onRead(Scrape scrape, long nowUs) {
    failed = false;
    readAtUs = nowUs;
    listsAllItsMetrics = scrape.others().problem() == null;
    if (!hasHadTooManyMetrics && !metrics.containsAll(scrape.metrics().keySet())) {
      Set<String> all = new HashSet<>(metrics);
      all.addAll(scrape.metrics().keySet());
      long characters = all.stream().mapToLong(String::length).sum();
      hasHadTooManyMetrics =
          all.size() > SeriesLimits.SERIES_PER_INPUT || characters > MAX_NAME_CHARACTERS;
      metrics = Set.copyOf(all);
    }
  }

  /** An input that fails before it has shown any metric may have any. */
  void onFailure() {
    failed = true;
    if (metrics.isEmpty()) {
      listsAllItsMetrics = false;
    }
  }

  void onClose() {
    failed = true;
    closed = true;
  }

  /** Whether the input has ever had the metric, or nothing rules out that it has. */
  boolean mayHave(String metric) {
    return config.mayHave().test(metric)
        && (!listsAllItsMetrics || hasHadTooManyMetrics || hasHad(metric));
  }

  boolean hasHad(String metric) {
    return metrics.contains(metric);
  }

  boolean isOfGauges() {
    return isOfGauges;
  }

  boolean isClosed() {
    return closed;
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

  long readAtUs() {
    return readAtUs;
  }

  long freshUntilUs() {
    return readAtUs + maxAgeUs;
  }
}
