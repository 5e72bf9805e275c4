package io.leeway.agent.series;

import static io.leeway.protocol.expression.WindowCall.Function.MAX_OVER_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.instrument.Histogram;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.ExpressionReading;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SeriesStoreTest extends StoreFixture {

  @Test
  void noSuchSeriesIsSaidOnlyOnceEveryInputThatCouldHaveItHasBeenRead() {
    Feed other = store.addFeed(EXPORTER);
    want(sum(X));
    scrape();
    assertThat(read(sum(X))).isEqualTo("NOT_EVALUATED");
    other.fail();
    assertThat(read(sum(X))).isEqualTo("INPUT_UNREAD");
    nowUs += 10;
    other.publish(Scrape.EMPTY, nowUs);
    assertThat(read(sum(X))).isEmpty();
  }

  @Test
  void aSelectorThatNamesAnUnreadInputsJobExpectsItsSeriesThere() {
    Feed db = store.addFeed(EXPORTER.withLabels(Labels.of("job", "db")));
    List<ServerExpression> selectors =
        List.of(
            SeriesSelector.of("x", new LabelMatcher("job", LabelMatcher.Kind.EQUAL, "db")),
            SeriesSelector.of("x", new LabelMatcher("job", LabelMatcher.Kind.MATCHES, "db|web")),
            SeriesSelector.of("x", new LabelMatcher("job", LabelMatcher.Kind.NOT_EQUAL, "web")));
    want(selectors.toArray(ServerExpression[]::new));
    scrape();
    db.fail();
    assertThat(selectors.stream().map(this::read))
        .containsExactly("INPUT_FAILED", "INPUT_FAILED", "INPUT_UNREAD");
  }

  @Test
  void anInputThatFailsOrHangsSpoilsOnlyTheMetricsThatItHad() {
    Feed other = store.addFeed(EXPORTER);
    want(X, Y);
    other.publish(scrapeOf("y 2"), nowUs);
    scrape("x 1");
    assertThat(read(Y)).isEqualTo("2.0");
    scrape("x 1");
    assertThat(read(Y)).isEqualTo("INPUT_FAILED");
    other.fail();
    scrape("x 1");
    assertThat(read(X)).isEqualTo("1.0");
    assertThat(read(Y)).isEqualTo("INPUT_FAILED");
  }

  @Test
  void anInputThatFailsAfterAnEmptyPageStillSpoilsTheMetricsThatItHad() {
    Feed other = store.addFeed(EXPORTER);
    want(sum(X));
    other.publish(scrapeOf("x k b 1"), nowUs);
    other.publish(Scrape.EMPTY, nowUs + 1);
    other.fail();
    scrape("x k a 1");
    assertThat(read(sum(X))).isEqualTo("INPUT_FAILED");
  }

  @Test
  void anInputThatHasNeverHadAMetricMayHaveAnyOnlyWhileItIsDown() {
    want(sum(X));
    scrape();
    feed.fail();
    assertThat(read(sum(X))).isEqualTo("INPUT_FAILED");
    scrape();
    assertThat(read(sum(X))).isEmpty();
  }

  @Test
  void labelsThatClashAreRenamedApart() {
    feed.close();
    feed = store.addFeed(EXPORTER.withLabels(Labels.of("job", "web")));
    want(sum(X));
    scrape("x job a exported_job 1 1", "x job a exported_job 2 20", "x job a exported_job 3 300");
    assertThat(read(sum(X))).isEqualTo("321.0");
  }

  @Test
  void seriesThatCannotBeToldApartAreNeitherMergedNorDropped() {
    ServerExpression each = new Aggregation(Aggregation.Function.MAX, LabelChoice.ALL, X);
    Feed other = store.addFeed(EXPORTER);
    want(each, sum(X), sum(Y));
    other.publish(scrapeOf("x 100"), nowUs);
    scrape("x 1", "y 1", "y 2");
    assertThat(read(each)).isEqualTo("AMBIGUOUS");
    assertThat(read(sum(X))).isEqualTo("101.0");
    assertThat(read(sum(Y))).isEqualTo("AMBIGUOUS");
  }

  @Test
  void aTestOfBucketIsUnknownWhereEdgesHaveTakenThatName() {
    ServerExpression ambiguous = sum(allBut("x", "bucket"));
    ServerExpression renamed = sum(allBut("x", "exported_bucket"));
    ServerExpression counted = sum(allBut("x_count", "bucket"));
    want(ambiguous, renamed, counted);
    Scrape.Builder scrape = new Scrape.Builder(feed::wants);
    for (String store : List.of("photos", "backups")) {
      Histogram histogram = new Histogram("x", Labels.of("bucket", store));
      histogram.observe(0.02);
      histogram.collect(scrape);
    }
    feed.publish(scrape.build(), nowUs);

    assertThat(read(ambiguous)).isEqualTo("AMBIGUOUS");
    assertThat(read(renamed)).isEqualTo("1.0");
    assertThat(read(counted)).isEqualTo("1.0");
  }

  private static SeriesSelector allBut(String metric, String label) {
    return SeriesSelector.of(
        metric, new LabelMatcher(label, LabelMatcher.Kind.NOT_EQUAL, "backups"));
  }

  @Test
  void aGaugeStaysHiddenWhenASelectorRulesOutTheInputThatHidesIt() {
    feed.close();
    feed = store.addFeed(EXPORTER.withLabels(Labels.of("job", "web")));
    Feed gauges = store.addFeedOfGauges(EXPORTER);
    ServerExpression others =
        SeriesSelector.of("x", new LabelMatcher("job", LabelMatcher.Kind.NOT_EQUAL, "web"));
    want(others);
    gauges.publish(scrapeOf("x 3"), nowUs);
    scrape("x k a 3");
    assertThat(read(others)).isEmpty();
  }

  @Test
  void largeExpressionsDoNotTakeASelectorAwayFromASmallOne() {
    List<ServerExpression> all = new ArrayList<>(List.of(sum(X)));
    for (int i = 0; i < 10; i++) {
      ServerExpression nest = X;
      for (int depth = 0; depth < 30; depth++) {
        nest = Binary.of(Operator.ADD, nest, new Constant(i));
      }
      all.add(sum(nest));
    }
    store.setExpressions(all);
    scrape(manySeries(5_000));
    assertThat(read(sum(X))).isEqualTo("5000.0");
    assertThat(all.stream().map(this::read)).contains("TOO_MANY_SERIES");
  }

  @Test
  void costlyPatternsAreSuspendedAndLeaveTimeForOlderAndNewerExpressions() {
    ServerExpression older = sum(matching("a.*"));
    ServerExpression newer = sum(matching(".*b.*"));
    List<ServerExpression> costly =
        IntStream.range(0, 32).mapToObj(i -> sum(matching("(?:.*){200}" + i + "z"))).toList();
    store.setExpressions(
        Stream.of(List.of(older), costly, List.of(newer)).flatMap(List::stream).toList());
    for (int second = 0; second < 12; second++) {
      String prefix = "x k a" + second + "b".repeat(20);
      scrape(IntStream.range(0, 1_000).mapToObj(k -> prefix + k + " 1").toArray(String[]::new));
      assertThat(read(older)).isEqualTo("1000.0");
    }
    assertThat(read(newer)).isEqualTo("1000.0");
    assertThat(costly.stream().map(this::read)).containsOnly("TOO_MUCH_WORK");
  }

  @Test
  void anInputThatWasNeverReadHasNoBearingOnAnotherJob() {
    store.addFeed(EXPORTER.withLabels(Labels.of("job", "dead")));
    ServerExpression alive =
        SeriesSelector.of("x", new LabelMatcher("job", LabelMatcher.Kind.NOT_EQUAL, "dead"));
    want(alive, X);
    scrape("x 1");
    assertThat(read(alive)).isEqualTo("1.0");
    assertThat(read(X)).isEqualTo("NOT_EVALUATED");
  }

  @Test
  void aMetricThatWasSkippedIsUnknownAndNotAbsent() {
    assertThat(feed.wants("x")).isFalse();
    want(X);
    feed.publish(
        new Scrape.Builder(metric -> false, metric -> false, 1_000)
            .add("x", Labels.NONE, 1)
            .build(),
        nowUs);
    assertThat(read(X)).isEqualTo("NOT_EVALUATED");
    assertThat(feed.wants("x")).isTrue();
  }

  @Test
  void aDeclaredGaugeCountsOnlyWhereNoInputHasAMetricOfItsName() {
    Feed gauges = store.addFeedOfGauges(EXPORTER);
    want(sum(X), sum(Y));
    gauges.publish(scrapeOf("x 3", "y 5"), nowUs);
    scrape("x k a 1", "x k b 2");
    assertThat(read(sum(X))).isEqualTo("3.0");
    assertThat(read(sum(Y))).isEqualTo("5.0");
  }

  @Test
  void aScrapeDuringTheDoubtAboutAnInstantGivesBothItsValuesAndDoubtfulKeys() {
    want(sum(X, "k"));
    scrape("x k a 1", "x k b 2");
    scrape("x k a 3", "x k c 4");

    assertThat(text(store.read(sum(X, "k"), nowUs - 5, nowUs + 5)))
        .isEqualTo("[a]=1.0..3.0 [c]=4.0? [b]=2.0?");
    assertThat(text(store.read(sum(X, "k"), nowUs - 9, nowUs - 5))).isEqualTo("[a]=1.0 [b]=2.0");
    assertThat(text(store.read(sum(X, "k"), 0, nowUs - 5))).isEqualTo("NOT_EVALUATED");
  }

  @Test
  void anExplosionOfOneMetricsLabelsSpoilsNoOtherAndEndsWithIt() {
    want(sum(X), sum(Y));
    scrape(manySeries(SeriesLimits.SERIES_PER_METRIC + 1));
    assertThat(read(sum(X))).isEqualTo("TOO_MANY_SERIES");
    assertThat(read(sum(Y))).isEqualTo("7.0");
    scrape(manySeries(SeriesLimits.SERIES_PER_METRIC));
    assertThat(read(sum(X))).isEqualTo("5000.0");
  }

  @Test
  void tooManyKeysSpoilOnlyTheGroupedExpression() {
    want(sum(X), sum(X, "k"));
    scrape(manySeries(ExpressionReading.MAX_KEYS + 1));
    assertThat(read(sum(X, "k"))).isEqualTo("TOO_MANY_KEYS");
    assertThat(read(sum(X))).isEqualTo(ExpressionReading.MAX_KEYS + 1 + ".0");
  }

  @Test
  void whenHistoryOutgrowsMemoryTheNewestLargeExpressionsAreSuspendedUntilThereIsRoom() {
    List<ServerExpression> large =
        IntStream.range(54, 64).mapToObj(window -> sum(over(MAX_OVER_TIME, window))).toList();
    ServerExpression small = WindowCall.of(WindowCall.Function.RATE, Y, Duration.ofSeconds(1));
    store.setExpressions(Stream.concat(large.stream(), Stream.of(small)).toList());
    Scrape page = scrapeOf(manySeries(4_000));
    Set<String> newest = new HashSet<>();
    for (int second = 0; second < 70; second++) {
      feed.publish(page, nowUs += 1_000_000);
      newest.add(read(large.get(9)));
    }
    assertThat(newest).containsOnly("WINDOW_FILLING", "TOO_MANY_SERIES");
    // Each holds 4,000 series of about 66 intervals and their results: over an eighth of the limit.
    assertThat(large.subList(0, 7).stream().map(this::read)).containsOnly("4000.0");
    assertThat(large.subList(7, 10).stream().map(this::read))
        .isSubsetOf("WINDOW_FILLING", "TOO_MANY_SERIES");
    assertThat(read(small)).isEqualTo("0.0");

    want(large.get(9));
    for (int second = 0; second < 80; second++) {
      feed.publish(page, nowUs += 1_000_000);
    }
    assertThat(read(large.get(9))).isEqualTo("4000.0");
  }

  @Test
  void labelsThatAnExpressionMakesAreChargedToIt() {
    List<ServerExpression> all = new ArrayList<>();
    for (int i = 0; i < 16; i++) {
      all.add(sum(new LabelReplace(X, "t" + i, "a".repeat(700) + "$1", "k", "(.*)")));
    }
    store.setExpressions(all);
    Scrape page = scrapeOf(manySeries(3_000));
    Set<String> results = new HashSet<>();
    for (int step = 0; step < 20; step++) {
      feed.publish(page, nowUs += 100_000_000);
      all.forEach(expression -> results.add(read(expression)));
    }
    assertThat(results).contains("3000.0", "TOO_MANY_SERIES");
  }

  private static ServerExpression matching(String pattern) {
    return SeriesSelector.of("x", new LabelMatcher("k", LabelMatcher.Kind.MATCHES, pattern));
  }

  private static String[] manySeries(int count) {
    return Stream.concat(
            IntStream.range(0, count).mapToObj(index -> "x k " + index + " 1"), Stream.of("y 7"))
        .toArray(String[]::new);
  }
}
