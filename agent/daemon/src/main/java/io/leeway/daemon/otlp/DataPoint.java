package io.leeway.daemon.otlp;

import io.leeway.agent.series.Labels;
import io.opentelemetry.proto.metrics.v1.DataPointFlags;
import io.opentelemetry.proto.metrics.v1.ExponentialHistogramDataPoint;
import io.opentelemetry.proto.metrics.v1.HistogramDataPoint;
import io.opentelemetry.proto.metrics.v1.Metric;
import io.opentelemetry.proto.metrics.v1.NumberDataPoint;
import io.opentelemetry.proto.metrics.v1.SummaryDataPoint;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What OTLP's four kinds of data point have in common.
 *
 * @param fingerprint a hash of the whole message, which tells a repeat from another sample
 * @param weight about how many series it makes
 */
record DataPoint(
    Labels labels,
    long startNs,
    long timeNs,
    int flags,
    int fingerprint,
    int weight,
    Consumer<Point> update) {

  /** An exponential histogram gains buckets as it goes, so its first data point says little. */
  private static final int EXPONENTIAL_WEIGHT = 20;

  static List<DataPoint> allOf(Metric metric) {
    Stream<DataPoint> all =
        switch (metric.getDataCase()) {
          case GAUGE, DATA_NOT_SET ->
              metric.getGauge().getDataPointsList().stream().map(DataPoint::of);
          case SUM -> metric.getSum().getDataPointsList().stream().map(DataPoint::of);
          case SUMMARY -> metric.getSummary().getDataPointsList().stream().map(DataPoint::of);
          case HISTOGRAM -> metric.getHistogram().getDataPointsList().stream().map(DataPoint::of);
          case EXPONENTIAL_HISTOGRAM ->
              metric.getExponentialHistogram().getDataPointsList().stream().map(DataPoint::of);
        };
    return all.toList();
  }

  /** OTLP gives a start that is not known as zero, or as the data point's own time. */
  boolean hasStart() {
    return 0 < startNs && startNs < timeNs;
  }

  boolean hasValue() {
    return (flags & DataPointFlags.DATA_POINT_FLAGS_NO_RECORDED_VALUE_MASK_VALUE) == 0;
  }

  private static DataPoint of(NumberDataPoint data) {
    return new DataPoint(
        OtlpNames.of(data.getAttributesList()),
        data.getStartTimeUnixNano(),
        data.getTimeUnixNano(),
        data.getFlags(),
        data.hashCode(),
        1,
        it -> it.take(data));
  }

  private static DataPoint of(SummaryDataPoint data) {
    int weight = 2 + data.getQuantileValuesCount();
    return new DataPoint(
        OtlpNames.of(data.getAttributesList()),
        data.getStartTimeUnixNano(),
        data.getTimeUnixNano(),
        data.getFlags(),
        data.hashCode(),
        weight,
        it -> it.take(data));
  }

  private static DataPoint of(HistogramDataPoint data) {
    int weight = 1 + data.getExplicitBoundsCount();
    return new DataPoint(
        OtlpNames.of(data.getAttributesList()),
        data.getStartTimeUnixNano(),
        data.getTimeUnixNano(),
        data.getFlags(),
        data.hashCode(),
        weight,
        it -> it.take(data));
  }

  private static DataPoint of(ExponentialHistogramDataPoint data) {
    return new DataPoint(
        OtlpNames.of(data.getAttributesList()),
        data.getStartTimeUnixNano(),
        data.getTimeUnixNano(),
        data.getFlags(),
        data.hashCode(),
        EXPONENTIAL_WEIGHT,
        it -> it.take(data));
  }
}
