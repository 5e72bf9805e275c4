package io.leeway.model.query;

import io.leeway.model.formula.Labels;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which sources are members: those that pass every matcher. The order given does not matter. */
public record Selector(List<Matcher> matchers) {
  public Selector {
    matchers =
        matchers.stream().distinct().sorted(Comparator.comparing(Matcher::toString)).toList();
  }

  /** Makes a term's selector from a query's tests. No server lacks the labels of its id. */
  static Selector of(Collection<Matcher> tests, Matcher.IfAbsent ifAbsent) {
    return new Selector(
        tests.stream()
            .map(test -> Schema.mayBeOfEither(test.label()) ? test.with(ifAbsent) : test)
            .toList());
  }

  /** Reads one on its own, braces and all. Throws {@link QuerySyntaxException}. */
  public static Selector parse(String text) {
    return new QueryParser(text, false).loneSelector();
  }

  /** Reads one that was accepted earlier, whatever the limits on patterns are now. */
  public static Selector parseStored(String text) {
    return new QueryParser(text, true).loneSelector();
  }

  /** Returns whether a group's labels pass all its tests. */
  public boolean accepts(Labels labels) {
    return matchers.stream().allMatch(test -> test.accepts(labels.get(test.label())));
  }

  /** Returns whether a value passes its tests of one label. */
  public boolean accepts(String label, String value) {
    return matchers.stream().allMatch(test -> !test.label().equals(label) || test.accepts(value));
  }

  Selector and(Matcher test) {
    return new Selector(Stream.concat(matchers.stream(), Stream.of(test)).toList());
  }

  /** Returns, in order, the labels that are tested on the series of a server that lacks them. */
  public List<String> openLabels() {
    return matchers.stream()
        .filter(Matcher::passesAbsent)
        .map(Matcher::label)
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public String toString() {
    return matchers.isEmpty()
        ? ""
        : matchers.stream().map(Matcher::toString).collect(Collectors.joining(", ", "{", "}"));
  }
}
