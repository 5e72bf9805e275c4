package io.leeway.agent.series;

import static io.leeway.agent.series.StoreFixture.over;
import static io.leeway.agent.series.StoreFixture.sum;
import static io.leeway.protocol.expression.WindowCall.Function.INCREASE;
import static io.leeway.protocol.expression.WindowCall.Function.MAX_OVER_TIME;
import static io.leeway.protocol.expression.WindowCall.Function.RATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.value.MetricNames;
import io.leeway.protocol.datagram.ForgottenValues;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.expression.WindowCall;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows that reach back to a time which the agent did not see. */
class LostSamplesTest {
  /** One run of an agent, with a page and a pushed input. */
  private static final class Run extends StoreFixture {
    final Feed pushed = store.addFeed(EXPORTER.withLabels(Labels.of("job", "pushed")));

    Run() {
      feed.close();
      feed = store.addFeed(EXPORTER.withLabels(Labels.of("job", "page")));
      feed.outlastRestartsAs("page");
    }

    void pass(int seconds, String... page) {
      for (int i = 0; i < seconds; i++) {
        scrape(page);
        pushed.publish(Scrape.EMPTY, nowUs);
      }
    }

    Run restart() {
      Run next = new Run();
      next.nowUs = nowUs + 2_000_000;
      next.store.restore(store.save());
      return next;
    }
  }

  private final Run run = new Run();

  @Test
  void aServerThatTurnsOutNotToBeNewMayHaveLostAnyMetric() {
    ServerExpression peak = ofJob("page", MAX_OVER_TIME, 100);
    run.store.onNewId();
    run.want(peak);
    run.pass(10, "y 1");

    run.store.onOldId();

    assertThat(run.read(peak)).isEqualTo("NOT_EVALUATED");
    run.pass(10, "y 1");
    assertThat(run.read(peak)).isEqualTo("WINDOW_FILLING");
  }

  @Test
  void aServerThatTurnsOutNotToBeNewKeepsItsFullWindows() {
    ServerExpression peak = ofJob("page", MAX_OVER_TIME, 1_200);
    run.store.onNewId();
    run.want(peak);
    run.pass(1_300, "x 1");

    run.store.onOldId();

    run.pass(1, "x 1");
    assertThat(run.read(peak)).isEqualTo("1.0");
  }

