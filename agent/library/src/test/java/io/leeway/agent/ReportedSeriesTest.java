package io.leeway.agent;

import static io.leeway.agent.SourceFixture.MS;
import static io.leeway.agent.SourceFixture.RELAY;
import static io.leeway.agent.SourceFixture.SECOND;
import static io.leeway.protocol.datagram.ExpressionOrder.TOKEN_OF_QUESTIONS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.Decoded;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.keyed.ReadingsDecoder;
import io.leeway.protocol.time.ClockStep;
import io.leeway.protocol.time.ManualClock;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a whole source reports of its series, while its host and its cluster make trouble. */
class ReportedSeriesTest {
  private static final String HOLDS_100 = "((9[789]\\.\\d+|100\\.0)\\.\\.10[012]\\.\\d+|100\\.0)";

  /** A rate of 100, widened by the 500 ppm that any clock may be slewed, and by nothing else. */
  private static final String UNSLIPPED_100 = "99.94970703125..100.05029296875";

  private static final ServerExpression RATE = over(WindowCall.Function.RATE, "x", 30);

  /** A slip cannot widen this once it has been worked out. */
  private static final ServerExpression RATE_IN_A_SUM =
      Binary.of(Operator.ADD, RATE, new Constant(0));

  private final SourceFixture fixture = new SourceFixture();
  private final ManualClock clock = fixture.clock;
  private final long beganAtUs = clock.trueUs;
  private final Feed page = fixture.source.series().addFeed(FeedConfig.of(Duration.ofSeconds(4)));
  private final ReadingsDecoder decoder = new ReadingsDecoder();
  private final Map<Long, String> reported = new HashMap<>();
  private final long incarnation;

  /** By default the page has a counter that rises by 100 in each true second. */
  private Consumer<Scrape.Builder> exporter =
      scrape -> scrape.add("x", Labels.NONE, (double) (clock.trueUs - beganAtUs) / 10_000);

  ReportedSeriesTest() {
    fixture.order(1);
    incarnation = fixture.take(Hello.class).get(0).incarnation();
    fixture.passBeat();
  }

  @ParameterizedTest
  @CsvSource({"60000, true", "60000, false", "300, false"})
  void aRateIsUnknownWhileItsWindowSpansASleepOrAPause(long haltMs, boolean doesWallClockRunOn) {
    order(RATE, 0);
    order(RATE_IN_A_SUM, 0);
    passBeats(30);
    assertThat(reportOf(RATE_IN_A_SUM)).isEqualTo(UNSLIPPED_100);

    clock.trueUs += haltMs * MS;
    clock.wallErrorUs -= doesWallClockRunOn ? 0 : haltMs * MS;
    fixture.pass(2 * SECOND);
    fixture.order(1);
    fixture.passBeat();
    for (int beat = 0; beat < 25; beat++) {
      passBeats(1);
      assertThat(reportOf(RATE_IN_A_SUM))
          .matches((haltMs <= 300 ? HOLDS_100 : UNSLIPPED_100) + "|WINDOW_FILLING");
      assertThat(reportOf(RATE)).matches(HOLDS_100 + "|WINDOW_FILLING");
    }
    assertThat(reportOf(RATE_IN_A_SUM)).isEqualTo(UNSLIPPED_100);
  }

  @ParameterizedTest
  @ValueSource(longs = {150, -50, 5})
  void aSlewMakesARateUnknownAndLeavesPresentValues(long slipMsPerBeat) {
    ServerExpression count = Aggregation.of(Aggregation.Function.COUNT, SeriesSelector.of("x"));
    order(RATE, 0);
    order(RATE_IN_A_SUM, 0);
    order(count, 0);
    passBeats(30);

    for (int beat = 0; beat < 100; beat++) {
      clock.trueUs += slipMsPerBeat * MS;
      clock.wallErrorUs -= slipMsPerBeat * MS;
      passBeats(1);
    }
    assertThat(reportOf(RATE_IN_A_SUM)).matches(slipMsPerBeat == 5 ? HOLDS_100 : "WINDOW_FILLING");
    assertThat(reportOf(RATE)).matches(HOLDS_100 + "|WINDOW_FILLING");
    assertThat(reportOf(count)).isEqualTo("1.0");
    passBeats(25);
    assertThat(reportOf(RATE_IN_A_SUM)).isEqualTo(UNSLIPPED_100);
  }

