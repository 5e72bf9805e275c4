package io.leeway.daemon.config;

import io.leeway.agent.instrument.PrometheusNames;
import io.leeway.agent.series.MetricNames;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reads the {@code metrics} of a pushed input. A name may be spelt as its sender does, and stands
 * for the metrics that add a suffix to it too, such as a unit or {@code _count}.
 */
final class PushedNames {
  private PushedNames() {}

  static MetricNames of(List<String> patterns) {
    return new MetricNames(patterns.stream().flatMap(PushedNames::patternsOf).distinct().toList());
  }

  private static Stream<String> patternsOf(String pattern) {
    if (pattern.equals("*")) {
      return Stream.of(pattern);
    }
    String stem = PrometheusNames.of(pattern.replace("*", ""));
    // OTLP's names have one underscore for a run of separators.
    return Stream.of(stem, stem.replaceAll("_+", "_"))
        .flatMap(
            name -> pattern.endsWith("*") ? Stream.of(name + "*") : Stream.of(name, name + "_*"));
  }
}
