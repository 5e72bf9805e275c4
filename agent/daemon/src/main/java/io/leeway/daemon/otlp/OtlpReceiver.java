package io.leeway.daemon.otlp;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesStore;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.daemon.input.PushRounds;
import io.leeway.protocol.expression.Unknown;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Hands each collection to its {@link Sender}. One more feed speaks for the senders that may not
 * have been heard: for {@code max_silence} after the agent starts, wakes from a long pause or loses
 * a request. Any thread may call.
 */
final class OtlpReceiver {
  /** Each sender has a feed, which every expression has to follow. */
  static final int MAX_SENDERS = 500;

  private static final long MAX_NAME_BYTES = 4 << 20;
  private static final int MAX_SPLITTERS = 10_000;
  private static final int MAX_PROBLEMS = 5;

  private record Feeds(SeriesStore store, Feed unheard) {}

  private final OtlpConfig config;
  private final Duration maxAge;
  private final PushRounds rounds;
  private final Map<UUID, Sender> senders = new LinkedHashMap<>();

  /** The resources that have surely split a collection, from the earliest to the latest. */
  private final Map<UUID, Split> splitters = new LinkedHashMap<>();

  private @Nullable Feeds feeds;
  private long maxBytes = SeriesLimits.INPUT_BYTES;
  private long publishedAtUs = Long.MIN_VALUE;

  private boolean isLossNews;

  /** When a request was last lost, so that any metric may have been in it, and why. */
  private long lostAtUs = Long.MIN_VALUE;

  private Refusal whyLost = Refusal.UNREADABLE;

  /** {@code maxAge} is the longest time between two calls of {@link #publish}. */
  OtlpReceiver(OtlpConfig config, Duration maxAge) {
    this.config = config;
    this.maxAge = maxAge;
    this.rounds = new PushRounds(config.staleness());
  }

  synchronized void addFeeds(SeriesStore store) {
    FeedConfig unheard =
        PushRounds.feedConfig(maxAge).withLabels(config.labels()).withOnly(config.expected());
    feeds = new Feeds(store, store.addFeed(unheard));
  }

  synchronized void limitBytes(long most) {
    maxBytes = most;
  }

  synchronized void removeFeeds() {
    senders.values().forEach(Sender::close);
    requireNonNull(feeds).unheard().close();
    feeds = null;
  }

  /** Takes a request. Returns null if it has no feeds, as while the agent starts. */
  synchronized @Nullable Receipt take(MetricsData request, Arrival arrival) {
    if (feeds == null) {
      return null;
    }
    Receipt receipt = new Receipt();
    boolean hasRoom = true;
    List<MetricCollection> collections = MetricCollection.allOf(request, arrival);
    collections.forEach(collection -> arrival.connection().onUsedBy(collection.resource()));
    for (MetricCollection collection : collections) {
      Sender sender = senderOf(collection, feeds.store());
      if (sender == null) {
        hasRoom = false;
        receipt.refuse(Refusal.TOO_MANY_SENDERS, "a collection", collection.pointCount());
      } else {
        take(collection, sender, feeds.unheard().newScrape());
        receipt.add(sender.lastReceipt());
      }
    }
    if (!hasRoom) {
      onRequestLost(Refusal.TOO_MANY_SENDERS, arrival.atUs());
    }
    return receipt;
  }

  synchronized void onRequestLost(Refusal why, long nowUs) {
    lostAtUs = nowUs;
    whyLost = why;
    isLossNews = true;
    senders.values().forEach(sender -> sender.restartWindows(why.reason(), nowUs));
  }

  /** Publishes in an order that never shows a part of a metric as the whole. */
  synchronized void publish(long nowUs) {
    long longestGapUs = Math.max(config.staleness().maxSilenceUs(), MICROSECONDS.convert(maxAge));
    if (publishedAtUs < nowUs - longestGapUs) {
      rounds.restart();
    }
    publishedAtUs = nowUs;
    rounds.advanceTo(nowUs);
    if (isLossNews) {
      requireNonNull(feeds).unheard().noteDrop();
      isLossNews = false;
    }
    if (requireNonNull(feeds).unheard().takeOrderToDropSenders()) {
      dropSilentSenders(nowUs);
    }
    senders.values().forEach(sender -> sender.publish(nowUs));
    Scrape.Builder unheard = new Scrape.Builder(metric -> false);
    if (lacksARequest(nowUs)) {
      unheard.othersUnknown(whyLost.reason());
    } else if (rounds.isFirst()) {
      unheard.othersUnknown(Unknown.NOT_EVALUATED);
    }
    requireNonNull(feeds).unheard().publish(unheard.build(), nowUs);
    List<Sender> forgotten = senders.values().stream().filter(it -> it.isForgotten(nowUs)).toList();
    forgotten.forEach(sender -> sender.forget(nowUs));
    senders.values().removeAll(forgotten);
    forgotten.forEach(gone -> senders.values().forEach(sender -> sender.onOtherForgotten(gone)));
    splitters.keySet().removeIf(it -> splitters.size() > MAX_SPLITTERS && !senders.containsKey(it));
  }

  /** Returns what an operator should be told. */
  synchronized List<String> problems(long nowUs) {
    List<String> problems = new ArrayList<>();
    if (lacksARequest(nowUs)) {
      problems.add(whyLost.about("a request"));
    }
    senders.values().stream()
        .flatMap(sender -> sender.problems(nowUs).stream())
        .distinct()
        .limit(MAX_PROBLEMS)
        .forEach(problems::add);
    return problems;
  }

  /**
   * Returns a collection's sender, or null if there is no room for it or for its metrics' names.
   */
  private @Nullable Sender senderOf(MetricCollection collection, SeriesStore store) {
    if (senders.size() < MAX_SENDERS && !collection.origin().areTooLong()) {
      senders.computeIfAbsent(
          collection.resource(), first -> new Sender(collection, config, store, maxAge, splitters));
    }
    Sender sender = senders.get(collection.resource());
    if (sender == null) {
      return null;
    }
    long room = roomFor(sender, MAX_NAME_BYTES, SenderSeries::nameBytes);
    return sender.series().noteNames(collection, room) ? sender : null;
  }

  private void take(MetricCollection collection, Sender sender, Scrape.Builder scrape) {
    Set<UUID> standIns = sender.standInsBefore(collection);
    boolean mayBeNew =
        sender.take(collection, scrape, roomFor(sender, maxBytes, SenderSeries::pointBytes));
    senders.forEach(
        (resource, other) -> {
          if (mayBeNew && other != sender && other.job().equals(sender.job())) {
            other.onRivalStarted(collection.resource(), sender);
          } else if (standIns.contains(resource)) {
            other.onRivalReturned(sender);
          }
        });
  }

  /** Closes the senders that may have ended, and believes again those that have split. */
  private void dropSilentSenders(long nowUs) {
    splitters.clear();
    senders.values().stream().filter(sender -> sender.mayHaveEnded(nowUs)).forEach(Sender::close);
    senders.values().removeIf(sender -> sender.mayHaveEnded(nowUs));
  }

  private boolean lacksARequest(long nowUs) {
    return lostAtUs >= nowUs - config.staleness().maxSilenceUs();
  }

  /** Returns what the other senders leave of a limit. */
  private long roomFor(Sender sender, long limit, ToLongFunction<SenderSeries> size) {
    long taken = senders.values().stream().map(Sender::series).mapToLong(size).sum();
    return Math.max(0, limit - taken + size.applyAsLong(sender.series()));
  }
}
