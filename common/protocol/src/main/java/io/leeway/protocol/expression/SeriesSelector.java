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
  public static final Duration LONGEST_HISTORY = Duration.ofDays(35);

  /** The label by which selectors are marked for partial windows. */
  public static final String PARTIAL = "__partial__";

  private static final String RESTARTED = "__restarted__";
  private static final String GAUGE = "__gauge__";
  private static final LabelMatcher MAY_BE_PARTIAL =
      new LabelMatcher(PARTIAL, LabelMatcher.Kind.NOT_EQUAL, "no");
  private static final Pattern SIMPLE_PATTERN = Pattern.compile("[\\w|:/.*+-]{0,100}");
  private static final String IF = "if";

  public SeriesSelector {
    Texts.checkName(metric);
    require(
        !offset.isNegative() && offset.compareTo(LONGEST_HISTORY) <= 0,
        "an offset must be between 0s and 35d");
    offset = Duration.ofMillis(offset.toMillis());
    matchers =
        matchers.stream().distinct().sorted(Comparator.comparing(LabelMatcher::text)).toList();
  }

  public static SeriesSelector of(String metric, LabelMatcher... matchers) {
    return new SeriesSelector(metric, List.of(matchers), Duration.ZERO);
  }

  /**
   * Asks a server that has the metric as a gauge, and has these labels, for the gauge, whatever
   * series have its name. Every series passes the test.
   */
  public static LabelMatcher preferringGauge(List<String> labels) {
    String condition = Stream.concat(Stream.of(IF), labels.stream()).collect(joining(" "));
    return new LabelMatcher(GAUGE, LabelMatcher.Kind.NOT_EQUAL, condition);
  }

  /**
   * Returns the same selector, whose window or offset may be partial on a new server. The mark is a
   * test that every series passes, so an agent that does not know it waits for the window to fill.
   */
  public SeriesSelector allowingPartial() {
    return with(MAY_BE_PARTIAL, offset);
  }

  public boolean allowsPartial() {
    return matchers.contains(MAY_BE_PARTIAL);
  }

  /**
   * Returns a selector of the same series as they are now, which has them only while looking so far
   * back would be partial. The mark is a test that every series fails, so an agent that does not
   * know it has none.
   */
  public SeriesSelector whilePartial(Duration reach) {
    String millis = Long.toString(reach.toMillis());
    return with(new LabelMatcher(PARTIAL, LabelMatcher.Kind.EQUAL, millis), Duration.ZERO);
  }

  /** Returns the time that was given to {@link #whilePartial}, if it was. */
  public Optional<Duration> partialReach() {
    return reachOf(PARTIAL);
  }

  /**
   * As {@link #whilePartial}, but while looking so far back would span samples lost in a restart.
   */
  public SeriesSelector whileRestarted(Duration reach) {
    String millis = Long.toString(reach.toMillis());
    return with(new LabelMatcher(RESTARTED, LabelMatcher.Kind.EQUAL, millis), Duration.ZERO);
  }

  /** Returns the time that was given to {@link #whileRestarted}, if it was. */
  public Optional<Duration> restartedReach() {
    return reachOf(RESTARTED);
  }

  private Optional<Duration> reachOf(String label) {
    return matchers.stream()
        .filter(mark -> mark.label().equals(label) && mark.value().matches("\\d{1,12}"))
        .map(mark -> Duration.ofMillis(Long.parseLong(mark.value())))
        .findFirst();
  }

  /** Returns the matchers but for the marks of partial windows. */
  public List<LabelMatcher> tests() {
    return matchers.stream()
        .filter(matcher -> !matcher.label().equals(PARTIAL) && !matcher.label().equals(RESTARTED))
        .toList();
  }

  private SeriesSelector with(LabelMatcher mark, Duration ago) {
    return new SeriesSelector(
        metric, Stream.concat(tests().stream(), Stream.of(mark)).toList(), ago);
  }

  /** Whether it {@linkplain #preferringGauge asks for the gauge} of a server with these labels. */
  public boolean prefersGaugeOf(Set<String> serverLabels) {
    return matchers.stream()
        .filter(SeriesSelector::isMark)
        .map(matcher -> Stream.of(matcher.value().split(" ", -1)).skip(1).toList())
        .anyMatch(serverLabels::containsAll);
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
    return matcher.kind() == LabelMatcher.Kind.NOT_EQUAL && matcher.label().equals(GAUGE);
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
