package io.leeway.daemon.config;

import static java.util.stream.Collectors.joining;

import io.leeway.agent.instrument.PrometheusNames;
import io.leeway.agent.series.value.MetricNames;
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

  /** OTLP may also move a name's {@code total} or {@code ratio} to its end, after any unit. */
  static MetricNames ofOtlp(List<String> patterns) {
    return of(patterns.stream().flatMap(PushedNames::withMovedWords).toList());
  }

  private static Stream<String> withMovedWords(String pattern) {
    boolean isPrefix = pattern.endsWith("*");
    List<String> words = List.of(pattern.replace("*", "").split("[^a-zA-Z0-9:]+"));
    Stream.Builder<String> patterns = Stream.<String>builder().add(pattern);
    for (String moved : List.of("total", "ratio")) {
      if (words.contains(moved)) {
        String rest = words.stream().filter(it -> !it.equals(moved)).collect(joining("_"));
        patterns.add(
            isPrefix || rest.isEmpty()
                ? rest + "*"
                : rest + (moved.equals("ratio") ? "_ratio" : "_*"));
      }
    }
    return patterns.build();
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
