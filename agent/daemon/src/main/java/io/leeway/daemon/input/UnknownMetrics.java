package io.leeway.daemon.input;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.MetricNames;
import io.leeway.agent.series.SeriesStore;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps some metrics of an input unknown, without disturbing their windows. It is a feed that may
 * have those metrics and is never read.
 */
public final class UnknownMetrics implements AutoCloseable {
  private final SeriesStore store;
  private final FeedConfig config;
  private final Supplier<Predicate<String>> ownMetrics;
  private @Nullable Predicate<String> metrics;
  private @Nullable MetricNames unrecorded;
  private Labels seriesLabels = Labels.NONE;
  private @Nullable Feed feed;

  /** A selector that the input's labels rule out is not affected. */
  public UnknownMetrics(SeriesStore store, Labels labels) {
    this(store, labels, () -> MetricNames.ANY);
  }

  /** Spares the windows of other inputs' metrics that turn out not to be among the input's own. */
  UnknownMetrics(SeriesStore store, Labels labels, Supplier<Predicate<String>> ownMetrics) {
    this.ownMetrics = ownMetrics;
    this.store = store;
    this.config = FeedConfig.of(Duration.ZERO).withLabels(labels);
  }

  /**
   * Changes which metrics are unknown. Both the old and the new ones are while the input publishes.
   *
   * @param next a test that never changes, or null for no metrics. An equal one costs nothing.
   */
  public void changeTo(@Nullable Predicate<String> next, Runnable publish) {
    changeTo(next, null, Labels.NONE, publish);
  }

  /**
   * Makes the metrics unknown only to the selectors that may find a series with these labels.
   *
   * @param nextUnrecorded those of them that the input publishes as if they had no such series.
   *     Their windows stay unknown for as long as they reach back to this time.
   */
  void changeTo(
      @Nullable Predicate<String> next,
      @Nullable MetricNames nextUnrecorded,
      Labels nextLabels,
      Runnable publish) {
    if (Objects.equals(next, metrics)
        && Objects.equals(nextUnrecorded, unrecorded)
        && nextLabels.equals(seriesLabels)) {
      publish.run();
      return;
    }
    if (feed != null && unrecorded != null) {
      feed.standInOnlyForOwn(ownMetrics.get());
    }
    try (Feed unused = feed) {
      metrics = next;
      unrecorded = nextUnrecorded;
      seriesLabels = nextLabels;
      Labels all = Labels.of(seriesLabels.from(config.labels()).toMap());
      feed = next == null ? null : store.addFeed(config.withLabels(all).withOnly(next));
      if (feed != null) {
        Optional.ofNullable(unrecorded).ifPresent(feed::standInFor);
        feed.fail();
      }
      publish.run();
    }
  }

  @Override
  public void close() {
    changeTo(null, () -> {});
  }
}
