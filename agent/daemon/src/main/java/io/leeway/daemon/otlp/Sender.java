package io.leeway.daemon.otlp;

import io.leeway.agent.instrument.Histogram;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesStore;
import io.leeway.daemon.input.UnknownMetrics;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.time.TimeInterval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One process that pushes metrics. Each of its collections is a scrape of its feed, as a page is of
 * an exporter's.
 *
 * <p>A refusal makes metrics unknown and starts their windows again. A doubt, which a later request
 * may settle, only makes them unknown. All are in doubt while the process may have ended, been
 * replaced or gained a twin. A metric that has lost a series is in doubt until that comes back, or
 * the next collection lacks it too and no part of that can still be on its way.
 */
final class Sender implements AutoCloseable {
  /** A collection is held for this long, in case another part of it follows. */
  private static final long QUIET_US = 500_000;

  /** An SDK gives an export this long, so any part of a collection comes within this of another. */
  static final long EXPORT_US = 10_000_000;

  /** If more collections than this come between two samples, the windows start again. */
  private static final int MAX_HELD = 16;

  private record Held(Scrape scrape, TimeInterval madeAt, long dueAtUs, Map<String, Long> shrunk) {}

  private record Doubted(Set<String> metrics) implements Predicate<String> {
    static @Nullable Doubted of(Set<String> names) {
      return names.isEmpty() ? null : new Doubted(metricsOf(names));
    }

    @Override
    public boolean test(String metric) {
      return metrics.contains(metric);
    }
  }

  private final OtlpConfig config;
  private final SeriesStore store;
  private final Labels origin;
  private final FeedConfig feedConfig;
  private final UnknownMetrics doubted;
  private final SenderConduct conduct;
  private final SenderClock clock = new SenderClock();
  private final SenderSeries series;
  private final Succession succession;
  private final List<Held> held = new ArrayList<>();
  private @Nullable Feed feed;

  /** The metrics that have lost a series, and until when each is in doubt for that. */
  private Map<String, Long> shrunk = Map.of();

  /** The processes of its job that have started since it was last heard. */
  private final Set<UUID> rivals = new HashSet<>();

  private Receipt lastReceipt = new Receipt();
  private long heardAtUs;
  private boolean wasLastAccepted;
  private long firstDoubtedUntilUs = Long.MIN_VALUE;
  private boolean mayBeReplaced;

  /** {@code maxAge} is the longest time between two calls of {@link #publish}. */
  Sender(
      MetricCollection first,
      OtlpConfig config,
      SeriesStore store,
      Duration maxAge,
      Map<UUID, Split> splitters) {
    this.config = config;
    this.store = store;
    this.origin = first.origin();
    this.feedConfig =
        FeedConfig.of(config.staleness().maxSilence().plus(maxAge))
            .withLabels(origin.from(config.labels()));
    this.doubted = new UnknownMetrics(store, feedConfig.labels());
    this.conduct = new SenderConduct(config, first.arrival(), splitters);
    this.series = new SenderSeries(config.staleness());
    this.heardAtUs = first.arrival().atUs();
    this.succession = new Succession(config.staleness().maxSilenceUs(), heardAtUs);
  }

  SenderSeries series() {
    return series;
  }

  String job() {
    return origin.get("job");
  }

  /** Returns what was refused of its latest collection. */
  Receipt lastReceipt() {
    return lastReceipt;
  }

  /** Takes a collection, and returns whether it may be the first of a process. */
  boolean take(MetricCollection collection, Scrape.Builder scrape, long maxBytes) {
    heardAtUs = collection.arrival().atUs();
    if (conduct.isRepeat(collection)) {
      return false;
    }
    boolean mayBeReturning = conduct.mayBeReturning(heardAtUs);
    Refusal refusal = conduct.judge(collection);
    lastReceipt = new Receipt();
    mayBeReplaced = false;
    rivals.clear();
    if (refusal != null) {
      lastReceipt.refuse(refusal, "the collection of " + origin, collection.pointCount());
      restartWindows(refusal.reason(), heardAtUs);
      wasLastAccepted = false;
      return false;
    }
    succession.onAccepted(heardAtUs);
    boolean isFirst = !wasLastAccepted;
    wasLastAccepted = true;
    boolean isInDoubt = isFirst && !config.wholeCollections();
    firstDoubtedUntilUs =
        isInDoubt ? heardAtUs + EXPORT_US : Math.min(firstDoubtedUntilUs, heardAtUs + QUIET_US);
    if (clock.adjustTo(collection) || held.size() >= MAX_HELD) {
      restartWindows(Unknown.WINDOW_FILLING, heardAtUs);
    }
    SenderSeries.Changes changes = series.take(collection, maxBytes, scrape, lastReceipt);
    Map<String, Long> awaited = config.wholeCollections() ? Map.of() : changes.shrunk();
    TimeInterval madeAt = clock.timeOf(collection);
    if (!config.wholeCollections() && !changes.regained().isEmpty()) {
      TimeInterval justBefore = new TimeInterval(madeAt.earliestUs() - 1, madeAt.earliestUs() - 1);
      held.add(new Held(emptying(changes.regained()), justBefore, heardAtUs + QUIET_US, awaited));
    }
    held.add(new Held(scrape.build(), madeAt, heardAtUs + QUIET_US, awaited));
    return isFirst || mayBeReturning || changes.hasRestarted();
  }

