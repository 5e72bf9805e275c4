package io.leeway.daemon.otlp;

import io.leeway.agent.instrument.Histogram;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.FeedConfig.NewCounters;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.daemon.input.Staleness;
import io.leeway.protocol.expression.Unknown;
import io.opentelemetry.proto.metrics.v1.AggregationTemporality;
import io.opentelemetry.proto.metrics.v1.Metric;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * One metric from one sender. It has a feed of its own, which is published once for each of the
 * sender's collections, at the sender's own time. A rate is thus measured from one collection to
 * the next, however they are delayed.
 *
 * <p>A collection may come in several requests, and nothing marks its end. So it stays open, and
 * unpublished, until its requests have stopped and no series is awaited.
 *
 * <pre>
 * state   event                                   what follows
 * any     a later collection begins               the last one closes, and that one opens
 * open    its requests stop, and none is awaited  it closes, and is published at the next sample
 * open    it has been open too long               the metric is unknown until one closes whole
 * closed  more of it comes                        the windows start again
 * any     one of deltas seems to be missing       the windows start again
 * </pre>
 *
 * <p>A series that a collection leaves out is awaited until the sender has gone on without it for
 * {@code max_silence}. That holds for deltas too, since one that is left out may be zero or late,
 * unless the operator has promised whole collections. For a while after one has come late, every
 * delta that is left out is awaited, however long it has been idle. Nothing says which series to
 * await in the first collection, so that one is never taken to be whole. Any counter may have been
 * left out of it, so none is surely new until the sender has gone on for {@code max_silence}, and
 * then only a histogram whose start time says so.
 */
final class MetricStream {
  enum Kind {
    /** Each collection has all the series that there are. */
    GAUGE,
    /** Totals. Each collection has all the series that there are. */
    CUMULATIVE,
    /** What was added since the last collection. The sender leaves out what has not risen. */
    DELTA,
    /** Changes to a level, which cannot be known without all those since the sender started. */
    DELTA_OF_A_LEVEL,
    /** The sender does not say whether they are totals or deltas. */
    UNSPECIFIED;

    static Kind of(Metric metric) {
      return switch (metric.getDataCase()) {
        case SUM -> ofSum(metric);
        case HISTOGRAM -> of(metric.getHistogram().getAggregationTemporality());
        case EXPONENTIAL_HISTOGRAM ->
            of(metric.getExponentialHistogram().getAggregationTemporality());
        case SUMMARY -> CUMULATIVE;
        case GAUGE, DATA_NOT_SET -> GAUGE;
      };
    }

    private static Kind ofSum(Metric metric) {
      Kind kind = of(metric.getSum().getAggregationTemporality());
      if (metric.getSum().getIsMonotonic() || kind == UNSPECIFIED) {
        return kind;
      }
      return kind == DELTA ? DELTA_OF_A_LEVEL : GAUGE;
    }

    private static Kind of(AggregationTemporality temporality) {
      return switch (temporality) {
        case AGGREGATION_TEMPORALITY_DELTA -> DELTA;
        case AGGREGATION_TEMPORALITY_CUMULATIVE -> CUMULATIVE;
        default -> UNSPECIFIED;
      };
    }
  }

  /**
   * What tells streams apart.
   *
   * @param sender a digest of all the attributes of its resource
   * @param spelling a digest of its scope, name, unit and type as they were sent, which {@code
   *     name} may lose
   */
  record Id(UUID sender, UUID spelling, String name, Kind kind) {}

  /** A collection that has closed, and is yet to be published. */
  private record Closed(Scrape scrape, boolean isWhole, long timeNs) {}

  /** Requests whose times differ by no more than this are of one collection. */
  static final long SKEW_NS = 10_000_000;

  /** A collection's requests have stopped when none has come for this long. */
  private static final long QUIET_US = 500_000;

  /** The collection before stands while one has been open for no longer than this. */
  private static final long PATIENCE_US = 2 * QUIET_US;

  /** If more collections than this close between two samples, the windows start again. */
  private static final int MAX_CLOSED = 16;

  private final Id id;
  private final String job;
  private final Cadence cadence = new Cadence();
  private final Feed feed;
  private final Supplier<List<Point>> points;
  private final Staleness staleness;
  private final Senders senders;
  private final List<Closed> closed = new ArrayList<>();

  /** The sender's time of its latest collection. */
  private long timeNs = -SKEW_NS;

  /** The sender's time of the latest collection that has closed. */
  private long closedTimeNs = -SKEW_NS;

  /** When the latest collection's first request came, and when its last did. */
  private long beganAtUs;

  private long lastRequestAtUs;

