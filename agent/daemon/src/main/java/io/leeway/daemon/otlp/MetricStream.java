package io.leeway.daemon.otlp;

import io.leeway.agent.instrument.Histogram;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.FeedConfig.NewCounters;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesStore;
import io.leeway.protocol.expression.Unknown;
import io.opentelemetry.proto.metrics.v1.AggregationTemporality;
import io.opentelemetry.proto.metrics.v1.Metric;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One metric from one sender. It has a feed of its own, which is published once for each push and
 * at the sender's own time. A rate is thus measured from push to push, however they are delayed.
 */
final class MetricStream {
  enum Kind {
    /** Each push has all the series that there are. */
    GAUGE,
    /** Totals. One that a push leaves out has not risen. */
    CUMULATIVE,
    /** What was added since the last push. The sender leaves out what has not risen. */
    DELTA,
    /** Changes to a level, which cannot be known without all those since the sender started. */
    DELTA_OF_A_LEVEL;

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
      if (metric.getSum().getIsMonotonic()) {
        return kind;
      }
      return kind == DELTA ? DELTA_OF_A_LEVEL : GAUGE;
    }

    private static Kind of(AggregationTemporality temporality) {
      return temporality == AggregationTemporality.AGGREGATION_TEMPORALITY_DELTA
          ? DELTA
          : CUMULATIVE;
    }
  }

  /**
   * What tells streams apart.
   *
   * @param sender all the attributes of its resource
   */
  record Id(Labels sender, String scope, String name, Kind kind) {}

  private final Id id;
  private final Labels origin;
  private @Nullable Feed feed;
  private long timeNs;
  private long publishedTimeNs;
  private long heardAtUs;
  private long push;

  /** The origin is the labels that its resource gives to every series. */
  MetricStream(Id id, Labels origin) {
    this.id = id;
    this.origin = origin;
  }

  /**
   * Notes a push, or the rest of one that was split between requests.
   *
   * @return false if it is older than the last, and must be ignored
   */
  boolean onPush(long pushTimeNs, long nowUs) {
    if (pushTimeNs > timeNs) {
      push++;
      timeNs = pushTimeNs;
      heardAtUs = nowUs;
    }
    return pushTimeNs == timeNs || kind() == Kind.DELTA;
  }

  /** Publishes if there has been a push since it last did. */
  void publish(List<Point> points, SeriesStore store, Duration maxAge) {
    if (feed == null) {
      feed = store.addFeed(feedConfig(maxAge));
    }
    if (timeNs != publishedTimeNs) {
      publishedTimeNs = timeNs;
      Scrape.Builder scrape = new Scrape.Builder(feed::wants);
      if (kind() == Kind.DELTA_OF_A_LEVEL) {
        scrape.unknown(name(), Unknown.INPUT_FAILED);
      }
      points.forEach(point -> point.collect(scrape));
      feed.publish(scrape.build(), timeNs / 1_000);
    }
  }

  private FeedConfig feedConfig(Duration maxAge) {
    NewCounters newCounters =
        kind() == Kind.GAUGE ? NewCounters.START_AT_FIRST_VALUE : NewCounters.START_AT_ZERO;
    return new FeedConfig(maxAge, Histogram.metricsOf(name())::contains, origin, newCounters);
  }

  void markUnknown(Scrape.Builder scrape, Unknown reason) {
    Histogram.metricsOf(name()).forEach(metric -> scrape.unknown(metric, reason));
  }

  void close() {
    if (feed != null) {
      feed.close();
    }
  }

  Id id() {
    return id;
  }

  String name() {
    return id.name();
  }

  Kind kind() {
    return id.kind();
  }

  long push() {
    return push;
  }

  long silenceUs(long nowUs) {
    return nowUs - heardAtUs;
  }
}
