package io.leeway.daemon.otlp;

import static java.util.Objects.requireNonNull;

import io.leeway.agent.instrument.SeriesTable;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesStore;
import io.leeway.daemon.input.PushRounds;
import io.leeway.daemon.input.Staleness;
import io.leeway.protocol.expression.Unknown;
import io.opentelemetry.proto.metrics.v1.Metric;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import io.opentelemetry.proto.metrics.v1.ResourceMetrics;
import io.opentelemetry.proto.metrics.v1.ScopeMetrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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
  private final PushRounds rounds;
  private final SeriesTable<PointId, Point> points = new SeriesTable<>();
  private final Map<MetricStream.Id, MetricStream> streams = new HashMap<>();
  private @Nullable Feeds feeds;
  private Set<String> refused = Set.of();

  /** When a request was last too large to read, and so to know which metrics were in it. */
  private long tooLargeAtUs = Long.MIN_VALUE;

  /** {@code maxAge} is the longest time between two calls of {@link #publish}. */
  OtlpStreams(Staleness staleness, Duration maxAge) {
    this.staleness = staleness;
    this.maxAge = maxAge;
    this.rounds = new PushRounds(staleness);
  }

  synchronized void addFeeds(SeriesStore store) {
    FeedConfig rest = PushRounds.feedConfig(maxAge);
    feeds = new Feeds(store, store.addFeed(rest));
  }

  synchronized void take(MetricsData data, long nowUs) {
    for (ResourceMetrics resource : data.getResourceMetricsList()) {
      Labels sender = OtlpNames.of(resource.getResource().getAttributesList());
      Labels origin = OtlpNames.of(resource.getResource());
      long latestNs = 0;
      for (ScopeMetrics scope : resource.getScopeMetricsList()) {
        for (Metric metric : scope.getMetricsList()) {
          String name = OtlpNames.of(metric);
          MetricStream.Id id =
              new MetricStream.Id(
                  sender, scope.getScope().getName(), name, MetricStream.Kind.of(metric));
          latestNs = Math.max(latestNs, take(id, origin, DataPoint.allOf(metric), nowUs));
        }
      }
      advanceIdleDeltas(sender, latestNs, nowUs);
    }
  }

  synchronized void onRequestTooLarge(long nowUs) {
    tooLargeAtUs = nowUs;
  }

  /** Publishes in an order that never shows a part of a metric as the whole. */
  synchronized void publish(long nowUs) {
    if (rounds.advanceTo(nowUs)) {
      points.readmit();
    }
    points.removeIf(point -> isGone(point, nowUs));
    Map<MetricStream, List<Point>> live =
        points.entries().stream().collect(Collectors.groupingBy(point -> point.stream));
    for (MetricStream stream : streams.values()) {
      List<Point> own = live.getOrDefault(stream, List.of());
      if (!own.isEmpty()) {
        stream.publish(own, requireNonNull(feeds).store(), staleness.maxSilence().plus(maxAge));
      }
    }
    publishRest(nowUs);
    streams.values().stream()
        .filter(stream -> !live.containsKey(stream))
        .forEach(MetricStream::close);
    streams.values().retainAll(live.keySet());
  }

  /** What an operator should be told. */
  synchronized List<String> problems(long nowUs) {
    List<String> problems = new ArrayList<>();
    if (wasTooLarge(nowUs)) {
      problems.add("a request was over 2 MiB: have its sender make smaller batches");
    }
    if (!refused.isEmpty()) {
      problems.add("there are too many series of " + refused);
    }
    streams.values().stream()
        .filter(stream -> stream.silenceUs(nowUs) > staleness.maxSilenceUs())
        .map(MetricStream::name)
        .min(String::compareTo)
        .ifPresent(
            name ->
                problems.add(name + " has not come lately: push it more often than max_silence"));
    return problems;
  }

  /** Returns the time of the push. */
  private long take(MetricStream.Id id, Labels origin, List<DataPoint> data, long nowUs) {
    if (data.isEmpty()) {
      return 0;
    }
    if (streams.size() >= MAX_STREAMS && !streams.containsKey(id)) {
      points.refuse(id.name());
      return 0;
    }
    MetricStream stream = streams.computeIfAbsent(id, first -> new MetricStream(id, origin));
    long timeNs = data.stream().mapToLong(DataPoint::timeNs).max().orElseThrow();
    if (stream.onPush(timeNs, nowUs)) {
      data.stream().filter(DataPoint::hasValue).forEach(one -> take(stream, one));
    }
    return timeNs;
  }

  /** A data point that is no newer than the last is a retry, and a delta must not count twice. */
  private void take(MetricStream stream, DataPoint data) {
    Labels labels = OtlpNames.of(data.attributes());
    if (labels.areTooLong()) {
      points.refuse(stream.name());
    }
    PointId id = new PointId(stream, labels);
    Point point = points.find(stream.name(), id, data.weight(), () -> new Point(stream, labels));
    if (point != null) {
      point.push = stream.push();
      if (data.timeNs() > point.timeNs) {
        point.timeNs = data.timeNs();
        data.update().accept(point);
      }
    }
  }

  /** A sender that is alive, and leaves a delta out, says that it was zero. */
  private void advanceIdleDeltas(Labels sender, long timeNs, long nowUs) {
    for (MetricStream stream : streams.values()) {
      if (stream.kind() == MetricStream.Kind.DELTA && stream.id().sender().equals(sender)) {
        stream.onPush(timeNs, nowUs);
      }
    }
  }

  private boolean isGone(Point point, long nowUs) {
    MetricStream stream = point.stream;
    return stream.silenceUs(nowUs) > staleness.forgetAfterUs()
        || (stream.kind() == MetricStream.Kind.GAUGE && point.push != stream.push());
  }

  private void publishRest(long nowUs) {
    Scrape.Builder scrape = new Scrape.Builder(metric -> false);
    refused = points.reportRefused(scrape);
    if (wasTooLarge(nowUs)) {
      scrape.othersUnknown(Unknown.TOO_MANY_SERIES);
    } else if (rounds.isFirst()) {
      scrape.othersUnknown(Unknown.NOT_EVALUATED);
    }
    requireNonNull(feeds).rest().publish(scrape.build(), nowUs);
  }

  private boolean wasTooLarge(long nowUs) {
    return tooLargeAtUs >= nowUs - staleness.maxSilenceUs();
  }
}
