package io.leeway.daemon.input;

import io.leeway.agent.series.Claim;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.SeriesStore;
import io.leeway.agent.series.value.MetricNames;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps some metrics of an input unknown, without disturbing their windows. It is a feed that may
 * have those metrics and is never read.
 */
public final class UnknownMetrics implements AutoCloseable {
  /**
   * Says which metrics are unknown, and to which selectors.
   *
   * @param metrics a test that never changes
   * @param unrecorded those of them that the input publishes as if they had no such series. Their
   *     windows stay unknown for as long as they reach back to this time.
   * @param labels only the selectors that may find a series with these are affected
   * @param claim what lets other inputs keep their metrics, or null if nothing does
   */
  record Doubt(
      Predicate<String> metrics,
      @Nullable MetricNames unrecorded,
      Labels labels,
      @Nullable Claim claim) {}

  private final SeriesStore store;
  private final FeedConfig config;
  private @Nullable Doubt doubt;
  private @Nullable Feed feed;

  /** A selector that the input's labels rule out is not affected. */
  public UnknownMetrics(SeriesStore store, Labels labels) {
    this.store = store;
    this.config = FeedConfig.of(Duration.ZERO).withLabels(labels);
  }

  /**
   * Changes which metrics are unknown. Both the old and the new ones are while the input publishes.
   *
   * @param next a test that never changes, or null for no metrics. An equal one costs nothing.
   */
  public void changeTo(@Nullable Predicate<String> next, Runnable publish) {
    replace(next == null ? null : new Doubt(next, null, Labels.NONE, null), publish);
  }

  /** Replaces the doubt, or ends it if the next is null. Both hold while the input publishes. */
  void replace(@Nullable Doubt next, Runnable publish) {
    if (Objects.equals(next, doubt)) {
      publish.run();
      return;
    }
    try (Feed unused = feed) {
      doubt = next;
      feed = next == null ? null : failedFeedOf(next);
      publish.run();
    }
  }

  private Feed failedFeedOf(Doubt next) {
    Labels all = Labels.of(next.labels().from(config.labels()).toMap());
    Feed added = store.addFeed(config.withLabels(all).withOnly(next.metrics()));
    Optional.ofNullable(next.claim()).ifPresent(added::claimOnly);
    Optional.ofNullable(next.unrecorded()).ifPresent(added::standInFor);
    added.fail();
    return added;
  }

  @Override
  public void close() {
    changeTo(null, () -> {});
  }
}