  /** When a collection last began after a silence, in which the sender did not go on at all. */
  private long resumedAtUs = Long.MIN_VALUE;

  /** When any request last had the metric, even with nothing new. */
  private long heardAtUs;

  /** Since when some collection has been open, if one is. */
  private long openedAtUs;

  private boolean isOpen;
  private boolean isOverdue;

  /** Whether the request that is being taken began its collection. */
  private boolean isInFirstRequest;

  /** Whether nothing has ever suggested that one of the sender's requests lacks a counter. */
  private boolean showsEveryCounter = true;

  private long firstHeardAtUs = Long.MAX_VALUE;

  /** Whether a whole collection began more than {@code max_silence} after the first. */
  private boolean isEstablished;

  private long awaitsDeltasUntilUs = Long.MIN_VALUE;

  /** Until when the totals may lack a delta that an earlier collection left out. */
  private long mayLackDeltasUntilUs = Long.MIN_VALUE;

  private boolean mustRestartWindows;

  /** Since when the sender has seemed to have news that no collection has brought, if it has. */
  private long outdatedSinceUs = Long.MAX_VALUE;

  /** Whether another process of the same job has appeared since the latest collection began. */
  private boolean mayBeReplaced;

  MetricStream(
      Id id,
      String job,
      Feed feed,
      Supplier<List<Point>> points,
      Staleness staleness,
      Senders senders) {
    this.senders = senders;
    this.id = id;
    this.job = job;
    this.feed = feed;
    this.points = points;
    this.staleness = staleness;
  }

  /** Describes a stream's feed. The origin is the labels that its resource gives every series. */
  static FeedConfig feedConfig(Id id, Labels origin, Duration maxAge) {
    NewCounters newCounters =
        id.kind() == Kind.GAUGE ? NewCounters.START_AT_FIRST_VALUE : NewCounters.START_AT_ZERO;
    return FeedConfig.of(maxAge)
        .withOnly(Histogram.metricsOf(id.name())::contains)
        .withLabels(origin)
        .withNewCounters(newCounters);
  }

  /** Notes a request that has this metric, before its data points are taken. */
  void onRequest(List<DataPoint> data, long requestTimeNs, long latestInRequestNs, long nowUs) {
    isInFirstRequest = beginsACollection(requestTimeNs);
    heardAtUs = nowUs;
    firstHeardAtUs = Math.min(firstHeardAtUs, nowUs);
    if (!isInFirstRequest && !cadence.hasCollectedAt(requestTimeNs) && kind() != Kind.DELTA) {
      // The sender's clock may have gone back, which makes this its newest value.
      outdatedSinceUs = Math.min(outdatedSinceUs, nowUs);
    }
    advanceTo(data, requestTimeNs, latestInRequestNs, nowUs);
  }

  /** Notes a request of the same sender that has only other metrics, before those take it. */
  void onOtherRequest(long requestTimeNs, List<MetricStream> present, long nowUs) {
    if (!beginsACollection(requestTimeNs)) {
      advanceTo(List.of(), requestTimeNs, requestTimeNs, nowUs);
    } else if (cadence.isDueIn(
        requestTimeNs, present.stream().map(other -> other.cadence).toList())) {
      if (kind() == Kind.DELTA) {
        advanceTo(List.of(), requestTimeNs, requestTimeNs, nowUs);
      } else {
        outdatedSinceUs = Math.min(outdatedSinceUs, nowUs);
      }
    }
  }

  /** Whether a request that is yet to be taken may be from a process that had been stopped. */
  boolean mayBeReturning(List<DataPoint> data, long requestTimeNs, long nowUs) {
    boolean wasSilent = silenceUs(nowUs) > staleness.maxSilenceUs();
    return cadence.showsAbsence(requestTimeNs, data, wasSilent, mayBeReplaced);
  }

  /** Notes that another process of the job has begun to send the metric, perhaps in its place. */
  void onRivalHeard() {
    mayBeReplaced = true;
  }

  /** Notes a data point that was not a repeat. */
  void onNewData(DataPoint data, long requestTimeNs, long nowUs) {
    // OTLP gives a total whose start is unknown a start that is equal to its time.
    boolean mayHaveBeenHidden = !data.hasValue() || data.startNs() == data.timeNs();
    showsEveryCounter &= isInFirstRequest && !mayHaveBeenHidden;
    boolean isLate = requestTimeNs - closedTimeNs <= SKEW_NS;
    if (isLate || nowUs - beganAtUs > QUIET_US) {
      awaitsDeltasUntilUs = nowUs + staleness.forgetAfterUs();
    }
    if (isLate && kind() != Kind.CUMULATIVE) {
      restartWindows();
    }
    if (kind() == Kind.DELTA) {
      cadence.onDelta(data);
    }
    open(nowUs);
  }