  @Test
  void aStepOfTheWallClockAloneLeavesARate() {
    order(RATE, 0);
    passBeats(30);

    clock.wallErrorUs += 60 * SECOND;
    fixture.passBeat();
    passBeats(3);

    assertThat(reportOf(RATE)).isEqualTo(UNSLIPPED_100);
  }

  @Test
  void aNewWindowDoesNotBridgeATimeInWhichNobodySampledItsGauge() {
    ServerExpression first = over(WindowCall.Function.MAX_OVER_TIME, "load", 10);
    ServerExpression second = over(WindowCall.Function.MAX_OVER_TIME, "load", 300);
    fixture.load.set(1);
    order(first, 0);
    passBeats(200);
    fixture.deliver(
        RELAY,
        new ExpressionOrder(
            "s1", incarnation, List.of(EncodedExpression.of(first).id()), List.of()));
    passBeats(20);
    fixture.load.set(1_000);
    passBeats(3);
    fixture.load.set(1);

    order(second, 0);
    passBeats(3);
    assertThat(reportOf(second)).isEqualTo("WINDOW_FILLING");
    passBeats(170);
    assertThat(reportOf(second)).isEqualTo("1.0");
  }

  @Test
  void aWindowBridgesAMomentInWhichItsGaugeWasUnknown() {
    ServerExpression mean = over(WindowCall.Function.AVG_OVER_TIME, "load", 60);
    fixture.load.set(7);
    order(mean, 0);
    passBeats(40);

    fixture.load.clear();
    passBeats(1);
    assertThat(reportOf(mean)).isEqualTo("INPUT_FAILED");
    fixture.load.set(7);
    passBeats(1);
    assertThat(reportOf(mean)).isEqualTo("7.0");
  }

  @Test
  void questionsGetOnlyTheSeriesThatStandingQueriesLeave() {
    List<String> asked = List.of("a", "b", "c", "d");
    exporter =
        scrape -> {
          asked.forEach(metric -> addSeries(scrape, metric, 4_200));
          addSeries(scrape, "x", 4_500);
          addSeries(scrape, "e", 4_200);
        };
    ServerExpression standing = sumOf(SeriesSelector.of("x"));
    order(standing, 0);
    asked.forEach(metric -> order(sumOf(SeriesSelector.of(metric)), TOKEN_OF_QUESTIONS));
    order(sumOf(SeriesSelector.of("e")), TOKEN_OF_QUESTIONS);

    passBeats(2);

    assertThat(reportOf(standing)).isEqualTo("4500.0");
    assertThat(reported.values()).contains("4200.0", "TOO_MANY_SERIES");
  }

  @ParameterizedTest
  @CsvSource({"x a b c d, false", "a b c d x, false", "a b x c d, true"})
  void theTokenThatNeedsMostSeriesLosesAMetric(String metrics, boolean needsTheOthersToo) {
    List<String> all = List.of(metrics.split(" "));
    exporter = scrape -> all.forEach(it -> addSeries(scrape, it, it.equals("x") ? 4_500 : 4_000));
    ServerExpression modest = sumOf(SeriesSelector.of("x"));
    order(modest, 11);
    all.stream()
        .filter(metric -> needsTheOthersToo || !metric.equals("x"))
        .forEach(
            it -> order(Aggregation.of(Aggregation.Function.COUNT, SeriesSelector.of(it)), 22));

    passBeats(2);

    assertThat(reportOf(modest)).isEqualTo("4500.0");
    assertThat(reported.values()).containsOnlyOnce("TOO_MANY_SERIES");
  }

