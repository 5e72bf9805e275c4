package io.leeway.daemon.input;

import io.leeway.agent.series.Labels;
import io.leeway.protocol.expression.LabelMatcher;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The series that an input leaves out of its page, as the actions {@code drop} and {@code keep} of
 * Prometheus's {@code metric_relabel_configs} do. A rule gives a regular expression for some
 * labels, of which {@code __name__} is one, and a series fits it if all match.
 */
public final class SeriesFilter {
  public static final SeriesFilter NONE = new SeriesFilter(List.of(), List.of());

  private static final String NAME = "__name__";

  private record Test(String label, Predicate<String> passes) {}

  private record Rule(Predicate<String> name, List<Test> tests) {
    static Rule of(Map<String, String> patterns) {
      return new Rule(
          patterns.containsKey(NAME) ? testOf(patterns.get(NAME)) : any -> true,
          patterns.entrySet().stream()
              .filter(it -> !it.getKey().equals(NAME))
              .map(it -> new Test(it.getKey(), testOf(it.getKey(), it.getValue())))
              .toList());
    }

    boolean fits(Labels labels) {
      return tests.stream().allMatch(test -> test.passes().test(labels.get(test.label())));
    }

    boolean fitsAllOf(Map<String, String> part) {
      return tests.stream().allMatch(test -> part.containsKey(test.label())) && mayFit(part);
    }

    boolean mayFit(Map<String, String> part) {
      return tests.stream()
          .allMatch(
              test ->
                  !part.containsKey(test.label()) || test.passes().test(part.get(test.label())));
    }
  }

  private final List<?> settings;
  private final List<Rule> dropped;
  private final List<Rule> kept;

  /** A series is left out if it fits a rule of dropping, or none of any rules of keeping. */
  public SeriesFilter(List<Map<String, String>> drop, List<Map<String, String>> keep) {
    this.settings = List.of(drop, keep);
    this.dropped = drop.stream().map(Rule::of).toList();
    this.kept = keep.stream().map(Rule::of).toList();
  }

  /** Returns the text if it is a pattern, and throws {@link IllegalArgumentException} if not. */
  public static String checkPattern(String text) {
    var unused = testOf(text);
    return text;
  }

  public static boolean matches(String pattern, String value) {
    return testOf(pattern).test(value);
  }

  /** Returns the test of the series of a metric that stay, or null if none can. */
  @Nullable Predicate<Labels> of(String metric) {
    if (dropped.isEmpty() && kept.isEmpty()) {
      return labels -> true;
    }
    List<Rule> drop = dropped.stream().filter(rule -> rule.name().test(metric)).toList();
    List<Rule> keep = kept.stream().filter(rule -> rule.name().test(metric)).toList();
    if (drop.stream().anyMatch(rule -> rule.tests().isEmpty())
        || (keep.isEmpty() && !kept.isEmpty())) {
      return null;
    }
    return labels ->
        drop.stream().noneMatch(rule -> rule.fits(labels))
            && (keep.isEmpty() || keep.stream().anyMatch(rule -> rule.fits(labels)));
  }

  /** Returns whether a series of a metric may stay if it has some labels, and any others. */
  boolean mayKeep(String metric, Map<String, String> part) {
    return dropped.stream().noneMatch(rule -> rule.name().test(metric) && rule.fitsAllOf(part))
        && (kept.isEmpty()
            || kept.stream().anyMatch(rule -> rule.name().test(metric) && rule.mayFit(part)));
  }

  /** Returns whether any rule tests a label. */
  boolean tests(String label) {
    return Stream.concat(dropped.stream(), kept.stream())
        .flatMap(rule -> rule.tests().stream())
        .anyMatch(test -> test.label().equals(label));
  }

  private static Predicate<String> testOf(String pattern) {
    return testOf("name", pattern);
  }

  private static Predicate<String> testOf(String label, String pattern) {
    return new LabelMatcher(label, LabelMatcher.Kind.MATCHES, pattern).compile(steps -> {});
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SeriesFilter that && settings.equals(that.settings);
  }

  @Override
  public int hashCode() {
    return settings.hashCode();
  }

  @Override
  public String toString() {
    return settings.toString();
  }
}