  @Test
  void aPeakDoesNotBridgeARestartThoughTheFirstScrapeWithholdsItsMetric() {
    ServerExpression peak = ofJob("page", MAX_OVER_TIME, 100);
    run.pass(200, "x 0");
    Run next = run.restart();
    next.want(peak);
    next.feed.publish(new Scrape.Builder(any -> true).withhold("x").build(), next.nowUs);

    next.pass(90, "x 1");
    assertThat(next.read(peak)).isEqualTo("WINDOW_FILLING");
    next.pass(15, "x 1");
    assertThat(next.read(peak)).isEqualTo("1.0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMetricThatWasNeverHeardMayHaveBeenInDroppedDatagrams(boolean isStanding) {
    LabelMatcher job = new LabelMatcher("job", LabelMatcher.Kind.EQUAL, "page");
    ServerExpression ofPage =
        sum(WindowCall.of(RATE, SeriesSelector.of("y", job), Duration.ofSeconds(100)));
    Consumer<Run> ask = it -> it.want(over(INCREASE, 100), ofPage);
    if (isStanding) {
      ask.accept(run);
    }
    run.pass(200, "y 1");
    run.pushed.forgetHistory();
    run.pass(5, "y 1");
    ask.accept(run);

    run.pass(90, "y 1");
    assertThat(run.read(over(INCREASE, 100))).isEqualTo("WINDOW_FILLING");
    assertThat(run.read(ofPage)).isEqualTo("0.0");
    run.pass(10, "y 1");
    assertThat(run.read(over(INCREASE, 100))).isEmpty();
  }

  @Test
  void aMetricThatWasNeverHeardMayHaveBeenPushedDuringARestart() {
    run.pass(200, "y 1");
    Run next = run.restart();
    next.want(over(INCREASE, 100), ofJob("page", INCREASE, 100));

    next.pass(90, "y 1");
    assertThat(next.read(over(INCREASE, 100))).isEqualTo("WINDOW_FILLING");
    assertThat(next.read(ofJob("page", INCREASE, 100))).isEmpty();
    next.pass(15, "y 1");
    assertThat(next.read(over(INCREASE, 100))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEarlierRunWithNoCheckpointMayHaveHadOtherInputs(boolean restartsCleanlyToo) {
    ServerExpression ofOldJob = ofJob("old", MAX_OVER_TIME, 100);
    ServerExpression elsewhere = labelled("site", "fra", MAX_OVER_TIME, 100);
    run.pass(20, "x 1");
    Run last = restartsCleanlyToo ? run.restart() : run;
    last.want(ofOldJob, elsewhere);

    last.pass(70, "x 1");
    assertThat(last.read(ofOldJob)).isEqualTo("WINDOW_FILLING");
    assertThat(last.read(elsewhere)).isEmpty();
    last.pass(15, "x 1");
    assertThat(last.read(ofOldJob)).isEmpty();
  }

  @Test
  void aNewWindowKnowsOfAnInputThatWasRemovedLongAgo() {
    run.pass(4_000, "y 1");
    try (Feed removed = run.store.addFeed(StoreFixture.EXPORTER)) {
      removed.publish(StoreFixture.scrapeOf("x 1000"), run.nowUs);
    }
    run.pass(3_000, "y 1");
    run.want(over(MAX_OVER_TIME, 3_600));

    run.pass(5, "y 1");
    assertThat(run.read(over(MAX_OVER_TIME, 3_600))).isEqualTo("WINDOW_FILLING");
    run.pass(600, "y 1");
    assertThat(run.read(over(MAX_OVER_TIME, 3_600))).isEmpty();
  }

  @Test
  void anOffsetDoesNotLengthenTheGapThatItsWindowBridges() {
    SeriesSelector earlier = new SeriesSelector("x", List.of(), Duration.ofSeconds(70));
    ServerExpression rate = sum(WindowCall.of(RATE, earlier, Duration.ofSeconds(20)));
    run.want(rate);
    for (int second = 0; second < 200; second++) {
      run.pass(1, "x " + 1_000 * second);
    }
    run.nowUs += 14_000_000;

    for (int second = 0; second < 100; second++) {
      run.pass(1, "x " + 1_000 * second);
      assertThat(run.read(rate)).isIn("1000.0", "WINDOW_FILLING", "INPUT_FAILED");
    }
    assertThat(run.read(rate)).isEqualTo("1000.0");
  }

  @Test
  void aPagesMetricThatWasOncePushedMayAlsoHaveBeenInDroppedDatagrams() {
    run.want(over(INCREASE, 100));
    try (Feed sender = run.store.addFeed(StoreFixture.EXPORTER)) {
      sender.publish(StoreFixture.scrapeOf("x 1"), run.nowUs);
    }
    run.pass(4_000, "x 1");
    assertThat(run.read(over(INCREASE, 100))).isEqualTo("[job, page]=0.0");

    run.pushed.forgetHistory();
    run.pass(20, "x 1");

    assertThat(run.read(over(INCREASE, 100))).isEqualTo("WINDOW_FILLING");
  }

  @ParameterizedTest
  @CsvSource({
    "app_*, x 1, '[job, page]=0.0'",
    "x*, x 1, WINDOW_FILLING",
    "app_*, y 1, WINDOW_FILLING"
  })
  void aDropSparesAPagesMetricThatIsSaidNotToBePushed(String pushed, String page, String expected) {
    run.want(over(INCREASE, 100));
    run.pass(200, page);
    run.pushed.forgetHistory(new MetricNames(List.of(pushed)));
    run.pass(20, page);

    assertThat(run.read(over(INCREASE, 100))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "'', node_x 1, node_exporter_build_info 1, 0.0",
    "page, node_x 1, y 1, 0.0",
    "'', node_x 1, redis_exporter_build_info 1, 0.0",
    "'', node_y 1, node_exporter_build_info 1, WINDOW_FILLING",
    "page, node_y 1, y 1, WINDOW_FILLING"
  })
  void aDropSparesAPagesOwnSeries(String job, String line, String beside, String expected) {
    ServerExpression standing = increaseOfNodeX(job, 100);
    ServerExpression later = increaseOfNodeX(job, 90);
    Feed statsd = run.store.addFeed(StoreFixture.EXPORTER.gainingMetricsUnread());
    run.want(standing);
    for (int second = 0; second < 220; second++) {
      if (second == 200) {
        statsd.forgetHistory();
      }
      run.pass(1, line, beside);
      statsd.publish(Scrape.EMPTY, run.nowUs);
      if (second == 210) {
        run.want(standing, later);
      }
    }

    assertThat(run.read(standing)).isEqualTo(expected);
    assertThat(run.read(later)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "page"})
  void aNameThatIsBothPushedAndOnAPageCountsBothAndOutlastsNoDrop(String job) {
    ServerExpression increase = increaseOfNodeX(job, 100);
    Feed statsd = run.store.addFeed(StoreFixture.EXPORTER.gainingMetricsUnread());
    run.want(increase);
    for (int second = 0; second < 140; second++) {
      if (second == 120) {
        assertThat(run.read(increase)).startsWith("297.0..300.0");
        statsd.forgetHistory();
      }
      run.pass(1, "node_x " + second, "node_exporter_build_info 1");
      Labels labels = Labels.of("job", "page", "via", "statsd");
      statsd.publish(statsd.newScrape().add("node_x", labels, 2 * second).build(), run.nowUs);
    }

    assertThat(run.read(increase)).isEqualTo("WINDOW_FILLING");
  }

  @Test
  void aDropIsNoLongerSparedOnceThePagesNameTurnsOutToBePushed() {
    run.want(over(INCREASE, 100));
    run.pass(200, "x 1");
    run.pushed.forgetHistory();
    run.pass(20, "x 1");
    run.pushed.publish(StoreFixture.scrapeOf("x 1"), run.nowUs + 1);
    run.pass(20, "x 1");

    assertThat(run.read(over(INCREASE, 100))).isEqualTo("WINDOW_FILLING");
  }

  @Test
  void aPagesRateOutlastsADrop() {
    run.want(over(INCREASE, 100));
    run.pass(200, "x 1");
    run.pushed.forgetHistory();
    run.pass(20, "x 1");

    assertThat(run.read(over(INCREASE, 100))).isEqualTo("[job, page]=0.0");
  }

  @ParameterizedTest
  @CsvSource({
    "200, NOT_EVALUATED, 1.0",
    "200, TOO_MANY_SERIES, TOO_MANY_SERIES",
    "0, NOT_EVALUATED, NOT_EVALUATED"
  })
  void aPagesValueIsKnownWhileSendersAreAwaitedAfterADrop(
      int heardS, Unknown ofOthers, String expected) {
    ServerExpression total = sum(SeriesSelector.of("x"));
    run.want(total);
    run.pass(heardS, "x 1");
    run.pushed.forgetHistory();

    run.scrape("x 1");
    run.pushed.publish(run.pushed.newScrape().othersUnknown(ofOthers).build(), run.nowUs);

    assertThat(run.read(total)).isEqualTo(expected);
  }

  @Test
  void aPagesRateOutlastsACleanRestartBesideAPushedInput() {
    run.pass(200, "x 1");
    run.pushed.closeUnread();
    Run next = run.restart();
    next.want(over(INCREASE, 100));
    next.pass(3, "x 1");

    assertThat(next.read(over(INCREASE, 100))).isEqualTo("[job, page]=0.0");
  }

  @ParameterizedTest
  @CsvSource({"2, 1.0", "17, 1.0", "25, WINDOW_FILLING"})
  void aMeanOutlastsACleanRestartThatSkipsNoRead(int pauseS, String expected) {
    ServerExpression mean = ofJob("page", WindowCall.Function.AVG_OVER_TIME, 300);
    Consumer<Run> slowDown =
        it -> {
          it.feed.readEvery(Duration.ofSeconds(15));
          it.feed.standFor(Duration.ofSeconds(30));
        };
    slowDown.accept(run);
    for (int read = 0; read < 40; read++) {
      run.nowUs += 14_000_000;
      run.pass(1, "x 1");
    }
    run.nowUs += pauseS * 1_000_000L;
    Run next = run.restart();
    slowDown.accept(next);
    next.want(mean);
    next.pass(1, "x 1");

    assertThat(next.read(mean)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "AVG_OVER_TIME, true, 100, 1.0",
    "AVG_OVER_TIME, true, 3000, 1.0",
    "AVG_OVER_TIME, false, 100, WINDOW_FILLING",
    "DERIV, true, 3000, 0.0",
    "SUM_OVER_TIME, true, 100, WINDOW_FILLING",
    "COUNT_OVER_TIME, true, 100, WINDOW_FILLING",
    "MAX_OVER_TIME, true, 100, WINDOW_FILLING"
  })
  void aServerIsSoonBackInAMeanAfterACleanRestartIfItsQueryAllowsPartialWindows(
      WindowCall.Function function, boolean isAllowed, int windowS, String expected) {
    SeriesSelector x = SeriesSelector.of("x");
    Duration window = Duration.ofSeconds(windowS);
    ServerExpression mean =
        sum(WindowCall.of(function, isAllowed ? x.allowingPartial() : x, window));
    ServerExpression partial = sum(x.whileRestarted(window));
    run.want(mean, partial);
    run.pass(2 * windowS, "x 1");
    assertThat(run.read(partial)).isEmpty();
    Run next = run.restart();
    next.want(mean, partial);
    next.pass(3, "x 1");

    assertThat(next.read(mean)).isEqualTo(expected);
    assertThat(next.read(partial)).isEqualTo("1.0");
    next.pass(windowS, "x 1");
    assertThat(next.read(partial)).isEmpty();
  }

  @Test
  void aMeanThatLacksTheSamplesOfARestartEndsNoPage() {
    SeriesSelector x = SeriesSelector.of("x").allowingPartial();
    ServerExpression mean =
        sum(WindowCall.of(WindowCall.Function.AVG_OVER_TIME, x, Duration.ofSeconds(100)));
    run.pass(200, "x 1");
    Run next = run.restart();
    next.want(mean);

    next.pass(95, "x 1");
    assertThat(next.store.readForgotten(mean, 0)).isEqualTo(ForgottenValues.UNKNOWN);
    next.pass(10, "x 1");
    assertThat(next.store.readForgotten(mean, 0)).isEqualTo(ForgottenValues.NONE);
  }

  @ParameterizedTest
  @CsvSource({
    "CHANGES, GREATER, 0, 100, true",
    "CHANGES, GREATER, 0, 3000, true",
    "CHANGES, GREATER, 1, 100, false",
    "CHANGES, LESS, 5, 100, false",
    "RESETS, GREATER, 0, 100, true",
    "MAX_OVER_TIME, GREATER, 8, 3000, true",
    "MAX_OVER_TIME, LESS, 20, 100, false",
    "MIN_OVER_TIME, LESS, 2, 100, true",
    "MIN_OVER_TIME, GREATER, 0, 100, false"
  })
  void aConditionHoldsAcrossACleanRestartOnlyIfNoLostSampleCouldUndoIt(
      WindowCall.Function function, Operator test, double level, int windowS, boolean holds) {
    WindowCall call = WindowCall.of(function, SeriesSelector.of("x"), Duration.ofSeconds(windowS));
    ServerExpression condition =
        new Aggregation(
            Aggregation.Function.MAX, LabelChoice.ALL, Binary.of(test, call, new Constant(level)));
    run.want(condition, sum(call));
    run.pass(2 * windowS, "x 9");
    Run next = run.restart();
    next.want(condition, sum(call));
    next.pass(3, "x 1");

    assertThat(next.read(condition)).matches(holds ? ".job, page.=.*\\d" : "WINDOW_FILLING");
    assertThat(next.read(sum(call))).isEqualTo("WINDOW_FILLING");
    next.pass(windowS * 11 / 10, "x 1");
    assertThat(next.read(sum(call))).matches("[01].0");
  }

  @ParameterizedTest
  @CsvSource({"y 1, y 1, ''", "x 1, y 1, WINDOW_FILLING", "y 1, x 1, WINDOW_FILLING"})
  void aPageThatLacksAMetricOnBothSidesOfACleanRestartIsNotMissingFromItsMean(
      String before, String after, String expected) {
    ServerExpression mean = ofJob("page", WindowCall.Function.AVG_OVER_TIME, 100);
    run.pass(200, before);
    Run next = run.restart();
    next.want(mean);
    next.pass(3, after);

    assertThat(next.read(mean)).isEqualTo(expected);
  }

  @Test
  void aMetricThatIsPushedToOneInputMayHaveBeenInAnothersDroppedDatagrams() {
    Feed other = run.store.addFeed(StoreFixture.EXPORTER.gainingMetricsUnread());
    run.want(over(INCREASE, 100));
    for (int second = 0; second < 310; second++) {
      if (second == 200) {
        run.pushed.forgetHistory();
      }
      run.pass(1, "y 1");
      other.publish(StoreFixture.scrapeOf("x 1"), run.nowUs);
      if (second >= 200 && second < 290) {
        assertThat(run.read(over(INCREASE, 100))).isEqualTo("WINDOW_FILLING");
      }
    }
    assertThat(run.read(over(INCREASE, 100))).isEqualTo("0.0");
  }

  @Test
  void aRateThatIsStillPartialKeepsItsSamplesThroughARestart() {
    ServerExpression rate =
        sum(WindowCall.of(RATE, StoreFixture.X.allowingPartial(), Duration.ofSeconds(1_500)));
    run.store.onNewId();
    run.want(rate);
    run.pass(1_400, "x 1");
    Run next = run.restart();
    next.want(rate);
    next.pass(110, "x 1");

    assertThat(next.read(rate)).isEqualTo("0.0");
  }

  private static ServerExpression increaseOfNodeX(String job, int seconds) {
    SeriesSelector selector =
        job.isEmpty()
            ? SeriesSelector.of("node_x")
            : SeriesSelector.of("node_x", new LabelMatcher("job", LabelMatcher.Kind.EQUAL, job));
    return sum(WindowCall.of(INCREASE, selector, Duration.ofSeconds(seconds)));
  }

  private static ServerExpression ofJob(String job, WindowCall.Function function, int seconds) {
    return labelled("job", job, function, seconds);
  }

  private static ServerExpression labelled(
      String label, String value, WindowCall.Function function, int seconds) {
    SeriesSelector selector =
        SeriesSelector.of("x", new LabelMatcher(label, LabelMatcher.Kind.EQUAL, value));
    return sum(WindowCall.of(function, selector, Duration.ofSeconds(seconds)));
  }
}
