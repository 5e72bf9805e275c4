package io.leeway.daemon.otlp;

import static io.opentelemetry.proto.metrics.v1.AggregationTemporality.AGGREGATION_TEMPORALITY_CUMULATIVE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.daemon.input.Staleness;
import io.opentelemetry.proto.metrics.v1.AggregationTemporality;
import io.opentelemetry.proto.metrics.v1.Metric;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import io.opentelemetry.proto.metrics.v1.ResourceMetrics;
import io.opentelemetry.proto.metrics.v1.ScopeMetrics;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * All that one resource has in a request, from one time that its metrics were collected.
 *
 * @param resource a digest of all its attributes, which may be as large as a request
 * @param origin the labels that the resource gives every series
 */
record MetricCollection(UUID resource, Labels origin, List<Entry> metrics, Arrival arrival) {
  /**
   * One metric of one instrumentation scope, under the name that Prometheus gives it.
   *
   * @param isTotal whether it only ever rises, until it is reset
   */
  record Entry(
      String name, String scope, boolean isCumulative, boolean isTotal, List<DataPoint> points) {
    static Entry of(String scope, Metric metric) {
      AggregationTemporality temporality =
          switch (metric.getDataCase()) {
            case SUM -> metric.getSum().getAggregationTemporality();
            case HISTOGRAM -> metric.getHistogram().getAggregationTemporality();
            case EXPONENTIAL_HISTOGRAM ->
                metric.getExponentialHistogram().getAggregationTemporality();
            case GAUGE, SUMMARY, DATA_NOT_SET -> AGGREGATION_TEMPORALITY_CUMULATIVE;
          };
      return new Entry(
          OtlpNames.of(metric),
          scope,
          temporality == AGGREGATION_TEMPORALITY_CUMULATIVE,
          metric.hasSum() ? metric.getSum().getIsMonotonic() : !metric.hasGauge(),
          DataPoint.allOf(metric));
    }

    /** Returns a hash of the name and labels of a data point's series. */
    int hashOf(DataPoint point) {
      return name.hashCode() + point.labels().hashCode();
    }
  }

  /**
   * Returns a request's collections. A Collector may list a resource several times, with other
   * metrics of the same collection, or with the same metrics of a later one.
   */
  static List<MetricCollection> allOf(MetricsData request, Arrival arrival) {
    record Latest(List<Entry> metrics, Set<List<String>> names) {}
    List<MetricCollection> all = new ArrayList<>();
    Map<UUID, Latest> byResource = new HashMap<>();
    for (ResourceMetrics part : request.getResourceMetricsList()) {
      List<Entry> metrics = entriesOf(part);
      List<List<String>> names =
          metrics.stream().map(metric -> List.of(metric.scope(), metric.name())).toList();
      UUID resource = digestOf(OtlpNames.of(part.getResource().getAttributesList()));
      Latest latest = byResource.get(resource);
      if (latest == null || !Collections.disjoint(latest.names(), names)) {
        latest = new Latest(new ArrayList<>(), new HashSet<>());
        byResource.put(resource, latest);
        Labels origin = OtlpNames.of(part.getResource());
        all.add(new MetricCollection(resource, origin, latest.metrics(), arrival));
      }
      latest.metrics().addAll(metrics);
      latest.names().addAll(names);
    }
    all.removeIf(collection -> collection.metrics().isEmpty());
    return all;
  }

  boolean isCurrent(long timeNs) {
    return Math.abs(timeNs / 1e9 - arrival.wallUs() / 1e6) <= Staleness.CURRENT_FOR_S;
  }

  /** Whether any series says when it started, so that a restart of its process would show. */
  boolean hasStarts() {
    return metrics.stream()
        .flatMap(metric -> metric.points().stream())
        .anyMatch(point -> point.startNs() > 0 && point.startNs() < point.timeNs());
  }

  boolean isDated() {
    return currentTimesUs(metrics.stream()).findAny().isPresent();
  }

  /** Returns the time of its latest data point, on the sender's clock. */
  long timeUs() {
    return currentTimesUs(metrics.stream()).max().orElse(arrival.wallUs());
  }

  /** Returns the time of its oldest total. A gauge may be dated from when it was last set. */
  long earliestTimeUs() {
    return currentTimesUs(metrics.stream().filter(it -> it.isTotal() && it.isCumulative()))
        .min()
        .orElseGet(this::timeUs);
  }

  int pointCount() {
    return metrics.stream().mapToInt(metric -> metric.points().size()).sum();
  }

  /** Returns a hash of all its data points, which tells a repeat from another collection. */
  long fingerprint() {
    return metrics.stream()
        .flatMapToLong(
            metric ->
                metric.points().stream()
                    .mapToLong(
                        point -> ((long) point.fingerprint() << 32) + metric.name().hashCode()))
        .reduce(0, (hash, next) -> 31 * hash + next);
  }

  /** Returns a hash of each cumulative series' name and labels, in order. */
  int[] seriesHashes() {
    return metrics.stream()
        .filter(Entry::isCumulative)
        .flatMapToInt(metric -> metric.points().stream().mapToInt(metric::hashOf))
        .sorted()
        .limit(SeriesLimits.SERIES_PER_METRIC)
        .toArray();
  }

  private LongStream currentTimesUs(Stream<Entry> some) {
    return some.flatMap(metric -> metric.points().stream())
        .mapToLong(DataPoint::timeNs)
        .filter(this::isCurrent)
        .map(timeNs -> timeNs / 1_000);
  }

  private static List<Entry> entriesOf(ResourceMetrics part) {
    List<Entry> entries = new ArrayList<>();
    for (ScopeMetrics scope : part.getScopeMetricsList()) {
      scope.getMetricsList().forEach(it -> entries.add(Entry.of(scope.getScope().getName(), it)));
    }
    entries.removeIf(it -> it.points().isEmpty() || SeriesLimits.isBeyondQueries(it.name()));
    return entries;
  }

  private static UUID digestOf(Labels attributes) {
    StringBuilder text = new StringBuilder();
    attributes
        .toMap()
        .forEach((name, value) -> text.append(name + "=" + value.length() + ":" + value));
    return UUID.nameUUIDFromBytes(text.toString().getBytes(UTF_8));
  }
}
