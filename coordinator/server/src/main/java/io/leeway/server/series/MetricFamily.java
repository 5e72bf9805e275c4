package io.leeway.server.series;

import java.util.List;
import java.util.stream.Stream;

/** All the series that share a name. */
public interface MetricFamily {
  String metricName();

  String help();

  /** Those that are made from answers. */
  static List<MetricFamily> all() {
    return Stream.<MetricFamily>concat(Stream.of(Series.values()), Stream.of(RankSeries.values()))
        .toList();
  }
}
