package io.leeway.daemon.input;

import java.util.List;
import java.util.function.Predicate;

/** The metrics that an input is told it may have. A pattern is a name, or a prefix and a star. */
public record MetricNames(List<String> patterns) implements Predicate<String> {
  public static final MetricNames ANY = new MetricNames(List.of("*"));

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
    return patterns.stream()
        .anyMatch(
            pattern ->
                pattern.endsWith("*")
                    ? metric.regionMatches(0, pattern, 0, pattern.length() - 1)
                    : metric.equals(pattern));
  }

  List<String> wholeNames() {
    return patterns.stream().filter(pattern -> !pattern.endsWith("*")).toList();
  }
}
