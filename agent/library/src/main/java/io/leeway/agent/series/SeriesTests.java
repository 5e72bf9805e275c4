package io.leeway.agent.series;

import static java.util.stream.Collectors.joining;

import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.SeriesSelector;
import java.util.List;

/**
 * The part of a selector that tells one input's series apart. Every series that the selector finds
 * passes it.
 *
 * @param origin the labels of the input and its server, if a test is of a label that they displace
 */
public record SeriesTests(List<LabelMatcher> matchers, Labels origin) {
  static final SeriesTests NONE = new SeriesTests(List.of(), Labels.NONE);

  /** Leaves out marks, tests of the origin, and those of {@code bucket}, which must see all. */
  public static SeriesTests of(SeriesSelector selector, Labels origin) {
    List<LabelMatcher> own =
        selector.matchers().stream()
            .filter(test -> origin.get(test.label()).isEmpty())
            .filter(test -> !test.label().startsWith("__") && !test.label().equals("bucket"))
            .toList();
    boolean needsOrigin = own.stream().anyMatch(test -> test.label().startsWith("exported_"));
    return new SeriesTests(own, needsOrigin ? origin : Labels.NONE);
  }

  /** Returns whether the labels that an input adds leave the selector any series to find. */
  public static boolean mayFindAny(SeriesSelector selector, Labels origin) {
    for (LabelMatcher matcher : selector.matchers()) {
      String value = origin.get(matcher.label());
      if (!value.isEmpty() && !matcher.compile(steps -> {}).test(value)) {
        return false;
      }
    }
    return true;
  }

  /** Returns them as they follow a metric's name in a query. */
  public String text() {
    return matchers.isEmpty()
        ? ""
        : matchers.stream().map(LabelMatcher::text).collect(joining(", ", "{", "}"));
  }
}
