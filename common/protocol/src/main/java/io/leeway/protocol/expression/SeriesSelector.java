package io.leeway.protocol.expression;

import static io.leeway.protocol.expression.Texts.require;
import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The series of one metric that pass every matcher, now or {@code offset} ago. */
public record SeriesSelector(String metric, List<LabelMatcher> matchers, Duration offset)
    implements ServerExpression {

  /** The most that a window and an offset may come to, together. */
  public static final Duration LONGEST_HISTORY = Duration.ofHours(24);

  private static final String GAUGE = "__gauge__";
  private static final String WITHDRAWN = "__withdrawn__";
  private static final Pattern SIMPLE_PATTERN = Pattern.compile("[\\w|:/.*+-]{0,100}");
  private static final String IF = "if";
  private static final String ONLY_IF = "only-if";

  public SeriesSelector {
    Texts.checkName(metric);
    require(
        !offset.isNegative() && offset.compareTo(LONGEST_HISTORY) <= 0,
        "an offset must be between 0s and 24h");
    offset = Duration.ofMillis(offset.toMillis());
    matchers =
        matchers.stream().distinct().sorted(Comparator.comparing(LabelMatcher::text)).toList();
  }

  public static SeriesSelector of(String metric, LabelMatcher... matchers) {
    return new SeriesSelector(metric, List.of(matchers), Duration.ZERO);
  }

  /**
   * Asks a server that has the metric as a gauge, and has these labels, for the gauge, whatever
   * series have its name. Every series passes the test, so an agent of version 5 can evaluate it.
   *
   * @param wasPutAsGauge whether the term is of series only because its query was corrected
   */
  public static LabelMatcher preferringGauge(List<String> labels, boolean wasPutAsGauge) {
    String condition =
        Stream.concat(Stream.of(wasPutAsGauge ? ONLY_IF : IF), labels.stream())
            .collect(joining(" "));
    return new LabelMatcher(GAUGE, LabelMatcher.Kind.NOT_EQUAL, condition);
  }

  /** Whether it {@linkplain #preferringGauge asks for the gauge} of a server with these labels. */
  public boolean prefersGaugeOf(Set<String> serverLabels) {
    return labelsForGauge().anyMatch(serverLabels::containsAll);
  }

  /** Whether it stands in for a gauge, so that only the servers with its metric are members. */
  public boolean wasPutAsGauge() {
    return matchers.stream()
        .anyMatch(matcher -> matcher.label().equals(GAUGE) && matcher.value().startsWith(ONLY_IF));
  }

  /** Returns, for each request for the gauge, the labels that a server must have. */
  public Stream<List<String>> labelsForGauge() {
    return matchers.stream()
        .filter(matcher -> matcher.label().equals(GAUGE))
        .map(matcher -> Stream.of(matcher.value().split(" ", -1)).skip(1).toList());
  }

  /**
   * Says that these labels are tested here only because some servers lack them. Every series passes
   * the test, which is meant for relays.
   */
  public static LabelMatcher markingWithdrawn(List<String> labels) {
    return new LabelMatcher(WITHDRAWN, LabelMatcher.Kind.NOT_EQUAL, String.join(" ", labels));
  }

  /** Whether agents are asked for it only because some server lacks a label or a gauge. */
  public boolean isCorrected() {
    return matchers.stream()
        .anyMatch(it -> it.label().equals(GAUGE) || it.label().equals(WITHDRAWN));
  }

  /**
   * Returns a wider selector that many queries share: that of the series which have those of its
   * {@linkplain #markingWithdrawn withdrawn} labels that it requires. It is empty if there are
   * none.
   */
  public Optional<SeriesSelector> withAnyValueOfWithdrawn() {
    List<String> withdrawn = withdrawnLabels();
    List<LabelMatcher> wider =
        matchers.stream()
            .filter(it -> withdrawn.contains(it.label()) && !it.compile(steps -> {}).test(""))
            .map(it -> new LabelMatcher(it.label(), LabelMatcher.Kind.NOT_EQUAL, ""))
            .toList();
    Stream<LabelMatcher> ofGauge = matchers.stream().filter(it -> it.label().equals(GAUGE));
    return wider.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new SeriesSelector(metric, Stream.concat(wider.stream(), ofGauge).toList(), offset));
  }

  private List<String> withdrawnLabels() {
    return matchers.stream()
        .filter(matcher -> matcher.label().equals(WITHDRAWN))
        .flatMap(matcher -> Stream.of(matcher.value().split(" ", -1)))
        .toList();
  }

  /**
   * Returns a selector of the same series for one server: without the marks that every series
   * passes, and without the tests that the server's own labels pass for all its series.
   *
   * @param serverLabels gives the server's value of a label, which is empty if it has none
   */
  public SeriesSelector onServer(UnaryOperator<String> serverLabels) {
    List<LabelMatcher> left = new ArrayList<>();
    for (LabelMatcher matcher : matchers) {
      String value = serverLabels.apply(matcher.label());
      if (!isMark(matcher)
          && (value.isEmpty() || !isCheap(matcher) || !matcher.compile(steps -> {}).test(value))) {
        left.add(matcher);
      }
    }
    return left.size() == matchers.size() ? this : new SeriesSelector(metric, left, offset);
  }

  /** No budget is charged for trying these, so a pattern must be short and repeat no count. */
  private static boolean isCheap(LabelMatcher matcher) {
    return matcher.kind() == LabelMatcher.Kind.EQUAL
        || matcher.kind() == LabelMatcher.Kind.NOT_EQUAL
        || SIMPLE_PATTERN.matcher(matcher.value()).matches();
  }

  private static boolean isMark(LabelMatcher matcher) {
    return matcher.kind() == LabelMatcher.Kind.NOT_EQUAL
        && (matcher.label().equals(GAUGE) || matcher.label().equals(WITHDRAWN));
  }

  @Override
  public String text() {
    return text("");
  }

  @Override
  public List<ServerExpression> operands() {
    return List.of();
  }

  String text(String window) {
    String labels = matchers.stream().map(LabelMatcher::text).collect(joining(", ", "{", "}"));
    return Texts.selector(metric, matchers.isEmpty() ? "" : labels)
        + window
        + (offset.isZero() ? "" : " offset " + Texts.duration(offset));
  }
}