  @Test
  void aMetricThatIsOverItsOwnLimitCostsAnotherTokenNothing() {
    List<String> modest = List.of("a", "b", "c", "d");
    exporter =
        scrape -> {
          modest.forEach(it -> addSeries(scrape, it, 4_000));
          addSeries(scrape, "huge", 6_000);
        };
    modest.forEach(it -> order(sumOf(SeriesSelector.of(it)), 11));
    ServerExpression hopeless = sumOf(SeriesSelector.of("huge"));
    order(hopeless, 22);

    passBeats(2);

    assertThat(reportOf(hopeless)).isEqualTo("TOO_MANY_SERIES");
    assertThat(reported.values()).containsOnlyOnce("TOO_MANY_SERIES");
  }

  @Test
  void oversizedMetricsThatAlternateCostAnotherTokenNothing() {
    List<String> modest = List.of("a", "b", "c", "d", "e");
    List<String> huge = List.of("rpc", "rpc_sum", "rpc_count", "rpc_created");
    exporter =
        scrape -> {
          modest.forEach(it -> addSeries(scrape, it, 3_900));
          for (int i = 0; i < 6_000; i++) {
            Labels labels = Labels.of("k", "v" + i);
            huge.forEach(it -> scrape.add(it, labels, 1));
          }
        };
    modest.forEach(it -> order(sumOf(SeriesSelector.of(it)), 11));
    huge.forEach(it -> order(sumOf(SeriesSelector.of(it)), 22));

    passBeats(2);

    assertThat(huge)
        .map(it -> reportOf(sumOf(SeriesSelector.of(it))))
        .containsOnly("TOO_MANY_SERIES");
    assertThat(reported.values()).filteredOn("TOO_MANY_SERIES"::equals).hasSameSizeAs(huge);
  }

  @Test
  void aTokenThatTakesAllTheWorkLeavesAnothersNewExpressionItsValue() {
    AtomicInteger names = new AtomicInteger(10_000_000);
    exporter =
        scrape -> {
          addSeries(scrape, "small", 1);
          for (int i = 0; i < 500; i++) {
            scrape.add("x", Labels.of("k", "request-" + names.incrementAndGet()), 1);
          }
        };
    for (int i = 0; i < 20; i++) {
      order(matching(".*.*.*.*.*.*q" + i), 22);
    }
    passBeats(2);
    for (int scrape = 0; scrape < 15; scrape++) {
      publish();
    }
    ServerExpression trivial = sumOf(SeriesSelector.of("small"));

    order(trivial, 11);
    passBeats(1);

    assertThat(reportOf(trivial)).isEqualTo("1.0");
    assertThat(reported.values()).contains("TOO_MUCH_WORK");
  }

  @Test
  void questionsGetOnlyTheMemoryThatStandingQueriesLeave() {
    exporter = scrape -> addSeries(scrape, "x", 4_000);
    for (int seconds = 100; seconds < 110; seconds++) {
      order(over(WindowCall.Function.RATE, "x", seconds), TOKEN_OF_QUESTIONS);
    }
    ServerExpression standing = over(WindowCall.Function.RATE, "x", 110);
    order(standing, 0);

    passBeats(70);

    assertThat(reportOf(standing)).isEqualTo("0.0");
  }

  @Test
  void questionsGetOnlyTheWorkThatStandingQueriesLeave() {
    exporter = scrape -> addSeries(scrape, "x", 4_000);
    for (int i = 0; i < 300; i++) {
      order(matching(".*.*.*.*.*.*q" + i), TOKEN_OF_QUESTIONS);
    }
    ServerExpression standing = matching(".*.*.*.*.*.*7");
    order(standing, 0);

    publish();

    assertThat(
            SeriesProbe.text(
                fixture
                    .source
                    .series()
                    .read(standing, clock.monotonicUs + 1, clock.monotonicUs + 1)))
        .isEqualTo("400.0");
  }

  @Test
  void aRateHoldsTheTruthAfterAVeryShortPause() {
    assertARateHoldsTheTruthAfterAPauseOf(15 * MS);
  }

  @Test
  void aRateHoldsTheTruthAfterAPauseThatNoRoundTripShows() {
    assertARateHoldsTheTruthAfterAPauseOf(200);
  }

