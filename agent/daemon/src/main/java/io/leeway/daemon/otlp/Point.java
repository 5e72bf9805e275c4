package io.leeway.daemon.otlp;

import io.leeway.agent.instrument.Buckets;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.protocol.expression.Unknown;
import io.opentelemetry.proto.metrics.v1.ExponentialHistogramDataPoint;
import io.opentelemetry.proto.metrics.v1.HistogramDataPoint;
import io.opentelemetry.proto.metrics.v1.NumberDataPoint;
import io.opentelemetry.proto.metrics.v1.SummaryDataPoint;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The series that one set of attributes has in a {@link MetricStream}, and their latest values. */
final class Point {
  /** One of its series: what it adds to the metric's name, and to the labels. */
  private record Part(String suffix, String label, String value) {
    static final Part NUMBER = new Part("", "", "");
    static final Part COUNT = new Part("_count", "", "");
    static final Part SUM = new Part("_sum", "", "");
  }

  private static final class Value {
    double number;

    /** Made when a query first wants it. */
    @Nullable Labels labels;
  }

  /** More than OpenTelemetry's 160 buckets for each sign, with some changes of scale. */
  private static final int MAX_PARTS = 1_000;

  final MetricStream stream;
  private final Labels labels;
  private final Map<Part, Value> values = new LinkedHashMap<>();
  private @Nullable ExponentialHistogramDataPoint lastCumulative;
  private @Nullable Unknown problem;

  /** The sender's time of the last data point. */
  long timeNs;

  /** The number of the stream's last push that had it. */
  long push;

  Point(MetricStream stream, Labels labels) {
    this.stream = stream;
    this.labels = labels;
  }

  void take(NumberDataPoint data) {
    put(Part.NUMBER, data.hasAsInt() ? (double) data.getAsInt() : data.getAsDouble());
  }

  void take(SummaryDataPoint data) {
    put(Part.COUNT, (double) data.getCount());
    put(Part.SUM, data.getSum());
    for (SummaryDataPoint.ValueAtQuantile at : data.getQuantileValuesList()) {
      put(new Part("", "quantile", Buckets.classic(at.getQuantile())), at.getValue());
    }
  }

  void take(HistogramDataPoint data) {
    put(Part.COUNT, (double) data.getCount());
    put(Part.SUM, data.hasSum() ? data.getSum() : Double.NaN);
    double notAbove = 0;
    int bounds = Math.min(data.getExplicitBoundsCount(), data.getBucketCountsCount());
    for (int i = 0; i < bounds && Double.isFinite(data.getExplicitBounds(i)); i++) {
      notAbove += (double) data.getBucketCounts(i);
      put(classicBucket(data.getExplicitBounds(i)), notAbove);
    }
    put(classicBucket(Double.POSITIVE_INFINITY), (double) data.getCount());
  }

  /**
   * The buckets' series are totals of what each data point added, so that a change of scale starts
   * new series and does not count anything twice.
   */
  void take(ExponentialHistogramDataPoint data) {
    if (!ExponentialCounts.isValid(data)) {
      problem = Unknown.INPUT_FAILED;
      return;
    }
    put(Part.COUNT, (double) data.getCount());
    put(Part.SUM, data.hasSum() ? data.getSum() : Double.NaN);
    ExponentialCounts added = ExponentialCounts.of(data);
    long zeros = data.getZeroCount();
    ExponentialHistogramDataPoint last = lastCumulative;
    if (last != null && last.getStartTimeUnixNano() == data.getStartTimeUnixNano()) {
      ExponentialCounts since = added.minus(ExponentialCounts.of(last));
      if (!since.hasFallen() && zeros >= last.getZeroCount()) {
        added = since;
        zeros -= last.getZeroCount();
      }
    }
    lastCumulative = stream.kind() == MetricStream.Kind.DELTA ? null : data;
    added.forEach(this::addToBucket);
    if (zeros > 0) {
      addToBucket(Buckets.zero(data.getZeroThreshold()), (double) zeros);
    }
  }

  void collect(Scrape.Builder scrape) {
    if (problem != null) {
      stream.markUnknown(scrape, problem);
    }
    values.forEach((part, value) -> collect(part, value, scrape));
  }

  private void collect(Part part, Value value, Scrape.Builder scrape) {
    String metric = stream.name() + part.suffix();
    if (scrape.accepts(metric)) {
      if (value.labels == null) {
        value.labels = labels.from(Labels.of(part.label(), part.value()));
      }
      scrape.add(metric, value.labels, value.number);
    }
  }

  private void put(Part part, double number) {
    Value value = valueOf(part);
    value.number = stream.kind() == MetricStream.Kind.DELTA ? value.number + number : number;
  }

  private void addToBucket(String bucket, double count) {
    valueOf(new Part("", Buckets.EXPONENTIAL_LABEL, bucket)).number += count;
  }

  private Value valueOf(Part part) {
    if (values.size() >= MAX_PARTS && !values.containsKey(part)) {
      problem = Unknown.TOO_MANY_SERIES;
      return new Value();
    }
    return values.computeIfAbsent(part, first -> new Value());
  }

  private static Part classicBucket(double bound) {
    return new Part("_bucket", Buckets.CLASSIC_LABEL, Buckets.classic(bound));
  }
}
