package io.leeway.daemon.otlp;

import static java.util.Objects.requireNonNull;

import io.leeway.agent.instrument.SeriesTable;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesLimits;
import io.leeway.agent.series.SeriesStore;
import io.leeway.daemon.input.AwaitedSenders;
import io.leeway.daemon.input.PushRounds;
import io.leeway.daemon.input.Staleness;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.time.TimeInterval;
import io.opentelemetry.proto.metrics.v1.Metric;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import io.opentelemetry.proto.metrics.v1.ResourceMetrics;
import io.opentelemetry.proto.metrics.v1.ScopeMetrics;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that senders have pushed, as {@link MetricStream}s. One more feed speaks for what no stream
 * can: the senders that may not have been heard yet, and the metrics that were refused. Any thread
 * may call.
 */
final class OtlpStreams {
  /** Each has a feed, and every expression over its metric has to follow that. */
  private static final int MAX_STREAMS = 2_000;

  private record PointId(MetricStream stream, Labels labels) {}

  private record Feeds(SeriesStore store, Feed rest) {}

  private final Staleness staleness;
  private final Duration maxAge;
  private final Senders senders;
  private final PushRounds rounds;
  private final SeriesTable<PointId, Point> points =
      new SeriesTable<>(Point::bytes, point -> onDropped(point.stream));
  private final AwaitedSenders awaited;
  private final Map<MetricStream.Id, MetricStream> streams = new HashMap<>();
  private @Nullable Feeds feeds;
  private List<String> refusals = List.of();

  /** When a request last could not be read, so that any metric may have been in it, and why. */
  private long unreadAtUs = Long.MIN_VALUE;

  private Unknown whyUnread = Unknown.MALFORMED;

  private long longPauseEndedAtUs = Long.MIN_VALUE;
  private long clockSteppedAtUs = Long.MIN_VALUE;

  /** {@code maxAge} is the longest time between two calls of {@link #publish}. */
  OtlpStreams(Staleness staleness, Duration maxAge, Senders senders) {
    this.senders = senders;
    this.staleness = staleness;
    this.maxAge = maxAge;
    this.awaited = new AwaitedSenders(staleness);
    this.rounds = new PushRounds(staleness);
  }

  synchronized void addFeeds(SeriesStore store) {
    FeedConfig rest = PushRounds.feedConfig(maxAge);
    feeds = new Feeds(store, store.addFeed(rest));
  }

  void limitBytes(long most) {
    points.limitBytes(most);
  }

  synchronized void removeFeeds() {
    streams.values().forEach(MetricStream::close);
    requireNonNull(feeds).rest().close();
  }

  /** Takes a request. Connections are numbered from 1, in the order in which they were opened. */
  synchronized void take(MetricsData data, long connection, long nowUs) {
    data.getResourceMetricsList().forEach(resource -> take(resource, connection, nowUs));
  }

  synchronized void onRequestTooLarge(long nowUs) {
    onRequestUnread(Unknown.TOO_MANY_SERIES, nowUs);
  }

  synchronized void onRequestUnread(Unknown reason, long nowUs) {
    unreadAtUs = nowUs;
    whyUnread = reason;
    streams.values().forEach(MetricStream::onRequestLost);
  }

  /**
   * Notes that the agent was not listening, so that what it did not hear may yet have been sent.
   * After a long pause senders may have given up on their requests, and must all be heard again.
   */
  synchronized void onPause(TimeInterval pause) {
    streams.values().forEach(stream -> stream.onPauseEnded(pause.latestUs()));
    if (pause.widthUs() > staleness.maxSilenceUs()) {
      longPauseEndedAtUs = pause.latestUs();
      rounds.restart();
    }
  }

  /** Notes a step of the host's wall clock, which senders there may have measured time by. */
  synchronized void onClockStepped(long nowUs) {
    clockSteppedAtUs = nowUs;
  }

  /** Publishes in an order that never shows a part of a metric as the whole. */
  synchronized void publish(long nowUs) {
    if (rounds.advanceTo(nowUs)) {
      points.readmit();
    }
    if (longPauseEndedAtUs >= nowUs - staleness.maxSilenceUs()) {
      // The requests that waited may be followed by a gap, so no window may start with them.
      streams.values().forEach(MetricStream::onRequestLost);
    }
    if (hasClockSteppedLately(nowUs)) {
      // A collection that was dated before the step may still be on its way.
      streams.values().forEach(MetricStream::restartWindows);
    }
    streams.values().stream()
        .filter(stream -> stream.hasStoppedClock(nowUs))
        .forEach(stream -> points.refuse(stream.name(), Unknown.MALFORMED));
    points.removeIf(point -> isGone(point, nowUs));
    Set<MetricStream> live =
        points.entries().stream().map(point -> point.stream).collect(Collectors.toSet());
    streams.values().stream().filter(live::contains).forEach(stream -> stream.publish(nowUs));
    publishRest(nowUs);
    streams.values().stream().filter(stream -> !live.contains(stream)).forEach(MetricStream::close);
    streams.values().retainAll(live);
  }

