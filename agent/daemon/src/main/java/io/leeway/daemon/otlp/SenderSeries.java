package io.leeway.daemon.otlp;

import io.leeway.agent.instrument.Histogram;
import io.leeway.agent.instrument.SeriesTable;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.daemon.input.Staleness;
import io.leeway.protocol.expression.Unknown;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One sender's series, which turn each of its collections into a scrape. */
final class SenderSeries {
  /** About what a name takes in the maps that hold it, besides its characters. */
  private static final int BYTES_PER_NAME = 200;

  private record Refused(Refusal refusal, long atUs) {}

  private final Staleness staleness;
  private final SeriesTable<Labels, Point> points = new SeriesTable<>(Point::bytes);

  /** Every metric that the sender has had, with the hash of the scope that had it first. */
  private final Map<String, Integer> firstScopes = new HashMap<>();

  private final Map<String, Refused> refused = new HashMap<>();
  private long collections;
  private long lastTimeUs;
  private long pointBytes;
  private long nameBytes;

  SenderSeries(Staleness staleness) {
    this.staleness = staleness;
  }

  /**
   * What a collection showed, besides its values.
   *
   * @param shrunk the metrics that lack a series, and until when a part may yet bring one
   * @param regained the metrics with a series that has come back while it was awaited
   * @param hasRestarted whether a series has started again since then
   */
  record Changes(Map<String, Long> shrunk, Set<String> regained, boolean hasRestarted) {}

  Set<String> names() {
    return firstScopes.keySet();
  }

  long pointBytes() {
    return pointBytes;
  }

  long nameBytes() {
    return nameBytes;
  }

  /** Notes a collection's metrics, and returns whether all their names fit in so many bytes. */
  boolean noteNames(MetricCollection collection, long maxBytes) {
    for (MetricCollection.Entry metric : collection.metrics()) {
      if (!firstScopes.containsKey(metric.name())) {
        if (nameBytes >= maxBytes) {
          return false;
        }
        firstScopes.put(metric.name(), metric.scope().hashCode());
        nameBytes += BYTES_PER_NAME + 2L * metric.name().length();
      }
    }
    return true;
  }

  /** Takes a collection whose names have been noted, and adds its series to a scrape. */
  Changes take(MetricCollection collection, long maxBytes, Scrape.Builder scrape, Receipt receipt) {
    long nowUs = collection.arrival().atUs();
    collections++;
    points.limitBytes(maxBytes);
    points.readmit();
    // A total that is left out is kept for a while, to be compared with if it comes back.
    points.removeIf(
        point ->
            point.lastCollection() < collections - 1
                && point.awaitedUntilUs(collections, nowUs) <= nowUs
                && (!point.isTotal() || nowUs - point.heardAtUs() > staleness.forgetAfterUs()));
    refused.values().removeIf(it -> nowUs - it.atUs() > staleness.forgetAfterUs());
    for (MetricCollection.Entry metric : collection.metrics()) {
      Refusal refusal = take(metric, collection);
      Refused before = refused.get(metric.name());
      if (refusal != null) {
        refused.put(metric.name(), new Refused(refusal, nowUs));
        receipt.refuse(refusal, metric.name(), metric.points().size());
      } else if (before != null && nowUs - before.atUs() > staleness.maxSilenceUs()) {
        refused.remove(metric.name());
      } else if (before != null) {
        receipt.refuse(before.refusal(), metric.name(), metric.points().size());
      }
    }
    refused.forEach((name, it) -> markUnknown(name, it.refusal().reason(), scrape));
    points.reportRefused(scrape);
    Changes changes = collect(scrape, receipt, nowUs);
    lastTimeUs = collection.timeUs();
    return changes;
  }

  static void markUnknown(String name, Unknown reason, Scrape.Builder scrape) {
    Histogram.metricsOf(name).forEach(metric -> scrape.unknown(metric, reason));
  }

  private @Nullable Refusal take(MetricCollection.Entry metric, MetricCollection collection) {
    Refusal refusal = metric.isCumulative() ? null : Refusal.DELTAS;
    for (int i = 0; i < metric.points().size() && refusal == null; i++) {
      refusal = take(metric, metric.points().get(i), collection);
    }
    return refusal;
  }

  private @Nullable Refusal take(
      MetricCollection.Entry metric, DataPoint data, MetricCollection collection) {
    Labels labels = labelsOf(metric, data);
    if (labels.areTooLong()) {
      return Refusal.TOO_MANY_SERIES;
    } else if (labels.get("otel_metric_overflow").equals("true")) {
      return Refusal.OVERFLOW;
    } else if (data.timeNs() <= 0) {
      return Refusal.MALFORMED;
    } else if (!collection.isCurrent(data.timeNs())) {
      return Refusal.NOT_CURRENT;
    }
    String name = metric.name();
    Point point =
        points.find(name, labels, data.weight(), () -> new Point(name, labels, metric.isTotal()));
    if (point == null) {
      return Refusal.TOO_MANY_SERIES;
    }
    Refusal refusal = point.take(data, collections, collection.arrival().atUs());
    // A point that keeps misleading stays, so that the next step shows whether it still does.
    if (refusal == null || refusal == Refusal.MOVING_START || refusal == Refusal.MOVING_BUCKETS) {
      points.reweigh(name, labels);
    } else {
      points.remove(name, labels);
    }
    return refusal;
  }

  /** A second scope's series are told from those of the first by the name of the scope. */
  private Labels labelsOf(MetricCollection.Entry metric, DataPoint data) {
    boolean isFirst = firstScopes.getOrDefault(metric.name(), 0) == metric.scope().hashCode();
    return isFirst
        ? data.labels()
        : data.labels().from(Labels.of("otel_scope_name", metric.scope()));
  }

  private Changes collect(Scrape.Builder scrape, Receipt receipt, long nowUs) {
    Map<String, Long> shrunk = new HashMap<>();
    Set<String> regained = new HashSet<>();
    boolean hasRestarted = false;
    pointBytes = 0;
    for (Point point : points.entries()) {
      pointBytes += point.bytes();
      if (point.hasValue() && point.lastCollection() == collections) {
        point.collect(scrape);
        if (point.isNaN() && !refused.containsKey(point.metric())) {
          receipt.refuse(Refusal.NOT_A_NUMBER, point.metric(), 1);
        }
        if (point.mayBeOlderThan(lastTimeUs)) {
          point.names().forEach(scrape::mayRevealOldCounters);
        }
        if (point.wasAwaited()) {
          regained.add(point.metric());
        }
        hasRestarted |= point.hasRestarted();
      } else if (point.awaitedUntilUs(collections, nowUs) > nowUs) {
        shrunk.merge(point.metric(), point.awaitedUntilUs(collections, nowUs), Math::max);
      }
    }
    return new Changes(shrunk, regained, hasRestarted);
  }
}
