package io.leeway.agent.series;

import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.time.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Brings the graph up to date whenever a feed changes, one feed at a time. */
final class Evaluator {
  /** The expressions to evaluate from the next scrape on, and the metrics that they name. */
  private record Request(Map<ServerExpression, ResultLog> logs, Set<String> metrics) {}

  private final List<Feed> feeds = new ArrayList<>();
  private final Clock clock;
  private volatile Request requested = new Request(Map.of(), Set.of());
  private Request adopted = requested;
  private Graph graph;
  private @Nullable Feed ofGauges;
  private volatile int feedCount;

  Evaluator(Clock clock, Labels server) {
    this.clock = clock;
    this.graph = new Graph(clock, server);
  }

  /** Takes no lock. */
  void request(Map<ServerExpression, ResultLog> logs) {
    Set<String> metrics = new HashSet<>();
    for (ServerExpression expression : logs.keySet()) {
      for (ServerExpression part : expression.parts()) {
        if (part instanceof SeriesSelector selector) {
          metrics.add(selector.metric());
        }
      }
    }
    requested = new Request(logs, Set.copyOf(metrics));
  }

  /** Takes no lock. */
  boolean wants(String metric) {
    return requested.metrics().contains(metric);
  }

  /** Takes no lock. */
  int feedCount() {
    return feedCount;
  }

  synchronized void addGauges(Feed feed) {
    ofGauges = feed;
    add(feed);
  }

  boolean isFeedOfGauges(Feed feed) {
    return feed == ofGauges;
  }

  synchronized void add(Feed feed) {
    feeds.add(feed);
    feedCount = feeds.size();
    graph.leaves().forEach(leaf -> leaf.follow(feed));
  }

  synchronized void remove(Feed feed) {
    adoptRequest();
    feeds.remove(feed);
    feedCount = feeds.size();
    graph.leaves().forEach(leaf -> leaf.forget(feed));
    graph.evaluate();
  }

  synchronized void publish(Feed feed, Scrape scrape, long sampledAtUs) {
    adoptRequest();
    feed.onRead(scrape, clock.monotonicUs());
    for (SelectorNode leaf : graph.leaves()) {
      if (leaf.take(feed, scrape, sampledAtUs) == SelectedSeries.Change.SERIES) {
        keepWithinLimit();
      }
    }
    graph.evaluate();
  }

  synchronized void fail(Feed feed) {
    adoptRequest();
    feed.onFailure();
    graph.leaves().forEach(leaf -> leaf.onFailure(feed));
    graph.evaluate();
  }

  /** Gives up the largest, so that one metric's explosion leaves room for all the others. */
  private void keepWithinLimit() {
    while (graph.leaves().stream().mapToLong(SelectorNode::cells).sum() > SeriesLimits.CELLS) {
      Collections.max(graph.leaves(), Comparator.comparingLong(SelectorNode::cells)).giveUp();
    }
  }

  private void adoptRequest() {
    Request request = requested;
    if (request != adopted) {
      adopted = request;
      graph = graph.with(request.logs(), feeds);
      keepWithinLimit();
    }
  }
}