  /** Notes that the rest of a collection may have been waiting for the agent until now. */
  void onPauseEnded(long nowUs) {
    lastRequestAtUs = nowUs;
  }

  /** Notes that a request may have been lost, with counters that have never been seen. */
  void onRequestLost() {
    showsEveryCounter = false;
    restartWindows();
  }

  /** Says that the windows lack something which the sender has sent, so that they must refill. */
  void restartWindows() {
    mustRestartWindows = true;
    closed.clear();
  }

  /** Publishes the collections that have closed, or that the metric is unknown. */
  void publish(long nowUs) {
    if (nowUs - lastRequestAtUs >= QUIET_US) {
      closeIfWhole(nowUs);
    }
    if (mustRestartWindows) {
      mustRestartWindows = false;
      feed.forgetHistory();
    }
    for (Closed collection : closed) {
      if (collection.isWhole()) {
        feed.publish(collection.scrape(), collection.timeNs() / 1_000);
      } else {
        feed.publishIncomplete(collection.scrape(), collection.timeNs() / 1_000);
      }
    }
    closed.clear();
    long waitingSinceUs = isOpen ? Math.min(openedAtUs, outdatedSinceUs) : outdatedSinceUs;
    isOverdue =
        (waitingSinceUs < nowUs - PATIENCE_US && !isInFirstCollection())
            || nowUs <= mayLackDeltasUntilUs;
    if (isOverdue || mayBeReplaced || silenceUs(nowUs) > staleness.maxSilenceUs()) {
      feed.fail();
    }
  }

  /** Whether a collection had been open for too long when the stream was last published. */
  boolean isOverdue() {
    return isOverdue;
  }

  /** Whether the sender is alive, but has sent no later time for as long as it takes to forget. */
  boolean hasStoppedClock(long nowUs) {
    return silenceUs(nowUs) > staleness.forgetAfterUs()
        && nowUs - heardAtUs <= staleness.maxSilenceUs();
  }

  void close() {
    feed.close();
  }

  Id id() {
    return id;
  }

  String name() {
    return id.name();
  }

  String job() {
    return job;
  }

  Kind kind() {
    return id.kind();
  }

  long heardAtUs() {
    return heardAtUs;
  }

  long silenceUs(long nowUs) {
    return nowUs - beganAtUs;
  }

  /** Returns for how long the sender has gone on without a series. */
  long leftOutForUs(Point point) {
    return isInLatestCollection(point)
        ? 0
        : beganAtUs - Math.max(point.arrivals.heardAtUs(), resumedAtUs);
  }

  /**
   * Whether some time may have passed between a series' last delta and one that is yet to be taken.
   * Without a start time, only a new connection shows that the sender may have restarted.
   */
  boolean followsGap(Point point, DataPoint delta, Arrival arrival) {
    long sinceNs = Math.max(closedTimeNs, delta.hasStart() ? delta.startNs() : 0);
    boolean mayHaveRestarted = !delta.hasStart() && point.arrivals.changesConnection(arrival);
    return !point.isNew()
        && (mayHaveRestarted || sinceNs - point.arrivals.requestTimeNs() > SKEW_NS);
  }

  /** Whether it is a series of deltas that the last collection to close had, and no later one. */
  boolean hadDeltaInLastCollection(Point point) {
    return kind() == Kind.DELTA
        && Math.abs(point.arrivals.requestTimeNs() - closedTimeNs) <= SKEW_NS;
  }

  /** Notes that start times show a collection of deltas to be missing, which may yet come. */
  void onCollectionMissing(long nowUs) {
    restartWindows();
    mayLackDeltasUntilUs = nowUs + staleness.maxSilenceUs();
  }

  private void advanceTo(
      List<DataPoint> data, long requestTimeNs, long latestInRequestNs, long nowUs) {
    if (beginsACollection(requestTimeNs)) {
      closeOnBeingReplaced(nowUs);
      if (kind() == Kind.DELTA && cadence.mayFollowAMissingOne(requestTimeNs, data)) {
        restartWindows();
        if (data.stream().anyMatch(DataPoint::hasStart)) {
          mayLackDeltasUntilUs = nowUs + staleness.maxSilenceUs();
        }
      }
      open(nowUs);
      if (silenceUs(nowUs) > staleness.maxSilenceUs()) {
        resumedAtUs = nowUs;
      }
      timeNs = requestTimeNs;
      beganAtUs = nowUs;
      outdatedSinceUs = Long.MAX_VALUE;
      mayBeReplaced = false;
      // Some senders date a delta from its first event, so a gap before one shows no restart.
      cadence.onCollection(
          requestTimeNs, latestInRequestNs, kind() == Kind.DELTA ? List.of() : data);
    }
    if (isOfLatestCollection(requestTimeNs)) {
      lastRequestAtUs = nowUs;
    }
  }