  /** The two times overlap, but both their ends have moved (bug 5353). */
  @Test
  void aRateHoldsTheTruthAfterAPauseThatIsShorterThanItsRelaysDoubt() {
    fixture.doubtUs = 80 * MS;
    order(RATE, 0);
    passBeats(30);
    assertThat(reportOf(RATE)).isEqualTo(UNSLIPPED_100);
    clock.trueUs += 100 * MS;
    clock.wallErrorUs -= 100 * MS;

    passBeats(2);

    assertThat(reportOf(RATE)).matches("9\\d\\.\\d+\\.\\.10\\d\\.\\d+");
  }

  private void assertARateHoldsTheTruthAfterAPauseOf(long pauseUs) {
    order(RATE, 0);
    passBeats(30);
    clock.trueUs += pauseUs;
    clock.wallErrorUs -= pauseUs;
    passBeats(5);

    assertThat(reportOf(RATE)).matches("100.0|99\\..*\\.\\.100\\..*");
  }

  @ParameterizedTest
  @ValueSource(longs = {300, -300})
  void aRateHoldsTheTruthUnderADriftThatNoRoundTripShows(long driftUsPerBeat) {
    order(RATE, 0);
    for (int beat = 0; beat < 40; beat++) {
      clock.trueUs += driftUsPerBeat;
      clock.wallErrorUs -= driftUsPerBeat;
      passBeats(1);
    }

    assertThat(reportOf(RATE)).matches("99\\.9.*\\.\\.100\\.0.*");
  }

  /** The relay tells the time too roughly to show it (bug 5361). */
  @ParameterizedTest
  @ValueSource(longs = {890, -890})
  void aRateHoldsTheTruthUnderASlewOfNtpd(long slewUsPerBeat) {
    assertARateHoldsTheTruthUnderASlew(slewUsPerBeat);
  }

  /** A share of two such rates can be told from 99.9% (bug 6701). */
  @Test
  void aRateAllowsForNoSlewThatRoundTripsHaveRuledOut() {
    ServerExpression rate = over(WindowCall.Function.RATE, "x", 300);
    fixture.doubtUs = 5 * MS;
    order(rate, 0);
    passBeats(400);

    assertThat(reportOf(rate)).matches("99\\.9(79|8)\\d+\\.\\.100\\.020\\d+");
  }

  @ParameterizedTest
  @CsvSource({"890, 5", "-890, 5", "890, 30", "-890, 30", "890, 80", "-540, 20", "540, 20"})
  void aLongRateHoldsTheTruthWhileASlewBeginsAndEnds(long slewUsPerBeat, long doubtMs) {
    ServerExpression rate = over(WindowCall.Function.RATE, "x", 300);
    fixture.doubtUs = doubtMs * MS;
    order(rate, 0);
    passBeats(200);

    for (int beat = 0; beat < 500; beat++) {
      clock.trueUs += beat < 250 ? slewUsPerBeat : 0;
      clock.wallErrorUs -= beat < 250 ? slewUsPerBeat : 0;
      passBeats(1);
      assertThat(reportOf(rate)).as("beat %d", beat).matches(HOLDS_100);
    }
  }

  @Test
  @ExpectedToFail("Bug 6301: a slew of over 500 ppm is unseen while each round trip can hide it")
  void aRateHoldsTheTruthUnderAFasterSlew() {
    assertARateHoldsTheTruthUnderASlew(3_600);
  }

  private void assertARateHoldsTheTruthUnderASlew(long slewUsPerBeat) {
    fixture.doubtUs = 80 * MS;
    order(RATE, 0);
    for (int beat = 0; beat < 20; beat++) {
      clock.trueUs += slewUsPerBeat;
      clock.wallErrorUs -= slewUsPerBeat;
      passBeats(1);
    }

    assertThat(reportOf(RATE)).matches("99\\..*\\.\\.100\\..*");
  }

  @Test
  void aSlopeHoldsTheTruthAfterAVeryShortPause() {
    ServerExpression slope = over(WindowCall.Function.DERIV, "x", 20);
    order(slope, 0);
    passBeats(30);
    clock.trueUs += 15 * MS;
    clock.wallErrorUs -= 15 * MS;
    passBeats(5);

    assertThat(reportOf(slope)).matches(HOLDS_100);
  }