  /** What an operator should be told. */
  synchronized List<String> problems(long nowUs) {
    List<String> problems = new ArrayList<>(refusals);
    if (refusals.stream().anyMatch(refusal -> refusal.endsWith(Unknown.AMBIGUOUS.explanation()))) {
      problems.add(
          "senders may share a resource: give each process its own service.instance.id, and set unique_resources unless each keeps one connection");
    }
    if (refusals.stream()
        .anyMatch(refusal -> refusal.endsWith(Unknown.INPUT_FAILED.explanation()))) {
      problems.add("data points are dated over five minutes from now: check their sender's clock");
    }
    if (hasClockSteppedLately(nowUs)) {
      problems.add("the host's clock was stepped, so windows start again: have it slewed instead");
    }
    if (lacksARequest(nowUs)) {
      problems.add(
          whyUnread == Unknown.TOO_MANY_SERIES
              ? "a request was too large: have its sender make smaller batches"
              : "a request could not be read: send protobuf or JSON, plain or gzipped");
    }
    firstName(stream -> stream.silenceUs(nowUs) > staleness.maxSilenceUs())
        .map(name -> name + " has not come lately: push it more often than max_silence")
        .ifPresent(problems::add);
    firstName(stream -> stream.isOverdue() && stream.kind() == MetricStream.Kind.DELTA)
        .map(
            name ->
                name
                    + " lacks deltas that may be late: send it as cumulative, or see whole_collections")
        .ifPresent(problems::add);
    firstName(stream -> stream.isOverdue() && stream.kind() != MetricStream.Kind.DELTA)
        .map(name -> name + " lacks series that it had, which are awaited for max_silence")
        .ifPresent(problems::add);
    return problems;
  }

  private Optional<String> firstName(Predicate<MetricStream> chosen) {
    return streams.values().stream().filter(chosen).map(MetricStream::name).min(String::compareTo);
  }

  private void take(ResourceMetrics resource, long connection, long nowUs) {
    Labels attributes = OtlpNames.of(resource.getResource().getAttributesList());
    UUID sender =
        digestOf(
            attributes.toMap().entrySet().stream()
                .flatMap(it -> Stream.of(it.getKey(), it.getValue())));
    Labels origin = OtlpNames.of(resource.getResource());
    Map<MetricStream.Id, List<DataPoint>> data = new LinkedHashMap<>();
    for (ScopeMetrics scope : resource.getScopeMetricsList()) {
      UUID ofScope = UUID.nameUUIDFromBytes(scope.getScope().toByteArray());
      for (Metric metric : scope.getMetricsList()) {
        MetricStream.Id id = idOf(sender, ofScope, metric);
        DataPoint.allOf(metric)
            .forEach(one -> data.computeIfAbsent(id, first -> new ArrayList<>()).add(one));
      }
    }
    long latestNs = latestTimeNs(data.values().stream().flatMap(List::stream).toList());
    Arrival arrival = new Arrival(nowUs, connection, OtlpNames.namesItsProcess(attributes));
    List<MetricStream> present =
        data.keySet().stream().map(streams::get).filter(Objects::nonNull).toList();
    for (MetricStream stream : streams.values()) {
      if (stream.id().sender().equals(sender) && !data.containsKey(stream.id())) {
        stream.onOtherRequest(latestNs, present, nowUs);
      }
    }
    data.forEach((id, ofStream) -> take(id, origin, ofStream, latestNs, arrival));
  }

  private static MetricStream.Id idOf(UUID sender, UUID scope, Metric metric) {
    UUID spelling =
        digestOf(
            Stream.of(
                scope.toString(), metric.getName(), metric.getUnit(), metric.getDataCase().name()));
    return new MetricStream.Id(
        sender, spelling, OtlpNames.of(metric), MetricStream.Kind.of(metric));
  }

  /** Streams are known by digests, because a resource or a scope may be as large as a request. */
  private static UUID digestOf(Stream<String> texts) {
    return UUID.nameUUIDFromBytes(
        texts
            .map(text -> text.length() + ":" + text)
            .collect(Collectors.joining())
            .getBytes(StandardCharsets.UTF_8));
  }

  private static long latestTimeNs(List<DataPoint> data) {
    return data.stream().mapToLong(DataPoint::timeNs).max().orElse(0);
  }

  private void take(
      MetricStream.Id id, Labels origin, List<DataPoint> data, long latestNs, Arrival arrival) {
    if (origin.areTooLong()
        || SeriesLimits.isBeyondQueries(id.name())
        || (streams.size() >= MAX_STREAMS && !streams.containsKey(id))) {
      points.refuse(id.name(), Unknown.TOO_MANY_SERIES);
      awaited.onDropped(id.name(), id, arrival.atUs());
      return;
    }
    MetricStream stream = streams.computeIfAbsent(id, first -> newStream(id, origin));
    long requestTimeNs = latestTimeNs(data);
    if (stream.mayBeReturning(data, requestTimeNs, arrival.atUs())) {
      warnRivals(id, stream.job());
    }
    stream.onRequest(data, requestTimeNs, latestNs, arrival.atUs());
    for (DataPoint one : data) {
      Unknown problem = take(stream, one, requestTimeNs, arrival);
      if (problem != null) {
        points.refuse(id.name(), problem);
        onDropped(stream);
      }
    }
  }