  /** Notes that another process of the job has started, perhaps in this one's place. */
  void onRivalStarted(UUID resource, Sender rival) {
    mayBeReplaced = true;
    rivals.add(resource);
    succession.onStarted(rival.succession);
  }

  /** Notes that a process for which this one may have stood in has been heard again. */
  void onRivalReturned(Sender rival) {
    mayBeReplaced = true;
    succession.onReturned(rival.succession);
  }

  void onOtherForgotten(Sender other) {
    succession.onForgotten(other.succession);
  }

  /**
   * Returns the processes that may have stood in for this one until a collection, where neither its
   * connection nor a start time would show that it was away.
   */
  Set<UUID> standInsBefore(MetricCollection collection) {
    return config.uniqueResources() && !collection.hasStarts() ? Set.copyOf(rivals) : Set.of();
  }

  /** Makes all its metrics unknown until its next collection, and empties their windows. */
  void restartWindows(Unknown reason, long nowUs) {
    Scrape.Builder scrape = new Scrape.Builder(metric -> true);
    series.names().forEach(name -> SenderSeries.markUnknown(name, reason, scrape));
    held.clear();
    held.add(new Held(scrape.build(), new TimeInterval(nowUs, nowUs), Long.MIN_VALUE, Map.of()));
  }

  /** Publishes the collections that are due, and which metrics are in doubt. */
  void publish(long nowUs) {
    List<Held> due = held.stream().takeWhile(it -> it.dueAtUs() <= nowUs).toList();
    held.subList(0, due.size()).clear();
    if (!due.isEmpty()) {
      shrunk = due.get(due.size() - 1).shrunk();
    }
    boolean isAllInDoubt =
        mayBeReplaced
            || nowUs < firstDoubtedUntilUs
            || conduct.mayHaveEnded(nowUs)
            || conduct.mayBeTwoProcesses()
            || conduct.hasNoOwnConnection();
    doubted.changeTo(
        Doubted.of(isAllInDoubt ? series.names() : shrunkAt(nowUs)),
        () -> due.forEach(this::publish));
  }

  boolean mayHaveEnded(long nowUs) {
    return conduct.mayHaveEnded(nowUs);
  }

  /** A process that has hung up and has been replaced, as in a deploy, is not waited for. */
  boolean isForgotten(long nowUs) {
    return nowUs - heardAtUs > config.staleness().forgetAfterUs()
        || (conduct.hasHungUp(nowUs) && succession.isRelieved());
  }

  /** Returns what an operator should be told. */
  List<String> problems(long nowUs) {
    if (lastReceipt.messages().isEmpty() && conduct.mayHaveEnded(nowUs)) {
      return List.of(
          origin
              + " has stopped, or has closed its connection: if it is alive, have it push more often than max_silence, and keep its connection unless unique_resources is set");
    }
    return lastReceipt.messages().isEmpty() && conduct.mayBeTwoProcesses()
        ? List.of(
            origin + " has changed its connection, and is unknown until the old one has ended")
        : lastReceipt.messages();
  }

  /** Closes a sender that has long been silent. Only a successor suggests that it was to end. */
  void forget(long nowUs) {
    if (feed != null) {
      feed.noteForgotten(
          metricsOf(series.names()),
          Math.min(nowUs - heardAtUs, config.staleness().forgetAfterUs()),
          succession.successorAtUs());
    }
    close();
  }

  @Override
  public void close() {
    if (feed != null) {
      feed.close();
    }
    doubted.close();
  }

  private static Set<String> metricsOf(Set<String> names) {
    return names.stream()
        .flatMap(name -> Histogram.metricsOf(name).stream())
        .collect(Collectors.toSet());
  }

  /** Makes a scrape that empties the windows of some metrics, and leaves those of the others. */
  private Scrape emptying(Set<String> names) {
    Scrape.Builder scrape = new Scrape.Builder(metric -> true);
    names.forEach(name -> SenderSeries.markUnknown(name, Unknown.WINDOW_FILLING, scrape));
    series.names().forEach(name -> Histogram.metricsOf(name).forEach(scrape::withhold));
    return scrape.build();
  }

  private Set<String> shrunkAt(long nowUs) {
    return shrunk.entrySet().stream()
        .filter(metric -> nowUs < metric.getValue())
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** The feed is added only now, since one that has not been read may have any metric. */
  private void publish(Held collection) {
    if (feed == null) {
      feed = store.addFeed(feedConfig);
      feed.profileAs(Labels.of("job", job()).from(config.labels()));
      feed.takeFromSenders(job());
      // Points are forgotten by when they arrived, and windows go by when they were made.
      feed.forgetCountersAfter(config.staleness().forgetAfterUs() - EXPORT_US);
    }
    feed.noteSent(metricsOf(series.names()));
    TimeInterval madeAt = collection.madeAt();
    feed.publish(collection.scrape(), madeAt.earliestUs(), madeAt.widthUs());
  }
}
