package io.leeway.daemon.input;

import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.protocol.expression.Unknown;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Tells an operator which limit a page has passed, and what to do about it. */
final class PageLimits {
  private static final int MOST_NAMED = 5;
  private static final int LONGEST_SELECTOR = 200;
  private static final String ADVICE =
      "select fewer, leave some out with drop, or give the agent a larger -Xmx in LEEWAY_JAVA_OPTS";

  private PageLimits() {}

  /** Describes the first few selectors of large metrics that could not be given their series. */
  static List<String> passedIn(Scrape page, long maxBytes) {
    List<String> problems = new ArrayList<>();
    page.selections()
        .forEach(
            (metric, found) ->
                found.forEach(
                    (tests, family) -> {
                      if (family.problem() != null) {
                        problems.add(
                            "%s is unknown, because %s"
                                .formatted(
                                    shortened(metric + tests.text()),
                                    explain(family.problem(), maxBytes)));
                      }
                    }));
    return problems.stream().sorted().limit(MOST_NAMED).toList();
  }

  /** Describes the metrics that are too large to be held whole, given each metric's series. */
  static List<String> largeAmong(Map<String, Integer> series, long maxBytes) {
    Map<String, Integer> large = new TreeMap<>(series);
    large.values().removeIf(count -> count <= SeriesLimits.SERIES_PER_METRIC);
    if (large.isEmpty()) {
      return List.of();
    }
    List<String> largest =
        large.entrySet().stream()
            .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
            .limit(MOST_NAMED)
            .map(it -> String.format(Locale.ROOT, "%s has %,d", it.getKey(), it.getValue()))
            .toList();
    return List.of(
        String.format(
            Locale.ROOT,
            "%d of its metrics are over the limit of %,d series that are recorded (%s). Of those it"
                + " holds only what queries select, in up to %d MiB. Beyond that, %s.",
            large.size(),
            SeriesLimits.SERIES_PER_METRIC,
            String.join(", ", largest),
            maxBytes >> 20,
            ADVICE));
  }

  private static String explain(Unknown problem, long maxBytes) {
    return switch (problem) {
      case TOO_MANY_SERIES ->
          "the series that queries select are over the page's limit of %d MiB: %s"
              .formatted(maxBytes >> 20, ADVICE);
      case KEY_TOO_LARGE ->
          "a series is over the limit of %d characters of labels"
              .formatted(SeriesLimits.LABEL_CHARACTERS);
      default -> problem.explanation();
    };
  }

  private static String shortened(String selector) {
    return selector.length() <= LONGEST_SELECTOR
        ? selector
        : selector.substring(0, LONGEST_SELECTOR) + "...";
  }
}
