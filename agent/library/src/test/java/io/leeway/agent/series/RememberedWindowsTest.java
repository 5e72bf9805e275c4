package io.leeway.agent.series;

import static io.leeway.protocol.expression.WindowCall.Function.IDELTA;
import static io.leeway.protocol.expression.WindowCall.Function.INCREASE;
import static io.leeway.protocol.expression.WindowCall.Function.IRATE;
import static io.leeway.protocol.expression.WindowCall.Function.MAX_OVER_TIME;
import static io.leeway.protocol.expression.WindowCall.Function.RATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.leeway.agent.series.Scrape.Family;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.KeyedValue;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows that are filled from the recording, and windows that outlast a restart. */
class RememberedWindowsTest extends StoreFixture {
  private final StoreFixture next = new StoreFixture() {};

  RememberedWindowsTest() {
    feed.outlastRestartsAs("page");
    next.feed.outlastRestartsAs("page");
  }

  @ParameterizedTest
  @EnumSource
  void aNewWindowIsAtOnceWhatAStandingOneIs(WindowCall.Function function) {
    ServerExpression[] all = {
      call(function, 7, 0), call(function, 900, 0), call(function, 300, 600), sum(ago(900))
    };
    want(all);
    Random random = new Random(1);
    for (int second = 0; second < 1_500; second++) {
      publishUnevenly(second, random, List.of(this, next));
    }
    next.want(all);
    for (int second = 1_500; second < 1_600; second++) {
      publishUnevenly(second, random, List.of(this, next));
      assertSame(next, this, all);
    }
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.EXCLUDE,
      names = {"RATE", "INCREASE", "DELTA"})
  void aWindowThatNeedsEverySampleFillsAgainAfterARestart(WindowCall.Function function) {
    ServerExpression[] all = {
      call(function, 300, 0), call(function, 3_600, 0), call(function, 600, 1_800)
    };
    StoreFixture unbroken = new StoreFixture() {};
    want(all);
    unbroken.want(all);
    Random random = new Random(2);
    for (int second = 0; second < 4_000; second++) {
      publishUnevenly(second, random, List.of(this, unbroken));
    }
    restart();
    next.want(all);
    for (int second = 4_020; second < 7_900; second++) {
      publishUnevenly(second, random, List.of(next, unbroken));
      if (second >= 7_800) {
        assertSame(next, unbroken, all);
      } else if (second > 4_100 && second < 4_200) {
        int usable = function == IRATE || function == IDELTA ? 2 : 0;
        assertSame(next, unbroken, Arrays.copyOf(all, usable));
        assertThat(Arrays.stream(all).skip(usable).map(next::read)).containsOnly("WINDOW_FILLING");
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"RATE", "INCREASE", "DELTA"})
  void aRestartIsOnlyAGapToAWindowOfAnyLength(WindowCall.Function function) {
    ServerExpression[] all = {
      call(function, 300, 0), call(function, 3_600, 0), call(function, 600, 1_800), sum(ago(3_000))
    };
    StoreFixture unbroken = new StoreFixture() {};
    want(all);
    unbroken.want(all);
    Random random = new Random(2);
    for (int second = 0; second < 4_000; second++) {
      publishUnevenly(second, random, List.of(this, unbroken));
    }
    restart();
    for (int second = 4_020; second < 4_200; second++) {
      publishUnevenly(second, random, List.of(next, unbroken));
      if (second == 4_100) {
        next.want(all);
      } else if (second > 4_100) {
        assertSame(next, unbroken, all);
      }
    }
  }

  @Test
  void aCounterThatFirstAppearedInTheWindowCountsByItsCreation() {
    IntStream.range(0, 100).forEach(second -> scrape("y 1"));
    scrape("x 5", "x_created " + (wallUs() + 500_000) / 1e6);
    want(over(INCREASE, 60));
    scrape("x 6");

    assertThat(read(over(INCREASE, 60))).isEqualTo("6.0");
  }

  @Test
  void aSeriesThatIsAwayWhenAWindowIsFilledIsNotNewWhenItComesBack() {
    scrape("x 100");
    IntStream.range(0, 100).forEach(second -> scrape("y 1"));
    want(over(INCREASE, 10));
    scrape("y 1");
    scrape("x 107");

    assertThat(read(over(INCREASE, 10))).isEqualTo("0.0..7.0");
  }

  @Test
  void aNewExpressionDoesNotWaitForASlowInputsNextScrape() {
    count(this, 0, 100);
    want(over(RATE, 60), X);
    store.addFeedOfGauges(EXPORTER).publish(Scrape.EMPTY, nowUs);

    assertThat(read(over(RATE, 60))).isEqualTo("1.0");
    assertThat(read(X)).isEqualTo("99.0");
  }

  @Test
  void noWindowIsFilledAcrossWhatWouldHaveStartedItAgain() {
    count(this, 0, 100);
    feed.publish(
        new Scrape.Builder(feed::wants).unknown("x", Unknown.MALFORMED).build(), nowUs + 1);
    count(this, 100, 120);
    want(over(RATE, 60), over(RATE, 10));
    count(this, 120, 121);
    assertThat(read(over(RATE, 60))).isEqualTo("WINDOW_FILLING");
    assertThat(read(over(RATE, 10))).isEqualTo("1.0");

    feed.forgetHistory();
    want(over(RATE, 15));
    count(this, 121, 123);
    assertThat(read(over(RATE, 15))).isEqualTo("WINDOW_FILLING");
  }

  @Test
  void aNewWindowThatReachesBackToAClosedInputIsUnknown() {
    Feed other = store.addFeed(EXPORTER);
    count(this, 0, 100);
    other.publish(scrapeOf("x k b 1"), nowUs);
    other.close();
    count(this, 100, 130);
    want(over(RATE, 60), over(RATE, 10));
    count(this, 130, 131);

    assertThat(read(over(RATE, 60))).isEqualTo("INPUT_FAILED");
    assertThat(read(over(RATE, 10))).isEqualTo("1.0");
  }

  @Test
  void aWindowThatReachesBackToAnInputWhichTheRestartLostIsUnknown() {
    count(this, 0, 100);
    store.addFeed(EXPORTER).publish(scrapeOf("x k b 1"), nowUs);
    restart();
    next.want(over(RATE, 60));
    count(next, 105, 159);
    assertThat(next.read(over(RATE, 60))).isEqualTo("INPUT_FAILED");
    count(next, 159, 160);
    assertThat(next.read(over(RATE, 60))).isEqualTo("1.0");
  }

  @Test
  void afterACrashNeitherARateNorAPeakGoesOnAndBothComeBackExact() {
    List<ServerExpression> windows = List.of(over(RATE, 300), over(MAX_OVER_TIME, 300));
    count(this, 0, 400);
    next.nowUs = nowUs;
    next.store.restoreNotes(store.saveNotes());
    next.want(windows.get(0), windows.get(1));

    for (int second = 402; second < 695; second++) {
      count(next, second, second + 1);
      assertThat(windows).map(next::read).containsOnly("WINDOW_FILLING");
    }
    count(next, 695, 710);
    assertThat(windows).map(next::read).containsExactly("1.0", "709.0");
  }

  @Test
  void afterARestartARateGoesOnButAPeakThatMayHaveBeenLostIsUnknown() {
    count(this, 0, 400);
    restart();
    next.want(over(RATE, 300), over(MAX_OVER_TIME, 300), over(RATE, 60));
    count(next, 430, 432);

    assertThat(next.read(over(RATE, 300))).isEqualTo("1.0");
    assertThat(next.read(over(MAX_OVER_TIME, 300))).isEqualTo("WINDOW_FILLING");
    assertThat(next.read(over(RATE, 60))).isEqualTo("WINDOW_FILLING");
  }

  @Test
  void aMetricThatTheCheckpointLacksMayHavePeakedSince() {
    IntStream.range(0, 400).forEach(second -> scrape("y 1"));
    restart();
    next.want(over(MAX_OVER_TIME, 60), over(RATE, 300));
    next.nowUs += 20_000_000;
    next.scrape("y 1");
    assertThat(next.read(over(MAX_OVER_TIME, 60))).isEqualTo("WINDOW_FILLING");
    assertThat(next.read(over(RATE, 300))).isEmpty();

    IntStream.range(0, 60).forEach(second -> next.scrape("y 1"));
    assertThat(next.read(over(MAX_OVER_TIME, 60))).isEmpty();
  }

  @Test
  void withNoCheckpointAnyMetricMayHaveBeenThereBeforeTheStart() {
    ServerExpression[] all = {over(MAX_OVER_TIME, 60), over(INCREASE, 60), ago(60)};
    want(all);
    IntStream.range(0, 58).forEach(second -> scrape("y 1"));
    assertThat(Arrays.stream(all).map(this::read)).containsOnly("WINDOW_FILLING");

    IntStream.range(0, 3).forEach(second -> scrape("y 1"));
    assertThat(Arrays.stream(all).map(this::read)).containsOnly("");
  }

  @Test
  void anInputThatStartsAgainDoesNotStopTheRateOfAnothersMetric() {
    count(this, 0, 400);
    restart();
    next.want(over(RATE, 300));
    count(next, 410, 412);
    next.store.addFeed(EXPORTER).publish(scrapeOf("y 1"), next.nowUs);

    assertThat(next.read(over(RATE, 300))).isEqualTo("1.0");
  }

  @Test
  void aCounterThatTheCheckpointLacksMayHaveBeenSeenToRiseSince() {
    IntStream.range(0, 400).forEach(second -> scrape("y 1"));
    restart();
    next.want(over(INCREASE, 300));
    next.nowUs += 20_000_000;
    next.scrape("x 1000");
    next.scrape("x 1000");

    next.assertHolds(over(INCREASE, 300), 0);
    next.assertHolds(over(INCREASE, 300), 900);
  }

  @Test
  void theCheckpointOfACleanStopMayBeOlderThanAPeak() {
    count(this, 0, 400);
    restart();
    scrape("x 1000");
    next.want(over(MAX_OVER_TIME, 60));
    count(next, 404, 406);

    assertThat(next.read(over(MAX_OVER_TIME, 60))).isEqualTo("WINDOW_FILLING");
  }

  @Test
  void aLongWindowOutlastsTwoRestartsInARowAndTakesNewLabels() {
    ServerExpression bySite = sum(over(RATE, 3_600), "site");
    want(bySite);
    count(this, 0, 4_000);
    StoreFixture brief = new StoreFixture() {};
    brief.nowUs = nowUs;
    brief.store.restore(store.save());
    next.nowUs = nowUs;
    next.store.relabel(Map.of("site", "fra"));
    next.store.restore(brief.store.save());
    next.want(bySite);
    count(next, 4_010, 4_011);

    assertThat(next.read(bySite)).isEqualTo("[fra]=1.0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLongWindowThatOutlastsARestartIsNotGivenUpForAWiderOneThatIsFilling(boolean wasSavedToo) {
    LabelMatcher most = new LabelMatcher("k", LabelMatcher.Kind.NOT_EQUAL, "odd");
    ServerExpression narrow =
        sum(WindowCall.of(RATE, SeriesSelector.of("x", most), Duration.ofHours(1)));
    ServerExpression whole = sum(over(RATE, 3_600));
    want(narrow);
    count(this, 0, 4_000);
    want(wasSavedToo ? whole : narrow, narrow);
    count(this, 4_000, 4_005);
    restart();
    next.want(whole, narrow);
    count(next, 4_010, 4_020);
    next.scrape("x 4020", "x k odd 1");
    assertThat(next.read(whole) + " " + next.read(narrow)).isEqualTo("WINDOW_FILLING 1.0");
  }

  @Test
  void aFloodOfNewWindowsIsFilledInTurnAndSuspendsNothing() {
    List<Labels> many = IntStream.range(0, 1_000).mapToObj(k -> Labels.of("k", "" + k)).toList();
    List<ServerExpression> flood =
        IntStream.range(600, 610).mapToObj(length -> sum(over(RATE, length))).toList();
    Set<String> seen = new HashSet<>();
    for (int second = 0; second < 720; second++) {
      double[] values = new double[many.size()];
      Arrays.fill(values, second);
      store.setExpressions(second < 700 ? List.of() : flood);
      feed.publish(new Scrape(Map.of("x", Family.of(many, values))), nowUs += 1_000_000);
      flood.stream().map(this::read).forEach(seen::add);
    }

    assertThat(seen).containsOnly("NOT_EVALUATED", "WINDOW_FILLING", "1000.0");
    assertThat(flood.stream().map(this::read)).containsOnly("1000.0");
  }

  @Test
  void seriesThatNobodyWantsAreKeptButNeverTakeTheRoomOfWantedOnes() {
    Scrape.Builder scrape = new Scrape.Builder(metric -> metric.startsWith("wanted"));
    for (String kind : List.of("spare", "wanted")) {
      for (int i = 0; i < SeriesLimits.SERIES_PER_INPUT; i++) {
        scrape.add(kind + i / 4_000, Labels.of("k", "" + i), 1);
      }
    }
    feed.publish(scrape.build(), 1);

    assertThat(store.metrics()).hasSize(10);
    assertThat(store.metrics().stream().filter(it -> store.seriesOf(it).count() == 4_000))
        .containsOnly("spare0", "spare1", "wanted0", "wanted1", "wanted2", "wanted3", "wanted4");
    assertThat(store.seriesOf("spare2")).isEmpty();
    assertThat(store.seriesOf("spare0"))
        .contains(Labels.of("k", "7", "site", "ams", "instance", "s1"));
  }

  private void restart() {
    next.nowUs = nowUs;
    next.store.restore(store.save());
  }

  private static void count(StoreFixture server, int from, int until) {
    server.nowUs = from * 1_000_000L;
    IntStream.range(from, until).forEach(second -> server.scrape("x " + second));
  }

  /** The series are a counter that is reset, one that is replaced, and one from a cache. */
  private void publishUnevenly(int second, Random random, List<StoreFixture> servers) {
    Scrape scrape =
        new Scrape.Builder(metric -> false)
            .add("x", Labels.of("k", "reset"), second % 170 * 10 + random.nextDouble())
            .add("x", Labels.of("k", "build" + second / 200), second % 200)
            .add("x", Labels.of("k", "cached"), second - second % 2)
            .stampLast("x", 1_000_000L * (1_000 + second - second % 2))
            .build();
    long atUs = second * 1_000_000L + random.nextInt(100_000);
    for (StoreFixture server : servers) {
      server.nowUs = atUs;
      // A run that lives through the gap is given the doubt of new counters that a restart brings.
      boolean isDoubted = second == 4_020 && server != next;
      server.feed.publish(
          isDoubted ? new Scrape(scrape.metrics(), scrape.others(), Set.of("x")) : scrape, atUs);
    }
  }

  private static void assertSame(
      StoreFixture actual, StoreFixture expected, ServerExpression[] all) {
    for (ServerExpression expression : all) {
      KeyedValue value = expected.valueOf(expression);
      assertThat(value.lo()).isFinite();
      assertThat(actual.valueOf(expression).lo()).isCloseTo(value.lo(), within(1e-4));
      assertThat(actual.valueOf(expression).hi()).isCloseTo(value.hi(), within(1e-4));
    }
  }

  private static ServerExpression call(WindowCall.Function function, int lengthS, int offsetS) {
    return sum(WindowCall.of(function, ago(offsetS), Duration.ofSeconds(lengthS)));
  }

  private static SeriesSelector ago(int seconds) {
    return new SeriesSelector("x", List.of(), Duration.ofSeconds(seconds));
  }

  @Test
  void theRecordingHoldsOneCopyOfLabelsThatAnInputMakesAnew() {
    IntStream.range(0, 900).forEach(second -> scrape("x k a " + second));

    Set<Labels> copies = Collections.newSetFromMap(new IdentityHashMap<>());
    Objects.requireNonNull(feed.recording())
        .play(
            "x",
            "x_created",
            0,
            feed,
            (scrape, context) -> {
              copies.addAll(scrape.family("x").series());
              return true;
            });
    assertThat(copies).hasSize(1);
  }
}