  private void open(long nowUs) {
    if (!isOpen) {
      isOpen = true;
      openedAtUs = nowUs;
    }
  }

  private void closeIfWhole(long nowUs) {
    if (!isOpen || isInFirstCollection()) {
      return;
    }
    List<Point> own = ownPoints();
    showsEveryCounter &= own.stream().allMatch(this::isInLatestCollection);
    if (own.stream().noneMatch(this::isAwaited) && silenceUs(nowUs) <= staleness.maxSilenceUs()) {
      boolean isWhole =
          nowUs > mayLackDeltasUntilUs && own.stream().noneMatch(this::mayBeOfAnotherSender);
      addClosed(new Closed(scrapeOf(own), isWhole, timeNs));
      isOpen = false;
      isEstablished = beganAtUs - firstHeardAtUs > staleness.maxSilenceUs();
    }
  }

  /**
   * Closes a collection because the next has begun. If it is not whole, only the windows get its
   * samples. The deltas that it lacks may still come, and are a part of every later total.
   */
  private void closeOnBeingReplaced(long nowUs) {
    closeIfWhole(nowUs);
    if (isOpen) {
      if (kind() == Kind.DELTA && !isInFirstCollection()) {
        mayLackDeltasUntilUs = beganAtUs + staleness.maxSilenceUs();
      }
      isOpen = !isInFirstCollection();
      addClosed(new Closed(scrapeOf(ownPoints()), false, timeNs));
    }
  }

  private void addClosed(Closed collection) {
    if (closed.size() == MAX_CLOSED) {
      restartWindows();
    }
    closed.add(collection);
    closedTimeNs = timeNs;
  }

  private List<Point> ownPoints() {
    return points.get().stream().filter(point -> point.stream == this).toList();
  }

  private Scrape scrapeOf(List<Point> own) {
    Scrape.Builder scrape = new Scrape.Builder(feed::wants);
    if (kind() == Kind.DELTA_OF_A_LEVEL) {
      scrape.unknown(name(), Unknown.INPUT_FAILED);
    } else if (mayRevealOldCounters(own)) {
      Histogram.metricsOf(name()).forEach(scrape::mayRevealOldCounters);
    }
    for (Point point : own) {
      if (kind() == Kind.DELTA || (isInLatestCollection(point) && !point.arrivals.hasEnded())) {
        point.collect(scrape);
      }
    }
    return scrape.build();
  }

  /** A data point comes whole, so a new bucket of a known histogram needs no waiting. */
  private boolean mayRevealOldCounters(List<Point> own) {
    return switch (kind()) {
      case CUMULATIVE ->
          !showsEveryCounter
              || own.stream().anyMatch(point -> point.isNew() && !hasJustStarted(point));
      case DELTA -> own.stream().anyMatch(point -> point.isNew() && point.isSum());
      case GAUGE, DELTA_OF_A_LEVEL, UNSPECIFIED -> false;
    };
  }

  /**
   * No start time shows that a sum is new: SDKs date a callback's total from when they first saw
   * it.
   */
  private boolean hasJustStarted(Point point) {
    return isEstablished && !point.isSum() && point.arrivals.startNs() - closedTimeNs > SKEW_NS;
  }

  private boolean isAwaited(Point point) {
    if (isInLatestCollection(point) || point.arrivals.hasEnded()) {
      return false;
    }
    boolean wasSentLately = leftOutForUs(point) <= staleness.maxSilenceUs();
    return kind() == Kind.DELTA
        ? beganAtUs < awaitsDeltasUntilUs || (wasSentLately && !senders.sendWholeCollections())
        : wasSentLately;
  }

  private boolean mayBeOfAnotherSender(Point point) {
    return isInLatestCollection(point) && point.arrivals.mayBeOfAnotherSender();
  }

  private boolean isInLatestCollection(Point point) {
    return isOfLatestCollection(point.arrivals.requestTimeNs());
  }

  private boolean isInFirstCollection() {
    return closedTimeNs < 0;
  }

  private boolean beginsACollection(long requestTimeNs) {
    return requestTimeNs - timeNs > SKEW_NS;
  }

  private boolean isOfLatestCollection(long requestTimeNs) {
    return timeNs - requestTimeNs <= SKEW_NS;
  }
}
