package io.leeway.agent.series.graph;

import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Loss;
import io.leeway.agent.series.SeriesTests;
import io.leeway.agent.series.value.Origins;
import io.leeway.agent.series.value.WorkBudget;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a leaf takes from each feed, and what it does with it.
 *
 * @param isGauge whether the server has a gauge of the metric's name
 */
record Selection(LeafPlan plan, boolean isGauge, Labels server, WorkBudget budget) {

  private static final String BUCKET = LeafPlan.BUCKET;
  private static final String EXPORTED = "exported_";

  /** Some series, and the index of each among those that were offered. */
  @SuppressWarnings("ArrayRecordComponent") // These are never compared, and never changed.
  record Matches(List<Labels> series, int[] indexes) {}

  Selection withServer(Labels other) {
    return new Selection(plan, isGauge, other, budget);
  }

  /** Returns the selector itself, or a function of its window. */
  ServerExpression expression() {
    return plan.expression;
  }

  SeriesSelector selector() {
    return plan.selector;
  }

  /** Returns whether it would select the same series if the server had other labels. */
  boolean isUnaffectedBy(Labels other) {
    return plan.selector.matchers().stream()
        .flatMap(
            test -> Stream.iterate(test.label(), name -> !name.isEmpty(), Selection::unexported))
        .allMatch(name -> server.get(name).equals(other.get(name)));
  }

  /**
   * Returns the labels that a selected series would have if the server had other labels. It returns
   * null if a label of its own may have been renamed for one that the server gains or loses.
   */
  @Nullable Labels relabelled(Labels series, FeedConfig feed, Labels other) {
    Labels before = feed.labels().from(server);
    Labels after = feed.labels().from(other);
    Labels own = series.keeping(name -> before.get(name).isEmpty());
    Labels renamed =
        own.keeping(
            name ->
                Stream.iterate(unexported(name), bare -> !bare.isEmpty(), Selection::unexported)
                    .anyMatch(bare -> before.get(bare).isEmpty() != after.get(bare).isEmpty()));
    return renamed.size() > 0 ? null : own.from(after);
  }

  /** Returns the empty text for a name without the prefix. */
  private static String unexported(String name) {
    return name.startsWith(EXPORTED) ? name.substring(EXPORTED.length()) : "";
  }

  String metric() {
    return plan.metric;
  }

  /**
   * Says whether a feed can affect the selection. It cannot if its labels or the server's rule out
   * every series that it could have, unless those series would hide a gauge.
   */
  boolean mayFindAnyIn(FeedConfig feed) {
    return mayFindAny(feed.mayHave(), feed.labels());
  }

  private boolean mayFindAny(Predicate<String> metrics, Labels ofInput) {
    return metrics.test(metric())
        && (isGauge
            || plan.selector.matchers().isEmpty()
            || SeriesTests.mayFindAny(plan.selector, ofInput.from(server)));
  }

  SeriesTests testsIn(FeedConfig feed) {
    return SeriesTests.of(plan.selector, feed.labels().from(server));
  }

  /** Says whether the selector requires a label that the feed adds, as it does {@code job}. */
  boolean requiresLabelOf(FeedConfig feed) {
    return plan.selector.matchers().stream()
        .filter(matcher -> !feed.labels().get(matcher.label()).isEmpty())
        .anyMatch(matcher -> !matcher.compile(steps -> {}).test(""));
  }

  /**
   * Returns the series that match, with all their labels. Returns null if a test of {@code bucket}
   * could mean either a histogram's edges or its own label of that name.
   *
   * @param origins for each series its index when it was last offered, or -1 if it is untested
   * @param outcomes by those indexes, the labels of the series that matched
   */
  @Nullable Matches select(
      List<Labels> offered, FeedConfig feed, int[] origins, @Nullable Labels[] outcomes) {
    Labels origin = feed.originOn(server);
    Predicate<Labels> matches = compile();
    List<Labels> selected = new ArrayList<>(offered.size());
    int[] indexes = new int[offered.size()];
    for (int i = 0; i < offered.size(); i++) {
      Labels labels = origins[i] < 0 ? null : outcomes[origins[i]];
      if (origins[i] < 0) {
        labels = offered.get(i).withNormalNumbers().from(origin);
        budget.spend(labels.size() + plan.selector.matchers().size());
        if (plan.testsBucket && hasDisplacedBucket(labels)) {
          return null;
        }
        labels = matches.test(labels) ? labels : null;
      }
      if (labels != null) {
        indexes[selected.size()] = i;
        selected.add(labels);
      }
    }
    return new Matches(selected, Arrays.copyOf(indexes, selected.size()));
  }

  /**
   * Returns the indexes of those series that match, among some that have all their labels.
   *
   * @param passed the indexes that it returned for the list that was tested before
   */
  int[] indexesAmong(Labels[] series, Labels[] tested, int[] passed) {
    int[] origins = Origins.of(series, tested);
    Predicate<Labels> matches = compile();
    budget.spend(series.length);
    int[] indexes = new int[series.length];
    int count = 0;
    for (int i = 0; i < series.length; i++) {
      if (origins[i] < 0 ? matches.test(series[i]) : Arrays.binarySearch(passed, origins[i]) >= 0) {
        indexes[count++] = i;
      }
    }
    return Arrays.copyOf(indexes, count);
  }

  /** Names its state in a checkpoint. An offset that was saved without stretches is of no use. */
  String savedName() {
    return plan.expression.text() + (plan.selector.offset().isZero() ? "" : " in stretches");
  }

  boolean mayHaveSuffered(Loss loss) {
    return reachUs() > 0 && mayFindAny(loss.metrics(), loss.labels());
  }

  /** How far back it looks. */
  long reachUs() {
    return plan.reachUs;
  }

  /** Returns the length of its window, or 0 if it has none. */
  long windowUs() {
    return plan.windowUs;
  }

  /** Whether an exponential bucket's edges have taken the name of one of the series' own labels. */
  private static boolean hasDisplacedBucket(Labels labels) {
    return labels.get(BUCKET).contains(",") && !labels.get(EXPORTED + BUCKET).isEmpty();
  }

  /** Makes a test of all the matchers, for one pass over some series. */
  Predicate<Labels> compile() {
    Predicate<Labels> matches = labels -> true;
    for (int i = 0; i < plan.tests.size(); i++) {
      Predicate<Labels> test = plan.tests.get(i).begin(budget);
      matches = i == 0 ? test : matches.and(test);
    }
    return matches;
  }
}