  private void onDropped(MetricStream stream) {
    awaited.onDropped(stream.name(), stream.id(), stream.heardAtUs());
  }

  private MetricStream newStream(MetricStream.Id id, Labels origin) {
    String job = origin.get("job");
    warnRivals(id, job);
    FeedConfig config = MetricStream.feedConfig(id, origin, staleness.maxSilence().plus(maxAge));
    Feed feed = requireNonNull(feeds).store().addFeed(config);
    return new MetricStream(id, job, feed, () -> points.entriesOf(id.name()), staleness, senders);
  }

  private void warnRivals(MetricStream.Id id, String job) {
    streams.values().stream()
        .filter(other -> other.name().equals(id.name()) && other.job().equals(job))
        .filter(other -> !other.id().equals(id))
        .forEach(MetricStream::onRivalHeard);
  }

  private Point newPoint(MetricStream stream, Labels labels) {
    boolean mayBeShared = !senders.haveUniqueResources();
    return new Point(
        stream, labels, new Arrivals(stream.kind(), staleness.maxSilenceUs(), mayBeShared));
  }

  /** Takes one data point. Returns why its metric must be given up, or null if it need not be. */
  private @Nullable Unknown take(
      MetricStream stream, DataPoint data, long requestTimeNs, Arrival arrival) {
    Labels labels = OtlpNames.of(data.attributes());
    if (labels.areTooLong()) {
      return Unknown.TOO_MANY_SERIES;
    } else if (data.timeNs() <= 0 || stream.kind() == MetricStream.Kind.UNSPECIFIED) {
      return Unknown.MALFORMED;
    } else if (!senders.isCurrent().test(data.timeNs())) {
      return Unknown.INPUT_FAILED;
    }
    PointId id = new PointId(stream, labels);
    Point point = points.find(stream.name(), id, data.weight(), () -> newPoint(stream, labels));
    if (point == null) {
      onDropped(stream);
      return null;
    }
    awaited.onKept(stream.name(), stream.id());
    boolean isSecondInRequest = point.arrivals.requestTimeNs() == requestTimeNs;
    boolean followsRestart = point.arrivals.showsRestart(data);
    boolean followsNoRestart = point.arrivals.showsNoRestart(data);
    boolean followsGap = stream.followsGap(point, data, arrival);
    boolean followsLoss =
        stream.hadDeltaInLastCollection(point) && point.arrivals.onNextDelta(data);
    Arrivals.Outcome outcome = point.arrivals.take(data, requestTimeNs, arrival);
    if (outcome == Arrivals.Outcome.OLD) {
      return null;
    }
    stream.onNewData(data, requestTimeNs, arrival.atUs());
    boolean isTaken = outcome == Arrivals.Outcome.NEW && data.hasValue();
    if (isTaken) {
      point.take(data, followsGap);
      points.reweigh(stream.name(), id);
    }
    if (followsLoss && !point.hasDoubtfulRise()) {
      stream.onCollectionMissing(arrival.atUs());
    }
    boolean hidesReset = followsRestart && point.seemsToGoOn();
    boolean losesSample = isSecondInRequest && stream.kind() == MetricStream.Kind.GAUGE;
    if (hidesReset || losesSample || (isTaken && point.hasMovedCounts())) {
      stream.restartWindows();
    }
    boolean isOfTwoTotals = followsNoRestart && point.hasFallen();
    return outcome == Arrivals.Outcome.CONFLICT || isOfTwoTotals
        ? Unknown.AMBIGUOUS
        : point.problem();
  }

  /** A total that is left out is kept for longer than a gauge, in case it comes back. */
  private boolean isGone(Point point, long nowUs) {
    MetricStream stream = point.stream;
    long leftOutUs = stream.leftOutForUs(point);
    return stream.silenceUs(nowUs) > staleness.forgetAfterUs()
        || switch (stream.kind()) {
          case GAUGE -> point.arrivals.hasEnded() || leftOutUs > staleness.maxSilenceUs();
          case CUMULATIVE, DELTA_OF_A_LEVEL, UNSPECIFIED -> leftOutUs > staleness.forgetAfterUs();
          case DELTA -> false;
        };
  }

  private void publishRest(long nowUs) {
    Scrape.Builder scrape = new Scrape.Builder(metric -> false);
    refusals = points.reportRefused(scrape);
    awaited.report(scrape, nowUs);
    if (lacksARequest(nowUs)) {
      scrape.othersUnknown(whyUnread);
    } else if (rounds.isFirst()) {
      scrape.othersUnknown(Unknown.NOT_EVALUATED);
    }
    requireNonNull(feeds).rest().publish(scrape.build(), nowUs);
  }

  private boolean hasClockSteppedLately(long nowUs) {
    return clockSteppedAtUs >= nowUs - staleness.maxSilenceUs();
  }

  private boolean lacksARequest(long nowUs) {
    return unreadAtUs >= nowUs - staleness.maxSilenceUs();
  }
}