  @ParameterizedTest
  @ValueSource(longs = {40, 500, -40, -500})
  void aSlipOfUnderAHundredthOfItsWindowOnlyWidensARate(long slipMs) {
    ServerExpression rate = over(WindowCall.Function.RATE, "x", 80);
    order(rate, 0);
    passBeats(60);

    clock.trueUs += slipMs * MS;
    clock.wallErrorUs -= slipMs * MS;
    passBeats(2);

    for (int beat = 0; beat < 70; beat++) {
      passBeats(1);
      assertThat(reportOf(rate)).matches(HOLDS_100);
    }
    assertThat(reportOf(rate)).matches("99\\.96\\d+\\.\\.100\\.03\\d+");
  }

  @ParameterizedTest
  @ValueSource(longs = {15, 60, 500, -60, -500})
  void aSlipOfUnderAHundredthOfItsWindowWidensEveryFunctionOfTime(long slipMs) {
    ServerExpression rate = over(WindowCall.Function.RATE, "x", 80);
    Map<ServerExpression, Double> truths =
        Map.of(
            Binary.of(Operator.ADD, rate, rate), 200.0,
            over(WindowCall.Function.INCREASE, "x", 81), 8_100.0,
            over(WindowCall.Function.DELTA, "x", 81), 8_100.0,
            over(WindowCall.Function.DERIV, "x", 80), 100.0);
    truths.keySet().forEach(expression -> order(expression, 0));
    passBeats(60);

    clock.trueUs += slipMs * MS;
    clock.wallErrorUs -= slipMs * MS;
    passBeats(5);

    for (int beat = 0; beat < 70; beat++) {
      passBeats(1);
      truths.forEach(
          (expression, truth) -> {
            String[] ends = reportOf(expression).split("\\.\\.", -1);
            assertThat(Double.valueOf(ends[0])).as("%s", expression).isBetween(0.95 * truth, truth);
            assertThat(Double.valueOf(ends[ends.length - 1]))
                .as("%s", expression)
                .isBetween(truth, 1.05 * truth);
          });
    }
    assertThat(reportOf(over(WindowCall.Function.DERIV, "x", 80)))
        .matches("99\\.8[45]\\d+\\.\\.100\\.1[45]\\d+");
  }

  @Test
  void aHostMayHaveStoodStillWithBothClocksWhileTheCoordinatorsSlept() {
    order(RATE, 0);
    passBeats(30);

    stepTheClustersTime(15 * SECOND);
    passBeats(3);

    assertThat(reportOf(RATE)).isEqualTo("WINDOW_FILLING");
  }

  @Test
  void aStepBackOfTheClustersTimeLeavesARate() {
    countByTheHostsClock();
    order(RATE, 0);
    passBeats(30);

    stepTheClustersTime(-500 * MS);

    for (int beat = 0; beat < 30; beat++) {
      passBeats(1);
      assertThat(reportOf(RATE)).isEqualTo(UNSLIPPED_100);
    }
  }

