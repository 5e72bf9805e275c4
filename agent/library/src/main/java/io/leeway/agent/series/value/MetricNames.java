package io.leeway.agent.series.value;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The metrics that match a pattern and are no exception. A pattern is a name, or a prefix and a
 * star.
 */
public record MetricNames(List<String> patterns, Set<String> exceptions)
    implements Predicate<String> {
  public static final MetricNames ANY = new MetricNames(List.of("*"));

  public MetricNames(List<String> patterns) {
    this(patterns, Set.of());
  }

  /** Returns the text if it is a pattern, and throws {@link IllegalArgumentException} if not. */
  public static String checkPattern(String text) {
    if (text.isEmpty() || text.endsWith(".*") || !text.matches("[^*?|{(\\[\\s,]*\\*?")) {
      throw new IllegalArgumentException(
          "give a name such as node_load1, or a prefix such as node_*, and not '" + text + "'");
    }
    return text;
  }

  @Override
  public boolean test(String metric) {
    return !exceptions.contains(metric) && (patterns.contains("*") || lists(metric));
  }

  /** Returns whether a pattern other than a lone star matches the metric. */
  public boolean lists(String metric) {
    return patterns.stream()
        .anyMatch(
            pattern ->
                pattern.endsWith("*")
                    ? pattern.length() > 1
                        && metric.regionMatches(0, pattern, 0, pattern.length() - 1)
                    : metric.equals(pattern));
  }

  /** Returns the same patterns, with these exceptions. */
  public MetricNames except(Set<String> metrics) {
    return new MetricNames(
        patterns,
        metrics.stream().filter(new MetricNames(patterns)).collect(Collectors.toUnmodifiableSet()));
  }

  /** Returns what precedes each star, but for a lone one, which says nothing of any name. */
  public List<String> prefixes() {
    return patterns.stream()
        .filter(pattern -> pattern.endsWith("*") && pattern.length() > 1)
        .map(pattern -> pattern.substring(0, pattern.length() - 1))
        .toList();
  }

  public List<String> wholeNames() {
    return patterns.stream().filter(pattern -> !pattern.endsWith("*")).toList();
  }
}
