package io.leeway.model.query;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** Which sources are members: those that pass every matcher. The order given does not matter. */
public record Selector(List<Matcher> matchers) {
  public Selector {
    matchers =
        matchers.stream().distinct().sorted(Comparator.comparing(Matcher::toString)).toList();
  }

  /** Reads one on its own, braces and all. Throws {@link QuerySyntaxException}. */
  public static Selector parse(String text) {
    return new QueryParser(text, false).loneSelector();
  }

  /** Reads one that was accepted earlier, whatever the limits on patterns are now. */
  public static Selector parseStored(String text) {
    return new QueryParser(text, true).loneSelector();
  }

  @Override
  public String toString() {
    return matchers.isEmpty()
        ? ""
        : matchers.stream().map(Matcher::toString).collect(Collectors.joining(", ", "{", "}"));
  }
}