  @Test
  @ExpectedToFail("Bug 2046: a step forwards of the cluster's time is taken for the host's pause")
  void aRateIsKnownSoonAfterAStepOfTheClustersTime() {
    ServerExpression rate = over(WindowCall.Function.RATE, "x", 80);
    countByTheHostsClock();
    order(rate, 0);
    passBeats(60);

    for (long stepUs : new long[] {500 * MS, -300 * MS, 3_600 * SECOND}) {
      stepTheClustersTime(stepUs);
      for (int beat = 0; beat < 70; beat++) {
        passBeats(1);
        assertThat(reportOf(rate)).isEqualTo(UNSLIPPED_100);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 300", "3, 500"})
  void aStepOfTheClustersTimeExcusesNoPauseBesideIt(int beatsBetween, long pauseMs) {
    order(RATE, 0);
    passBeats(30);

    stepTheClustersTime(500 * MS);
    passBeats(beatsBetween);
    clock.trueUs += pauseMs * MS;
    clock.wallErrorUs -= pauseMs * MS;
    passBeats(3);

    assertThat(reportOf(RATE)).isEqualTo("WINDOW_FILLING");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aHostWhoseClockLeapsWithTheClustersMayHaveSleptWithIt(int beatsBetween) {
    order(RATE, 0);
    passBeats(30);

    stepTheClustersTime(60 * SECOND);
    passBeats(beatsBetween);
    clock.wallErrorUs += 60 * SECOND;
    fixture.passBeat();
    passBeats(3);

    assertThat(reportOf(RATE)).isEqualTo("WINDOW_FILLING");
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 60, 90, 10})
  void aRateStaysKnownAfterARelayHasBrieflyToldAWrongTime(long firstCorrectionMs) {
    countByTheHostsClock();
    order(RATE, 0);
    passBeats(30);

    clock.trueUs -= 100 * MS;
    clock.wallErrorUs += 100 * MS;
    passBeats(2);
    for (long correctionMs : new long[] {firstCorrectionMs, 100 - firstCorrectionMs}) {
      clock.trueUs += correctionMs * MS;
      clock.wallErrorUs -= correctionMs * MS;
      passBeats(2);
    }

    for (int beat = 0; beat < 20; beat++) {
      passBeats(1);
      assertThat(reportOf(RATE)).isNotEqualTo("WINDOW_FILLING");
    }
  }

  @Test
  void aWindowOverAGaugeThatIsReadOftenSeesAShortSpike() {
    ServerExpression peak = over(WindowCall.Function.MAX_OVER_TIME, "load", 10);
    fixture.source.series().expectGaugesEvery(Duration.ofMillis(100));
    fixture.load.set(1);
    order(peak, 0);
    passBeats(10);
    fixture.load.set(1_000);
    fixture.pass(200 * MS);
    fixture.load.set(1);
    passBeats(2);

    assertThat(reportOf(peak)).isEqualTo("1000.0");
  }

  private void stepTheClustersTime(long stepUs) {
    clock.trueUs += stepUs;
    clock.wallErrorUs -= stepUs;
    fixture.steps = List.of(new ClockStep(clock.trueUs, stepUs));
  }

  private void countByTheHostsClock() {
    exporter = scrape -> scrape.add("x", Labels.NONE, (double) clock.monotonicUs / 10_000);
  }

  private static ServerExpression matching(String pattern) {
    return sumOf(SeriesSelector.of("x", new LabelMatcher("k", LabelMatcher.Kind.MATCHES, pattern)));
  }

  private static void addSeries(Scrape.Builder scrape, String metric, int count) {
    for (int i = 0; i < count; i++) {
      scrape.add(metric, Labels.of("k", "" + i), 1);
    }
  }

  private static ServerExpression over(WindowCall.Function function, String metric, int seconds) {
    return sumOf(WindowCall.of(function, SeriesSelector.of(metric), Duration.ofSeconds(seconds)));
  }

  private static ServerExpression sumOf(ServerExpression operand) {
    return Aggregation.of(Aggregation.Function.SUM, operand);
  }

  private void order(ServerExpression expression, int token) {
    ExpressionOrder.Addition added =
        new ExpressionOrder.Addition(EncodedExpression.of(expression), token);
    fixture.deliver(RELAY, new ExpressionOrder("s1", incarnation, List.of(), List.of(added)));
  }

  private void publish() {
    Scrape.Builder scrape = page.newScrape();
    exporter.accept(scrape);
    page.publish(scrape.build(), clock.monotonicUs);
  }

  /** In each beat the page is read, the relay tells the time, and the source reports. */
  private void passBeats(int count) {
    for (int beat = 0; beat < count; beat++) {
      publish();
      fixture.order(1);
      fixture.passBeat();
      for (Report report : fixture.take(Report.class)) {
        EncodedReadings readings = report.expressions();
        if (readings != null) {
          Decoded.of(requireNonNull(decoder.accept(readings)))
              .forEach((id, reading) -> reported.put(id, rounded(SeriesProbe.text(reading))));
        }
      }
    }
  }

  private String reportOf(ServerExpression expression) {
    return requireNonNull(reported.get(EncodedExpression.of(expression).id()));
  }

  /** A report rounds an interval outwards, in about its ninth digit. */
  private static String rounded(String reading) {
    return reading.replaceAll("^(99\\.99999\\d*|100\\.0)\\.\\.100\\.0(0000\\d*)?$", "100.0");
  }
}
