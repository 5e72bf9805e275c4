package io.leeway.agent.series;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells the names that only pages have from those that are pushed. Any thread may ask, and never
 * waits.
 */
public final class MetricOrigins {
  /** Beyond so many pushed names, only those that a page has too are remembered. */
  private static final int MOST_PUSHED_NAMES = 20_000;

  private final List<Feed> feeds;

  /** The names that were ever pushed, by a sender that may since have been forgotten. */
  private final Set<String> pushed = ConcurrentHashMap.newKeySet(0);

  /** The list is that of the feeds in use, which its owner goes on changing. */
  public MetricOrigins(List<Feed> feeds) {
    this.feeds = feeds;
  }

  /** Takes note of a feed that may have gained names. */
  public void noteNamesOf(Feed feed) {
    if (!feed.isPage() && !feed.isOfGauges()) {
      feed.metrics().stream()
          .filter(name -> pushed.size() < MOST_PUSHED_NAMES || isOnAPage(name))
          .forEach(pushed::add);
    }
  }

  /** Returns whether a page has the metric, and no program has ever pushed it. */
  boolean isOnlyOnPages(String metric) {
    return !pushed.contains(metric) && isOnAPage(metric);
  }

  private boolean isOnAPage(String metric) {
    return feeds.stream().anyMatch(feed -> feed.isPage() && feed.gives(metric));
  }
}
