package io.leeway.daemon.input;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.protocol.datagram.ForgottenValues;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.time.TimeInterval;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class StatsdSeriesTest {
  private final StatsdSeries series = new StatsdSeries(Staleness.DEFAULT);
  private final SeriesProbe probe = new SeriesProbe();
  private final Feed feed = probe.store.addFeed(PushRounds.feedConfig(Duration.ofSeconds(2)));

  StatsdSeriesTest() {
    feed.takeFromSenders("");
  }

  @Test
  void nothingIsKnownUntilEverySenderHasHadTimeToBeHeard() {
    send("depth:1|g");
    assertThat(readAfter(0, "depth")).isEqualTo("NOT_EVALUATED");
    assertThat(readAfter(9, "other")).isEqualTo("NOT_EVALUATED");
    assertThat(readAfter(1, "depth")).isEqualTo("1.0");
    assertThat(readAfter(0, "other")).isEmpty();
  }

  @Test
  void tagsOfBothStylesAreLabels() {
    readAfter(0, "http_hits");
    send("http.hits:1|c|#status.code:200,bare", "http.hits,status.code=200:2|c|@0.5");
    assertThat(readAfter(10, "http_hits")).isEqualTo("[status_code, 200]=5.0");
  }

  @Test
  void aTimerIsAHistogramOfSeconds() {
    readAfter(0, "wait");
    send("wait:1000:1000|ms|@0.5");
    assertThat(readAfter(10, "wait")).endsWith(",1.0]=4.0");
    assertThat(readAfter(0, "wait_sum")).isEqualTo("4.0");
  }

  @Test
  void oneSilentGaugeMakesItsMetricUnknownUntilItIsForgotten() {
    readAfter(0, "depth");
    send("depth:1|g|#q:a", "hits:1|c");
    assertThat(readAfter(11, "hits")).isEqualTo("1.0");
    send("depth:2|g|#q:b");
    assertThat(readAfter(0, "depth")).isEqualTo("INPUT_FAILED");
    readAfter(290, "depth");
    send("depth:2|g|#q:b");
    assertThat(readAfter(0, "depth")).isEqualTo("[q, b]=2.0");
  }

  @Test
  void aConditionThatHeldOfADeadSenderStaysInDoubtForADay() {
    ServerExpression deep = SeriesProbe.eachAbove(SeriesSelector.of("depth"), new Constant(100));
    assertThat(keepSending(20, deep, "depth:200|g")).isEqualTo("200.0");

    assertThat(keepSending(320, deep)).isEqualTo(SeriesProbe.IN_DOUBT);
    assertThat(readAfter(86_000, deep)).isEqualTo(SeriesProbe.IN_DOUBT);
    assertThat(readAfter(400, deep)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          depth:1|g|#q:a;   ''
          depth:300|g|#q:a; [q, a]=300.0
          depth:1|g|#q:a,pod:new; ''
          depth:1|g|#q:new; [q, a]=-Infinity..Infinity?
          depth:1|g|#q:b;   [q, a]=-Infinity..Infinity?
          depth:300|g|#q:b; [q, b]=300.0 [q, a]=-Infinity..Infinity?
          """)
  void onlyItsReturnOrASuccessorEndsTheDoubtAboutADeadSender(String next, String expected) {
    ServerExpression deep = SeriesProbe.eachAbove(SeriesSelector.of("depth"), new Constant(100));
    keepSending(20, deep, "depth:200|g|#q:a", "depth:1|g|#q:b", "depth:1|g|#q:innocent");
    keepSending(320, deep, "depth:1|g|#q:b");

    assertThat(keepSending(3, deep, next)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCounterThatHasStoppedStaysInDoubtUnlessANewerOneHasTakenItsWork(boolean isReplaced) {
    ServerExpression rate =
        WindowCall.of(WindowCall.Function.RATE, SeriesSelector.of("done"), Duration.ofSeconds(60));
    ServerExpression idle = SeriesProbe.eachAbove(new Constant(1), rate);
    String other = isReplaced ? "done:5|c|#pod:2" : "other:5|c";
    keepSending(100, idle, "done:5|c");
    keepSending(30, idle, "done:5|c", other);
    assertThat(keepSending(200, idle, other)).isEqualTo("0.0");

    assertThat(keepSending(900, idle, other)).isEqualTo(isReplaced ? "" : SeriesProbe.IN_DOUBT);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 600, 3_600})
  void aConditionThatNeedsEventsEndsWhenItsCounterGoesQuiet(int windowS) {
    ServerExpression rate =
        WindowCall.of(
            WindowCall.Function.RATE, SeriesSelector.of("errors"), Duration.ofSeconds(windowS));
    ServerExpression share =
        Binary.of(Operator.DIVIDE, rate, Binary.of(Operator.GREATER, rate, new Constant(0)));
    ServerExpression any = SeriesProbe.eachAbove(rate, new Constant(0));
    ServerExpression high = SeriesProbe.eachAbove(share, new Constant(0.1));
    ServerExpression low = SeriesProbe.eachAbove(new Constant(2), share);
    for (ServerExpression condition : List.of(any, high, low)) {
      assertThat(keepSending(windowS * 2, condition, "errors:1|c")).isEqualTo("1.0");
      assertThat(keepSending(windowS * 2, condition)).as(condition.text()).isEmpty();
    }
  }

  @Test
  void aLowShareOfEventsEndsWhenItsCounterGoesQuiet() {
    ServerExpression events =
        Binary.of(
            Operator.SUBTRACT,
            SeriesSelector.of("calls"),
            new SeriesSelector("calls", List.of(), Duration.ofMinutes(10)));
    ServerExpression low =
        SeriesProbe.eachAbove(new Constant(2), Binary.of(Operator.DIVIDE, events, events));

    assertThat(keepSending(1_200, low, "calls:1|c")).startsWith("0.99");
    assertThat(keepSending(1_800, low)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShareWithNoSuccessesStaysInDoubtOnlyWhileItsOwnFailuresGoOn(boolean isOfRates) {
    ServerExpression ok = events("ok", isOfRates);
    ServerExpression all = Binary.of(Operator.ADD, ok, events("bad", isOfRates));
    ServerExpression low =
        SeriesProbe.eachAbove(new Constant(0.9), Binary.of(Operator.DIVIDE, ok, all));
    String[] healthy = {"ok:99|c|#q:b", "bad:1|c|#q:b"};
    keepSending(1_200, low, healthy[0], healthy[1], "ok:1|c|#q:a", "bad:1|c|#q:a");

    assertThat(keepSending(1_800, low, healthy[0], healthy[1], "bad:1|c|#q:a"))
        .isEqualTo("[q, a]=" + SeriesProbe.IN_DOUBT);
    assertThat(keepSending(1_800, low, healthy)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShareThatSubtractsFailuresEndsWhenTheyGoQuiet(boolean isOfRates) {
    ServerExpression all = events("all", isOfRates);
    ServerExpression ok = Binary.of(Operator.SUBTRACT, all, events("bad", isOfRates));
    ServerExpression low =
        SeriesProbe.eachAbove(new Constant(0.9), Binary.of(Operator.DIVIDE, ok, all));

    assertThat(keepSending(1_200, low, "all:2|c", "bad:2|c"))
        .doesNotContain("Infinity")
        .isNotEmpty();
    assertThat(keepSending(1_800, low, "all:2|c")).isEmpty();
  }

  @Test
  void aRelabelledShareWithNoSuccessesStaysInDoubt() {
    ServerExpression share = Binary.of(Operator.DIVIDE, events("ok", true), events("all", true));
    ServerExpression low =
        SeriesProbe.eachAbove(new Constant(0.9), new LabelReplace(share, "q", "x$1", "q", "(.*)"));
    keepSending(1_200, low, "ok:1|c|#q:a", "all:2|c|#q:a");

    assertThat(keepSending(1_800, low, "all:2|c|#q:a"))
        .isEqualTo("[q, xa]=" + SeriesProbe.IN_DOUBT);
    assertThat(keepSending(1_800, low)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShareThatIsRelabelledAfterItsTestStaysInDoubtWithNoSuccesses(boolean isListedTwice) {
    ServerExpression each = eachOf(new LabelReplace(lowShare(), "q", "x$1", "q", "(.*)"));
    ServerExpression low =
        isListedTwice
            ? new Aggregation(Aggregation.Function.MAX, LabelChoice.allBut(List.of("x")), each)
            : each;
    String[] healthy = {"ok:2|c|#q:b", "all:2|c|#q:b"};
    keepSending(1_200, low, "ok:1|c|#q:a", "all:2|c|#q:a", healthy[0], healthy[1]);

    assertThat(keepSending(1_800, low, "all:2|c|#q:a", healthy[0], healthy[1]))
        .isEqualTo("[q, xa]=" + SeriesProbe.IN_DOUBT);
    assertThat(keepSending(1_800, low, healthy)).isEmpty();
  }

  @Test
  void aShareThatIsScaledAfterItsTestStaysInDoubtUntilItRecovers() {
    ServerExpression percent = Binary.of(Operator.MULTIPLY, new Constant(100), lowShare());
    ServerExpression low = eachOf(Call.of(Call.Function.FLOOR, percent));
    keepSending(1_200, low, "ok:1|c", "all:2|c");

    assertThat(keepSending(1_800, low, "all:2|c")).isEqualTo(SeriesProbe.IN_DOUBT);
    assertThat(keepSending(1_800, low, "ok:2|c", "all:2|c")).isEmpty();
  }

  @Test
  void aSenderThatReturnsHealthyEndsTheDoubtOfARelabelledTest() {
    assertDoubtLastsUntilAHealthyReturn(new LabelReplace(tooDeep(), "q", "x$1", "q", "(.*)"));
  }

  @Test
  void aSenderThatReturnsHealthyEndsTheDoubtOfAJoinedTest() {
    assertDoubtLastsUntilAHealthyReturn(
        Binary.of(Operator.MULTIPLY, tooDeep(), SeriesSelector.of("info")));
  }

  @Test
  void aSenderThatReturnsHealthyEndsTheDoubtOfACountOfFaults() {
    ServerExpression count = Aggregation.of(Aggregation.Function.COUNT, tooDeep());
    assertDoubtLastsUntilAHealthyReturn(Binary.of(Operator.GREATER, count, new Constant(0)));
  }

  @Test
  void aSeriesThatTheCoordinatorTestsIsToldOfWhenItsSenderDies() {
    ServerExpression sum =
        new Aggregation(
            Aggregation.Function.SUM, LabelChoice.only(List.of("q")), SeriesSelector.of("depth"));
    keepSending(20, sum, "depth:200|g|#q:a", "depth:1|g|#q:b");

    assertThat(keepSending(600, sum, "depth:1|g|#q:b")).isEqualTo("[b]=1.0");
    assertThat(forgottenOf(sum)).containsExactly(KeyedValue.of(new Key(List.of("a")), 200, 200));
  }

  private void assertDoubtLastsUntilAHealthyReturn(ServerExpression condition) {
    ServerExpression each = eachOf(condition);
    keepSending(20, each, "depth:200|g|#q:a", "depth:1|g|#q:b", "info:1|g|#q:a");

    assertThat(keepSending(600, each, "depth:1|g|#q:b", "info:1|g|#q:a"))
        .endsWith(SeriesProbe.IN_DOUBT);
    assertThat(keepSending(20, each, "depth:1|g|#q:a", "depth:1|g|#q:b", "info:1|g|#q:a"))
        .isEmpty();
  }

  private static ServerExpression tooDeep() {
    return Binary.of(Operator.GREATER, SeriesSelector.of("depth"), new Constant(100));
  }

  private static ServerExpression lowShare() {
    ServerExpression share = Binary.of(Operator.DIVIDE, events("ok", true), events("all", true));
    return Binary.of(Operator.LESS, share, new Constant(0.9));
  }

  private static ServerExpression eachOf(ServerExpression condition) {
    return new Aggregation(Aggregation.Function.MAX, LabelChoice.ALL, condition);
  }

  @Test
  void aShareOfSidesThatDifferInALabelStaysInDoubtWithNoSuccesses() {
    Matching butCode =
        new Matching(
            LabelChoice.allBut(List.of("code")), Matching.Cardinality.GROUP_LEFT, List.of());
    ServerExpression low =
        SeriesProbe.eachAbove(
            new Constant(9),
            new Binary(Operator.DIVIDE, events("ok", true), events("bad", true), butCode));
    keepSending(1_200, low, "ok:1|c|#code:200", "bad:1|c|#code:500");

    assertThat(keepSending(1_800, low, "bad:1|c|#code:500"))
        .isEqualTo("[code, 200]=" + SeriesProbe.IN_DOUBT);
    assertThat(keepSending(1_800, low)).isEmpty();
  }

  @Test
  void aLowShareOfADeadSendersGaugesStaysInDoubt() {
    ServerExpression free =
        Binary.of(Operator.DIVIDE, SeriesSelector.of("free"), SeriesSelector.of("size"));
    ServerExpression low = SeriesProbe.eachAbove(new Constant(0.9), free);

    assertThat(keepSending(20, low, "free:1|g", "size:2|g")).isEqualTo("0.5");
    assertThat(keepSending(1_800, low)).isEqualTo(SeriesProbe.IN_DOUBT);
  }

  @ParameterizedTest
  @MethodSource("testsOfDepth")
  void aDeadSendersDoubtFollowsEitherSideOfATest(ServerExpression test) {
    ServerExpression each = new Aggregation(Aggregation.Function.MAX, LabelChoice.ALL, test);
    String[] living = {"cap:100|g|#q:a,team:t", "cap:100|g|#q:b,team:t", "depth:1|g|#q:b,w:1"};
    String held = keepSending(20, each, living[0], living[1], living[2], "depth:200|g|#q:a,w:1");
    assertThat(held).matches("\\[q, a[^=]*=[12]00.0");

    assertThat(keepSending(320, each, living))
        .isEqualTo(held.replaceAll("=.*", "=" + SeriesProbe.IN_DOUBT));
    assertThat(keepSending(3, each, living[0], living[1], living[2], "depth:1|g|#q:a,w:1"))
        .isEmpty();
  }

  static List<ServerExpression> testsOfDepth() {
    ServerExpression depth = SeriesSelector.of("depth");
    ServerExpression cap = SeriesSelector.of("cap");
    LabelChoice queue = LabelChoice.only(List.of("q"));
    Matching withTeam = new Matching(queue, Matching.Cardinality.GROUP_LEFT, List.of("team"));
    return List.of(
        matched(Operator.GREATER, Matching.oneToOne(queue), depth, cap),
        matched(Operator.GREATER, withTeam, depth, cap),
        matched(Operator.LESS, Matching.oneToOne(queue), cap, depth),
        matched(Operator.AND, Matching.oneToOne(queue), cap, isHigh("depth")),
        Binary.of(Operator.OR, isHigh("cap"), isHigh("depth")));
  }

  @Test
  void aDeadSenderHoldsNoFaultOfTheOtherSideOfAnOr() {
    ServerExpression either = Binary.of(Operator.OR, isHigh("heat"), isHigh("depth"));
    ServerExpression each = new Aggregation(Aggregation.Function.MAX, LabelChoice.ALL, either);
    keepSending(20, each, "heat:200|g", "depth:1|g");

    assertThat(keepSending(320, each, "heat:1|g")).isEmpty();
  }

  @Test
  void aDoubtAboutTheRightOfAnAndEndsWhenItsLeftFails() {
    ServerExpression both = Binary.of(Operator.AND, isHigh("heat"), isHigh("depth"));
    ServerExpression each = new Aggregation(Aggregation.Function.MAX, LabelChoice.ALL, both);
    keepSending(20, each, "heat:200|g", "depth:200|g");

    assertThat(keepSending(320, each, "heat:200|g")).isEqualTo(SeriesProbe.IN_DOUBT);
    assertThat(keepSending(3, each, "heat:1|g")).isEmpty();
  }

  @Test
  void aServersMaximumStaysInDoubtWhenItsSenderDies() {
    ServerExpression deepest = Aggregation.of(Aggregation.Function.MAX, SeriesSelector.of("depth"));
    ServerExpression deep = SeriesProbe.eachAbove(deepest, new Constant(100));
    keepSending(20, deep, "depth:200|g|#q:a", "depth:1|g|#q:b");

    assertThat(keepSending(320, deep, "depth:1|g|#q:b")).isEqualTo(SeriesProbe.IN_DOUBT);
  }

  @Test
  void aDeadSendersGaugeIsToldOfForADay() {
    ServerExpression max = Aggregation.of(Aggregation.Function.MAX, SeriesSelector.of("depth"));
    keepSending(20, max, "depth:200|g");

    assertThat(readAfter(11, max)).isEqualTo("INPUT_FAILED");
    assertThat(readAfter(300, max)).isEmpty();
    readAfter(86_000, max);
    assertThat(forgottenOf(max)).containsExactly(KeyedValue.of(Key.NONE, 200, 200));
    readAfter(500, max);
    assertThat(forgottenOf(max)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 400})
  void anOperatorEndsTheDoubtAboutASilentSenderAndLeavesALivingOne(int silentS) {
    ServerExpression deep = eachOf(tooDeep());
    keepSending(20, deep, "depth:200|g|#q:a", "depth:300|g|#q:b");
    keepSending(silentS, deep, "depth:300|g|#q:b");

    probe.store.dropSilentSenders();
    assertThat(feed.takeOrderToDropSenders()).isTrue();
    series.dropSilent(probe.nowUs);

    assertThat(keepSending(6, deep, "depth:300|g|#q:b")).isEqualTo("[q, b]=300.0");
    assertThat(feed.takeOrderToDropSenders()).isFalse();
  }

  @Test
  void aLaterRunAwaitsTheGaugesOfAnEarlierOneButNotItsCounters() {
    keepSending(20, SeriesSelector.of("depth"), "depth:200|g", "errors:1|c");
    StatsdSeriesTest next = new StatsdSeriesTest();
    next.probe.nowUs = probe.nowUs;
    next.probe.store.knownSenders().restore(probe.store.knownSenders().save());
    Function<String, ForgottenValues> told =
        metric -> next.probe.store.readForgotten(SeriesSelector.of(metric), probe.nowUs);

    next.keepSending(600, SeriesSelector.of("depth"));
    assertThat(told.apply("depth"))
        .isEqualTo(
            ForgottenValues.ofLostSenders(
                List.of(Key.of("instance", "s1"), Key.of("site", "ams"))));
    assertThat(told.apply("errors")).isEqualTo(ForgottenValues.NONE);
    next.keepSending(1, SeriesSelector.of("depth"), "depth:1|g");
    assertThat(told.apply("depth")).isEqualTo(ForgottenValues.NONE);
  }

  private List<KeyedValue> forgottenOf(ServerExpression expression) {
    return requireNonNull(probe.store.readForgotten(expression, 0)).values();
  }

  @Test
  void aMetricThatExplodedIsKnownAgainAWholeRoundAfterItWasLetBackIn() {
    readAfter(0, "hits");
    for (int id = 0; id <= SeriesLimits.SERIES_PER_METRIC; id++) {
      send("hits:1|c|#id:" + id);
    }
    assertThat(readAfter(10, "hits")).isEqualTo("TOO_MANY_SERIES");
    send("hits:1|c");
    assertThat(readAfter(9, "hits")).isEqualTo("TOO_MANY_SERIES");
    assertThat(readAfter(1, "hits")).isEqualTo("1.0");
  }

  @Test
  void gaugesThatComeOutWithEqualLabelsDoNotOverwriteEachOther() {
    readAfter(0, "queue_depth");
    send("queue.depth:1|g", "queue_depth:2|g");
    assertThat(readAfter(10, "queue_depth")).isEqualTo("AMBIGUOUS");
  }

  @ParameterizedTest
  @CsvSource({
    "hits:1|c, hits:35|ms, hits",
    "hits:1|c, hits:35|g|#k:v, hits",
    "hits:35|h, hits:35|ms, hits_sum",
    "hits.count:1|c, hits:35|ms, hits_count",
    "hits.sum:1|ms, hits:35|ms, hits_sum"
  })
  void metricsOfTwoKindsThatShareANameAreNotAdded(String first, String second, String name) {
    ServerExpression sum = Aggregation.of(Aggregation.Function.SUM, SeriesSelector.of(name));
    readAfter(0, sum);
    send(first, second);
    assertThat(readAfter(10, sum)).isEqualTo("AMBIGUOUS");

    readAfter(280, sum);
    send(second);
    readAfter(11, sum);
    send(second);
    assertThat(readAfter(0, sum)).matches("[0-9.]+");
  }

  @Test
  void aTimerKeepsItsCountBesideACounterOfItsName() {
    readAfter(0, "hits_count");
    send("hits:5|c", "hits:35|ms");
    assertThat(readAfter(10, "hits_count")).isEqualTo("1.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"c", "e"})
  void gaugesOfTwoContainersDoNotOverwriteEachOther(String field) {
    ServerExpression sum = Aggregation.of(Aggregation.Function.SUM, SeriesSelector.of("depth"));
    readAfter(0, sum);
    send("depth:1|g|" + field + ":a", "depth:5000|g|" + field + ":a");
    assertThat(readAfter(10, sum)).isEqualTo("5000.0");
    send("depth:5000|g|" + field + ":a", "depth:3|g|" + field + ":b");
    assertThat(readAfter(0, sum)).isEqualTo("AMBIGUOUS");
  }

  @Test
  void aLineThatCannotBeCountedSpoilsItsMetric() {
    readAfter(0, "hits");
    send("hits:5|c", "hits:-2|c");
    assertThat(readAfter(10, "hits")).isEqualTo("MALFORMED");
  }

  @Test
  void aTotalThatIsSentAsAGaugeMayBeOldWhenItAppears() {
    ServerExpression rate =
        WindowCall.of(WindowCall.Function.RATE, SeriesSelector.of("bytes"), Duration.ofSeconds(1));
    readAfter(0, rate);
    readAfter(10, rate);
    send("bytes:1000000|g");
    assertThat(readAfter(1, rate)).isEqualTo("0.0..1000000.0");
    send("bytes:1000200|g");
    assertThat(readAfter(1, rate)).isEqualTo("200.0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hits:1|c:1|s",
        "hits:1|c:1",
        "hits:42|s",
        "hits",
        "hits:1",
        "hits,peer=10.0.0.1:8080:1|c",
        "hits:1|c|#k:v:2|c",
        "hits:1|c|T1700000000",
        "hits#code=200:1|c",
        "hits;code=200:1|c",
        "hits[code=200,ssl=on]:1|c",
        "hits:5:-3|c",
        "hits:1d|c"
      })
  void aLineThatCannotBeReadSpoilsItsOwnMetricForAWhile(String line) {
    readAfter(0, "hits");
    send("hits:5|c", line, "other:1|c|c:container-id", "_e{1,1}:a|b", "_sc|other|0");
    assertThat(readAfter(10, "hits")).isEqualTo("MALFORMED");
    assertThat(readAfter(0, "other")).isEqualTo("1.0");

    send("hits:2|c");
    assertThat(readAfter(10, "hits")).isEqualTo("2.0");
  }

  @Test
  void aNegativeGaugeIsUnknownUnlessItIsClearWhetherItIsAChange() {
    readAfter(0, "degrees");
    readAfter(10, "degrees");
    send("degrees:0|g", "degrees:-3|g");
    assertThat(readAfter(1, "degrees")).isEqualTo("-3.0");
    send("degrees:-3|g");
    assertThat(readAfter(1, "degrees")).isEqualTo("MALFORMED");
    send("degrees:5|g", "degrees:+1|g", "degrees:-2|g");
    assertThat(readAfter(1, "degrees")).isEqualTo("4.0");
  }

  @Test
  void oneWildTimingLeavesNoTraceOnceItHasLeftTheWindow() {
    ServerExpression rate =
        WindowCall.of(
            WindowCall.Function.RATE, SeriesSelector.of("wait_sum"), Duration.ofSeconds(2));
    send("wait:1799172000000000000|ms");
    for (int second = 0; second < 20; second++) {
      send("wait:1|ms");
      readAfter(1, rate);
    }
    KeyedValue value = probe.store.read(rate, probe.nowUs + 1, probe.nowUs + 1).values().get(0);
    assertThat(value.lo()).isBetween(0.000_999_999, 0.001);
    assertThat(value.hi()).isBetween(0.001, 0.001_000_001);

    readAfter(1, rate);
    assertThat(readAfter(1, rate)).isEqualTo("0.0");
  }

  @Test
  void aSilentGaugeIsUnknownHoweverManyOtherNamesThereAre() {
    readAfter(0, "depth");
    for (int i = 0; i < 15_000; i++) {
      send("wait" + i + ":1|ms");
    }
    List<String> gauges = List.of("depth", "pool", "queue", "sessions", "workers", "zombies");
    gauges.forEach(gauge -> send(gauge + ":900|g|#worker:1"));
    readAfter(11, "depth");
    gauges.forEach(gauge -> send(gauge + ":5|g|#worker:2"));
    assertThat(gauges)
        .allSatisfy(gauge -> assertThat(readAfter(0, gauge)).isEqualTo("INPUT_FAILED"));
  }

  @Test
  void namesThatNoQueryCouldSpellTakeNoRoom() {
    readAfter(0, "hits");
    send("hits:1|c|#k:a", "hits:1|c|#k:b");
    for (int i = 0; i < SeriesLimits.SERIES_PER_INPUT; i++) {
      send("n" + i + "x".repeat(1_000) + ":1|c");
    }
    assertThat(readAfter(10, "hits")).isEqualTo("[k, a]=1.0 [k, b]=1.0");
  }

  @Test
  void histogramsThatGrowTooLargeCostOnlyTheirOwnMetric() {
    readAfter(0, "hits");
    send("hits:1|c");
    for (int i = 0; i < 500; i++) {
      send("wide:1e-11:1e300:-1e-11:-1e300|h|#k:" + i);
    }
    assertThat(readAfter(10, "wide_count")).isEqualTo("TOO_MANY_SERIES");
    assertThat(readAfter(0, "hits")).isEqualTo("1.0");
  }

  @Test
  void aMetricNamedUpIsLikeAnyOther() {
    SeriesProbe agent = new SeriesProbe();
    StatsdPort port = new StatsdPort(agent.store);
    agent.want("up");
    port.sample(0);
    agent.nowUs = 10_000_000;
    port.receive("up:0|g".getBytes(StandardCharsets.UTF_8), agent.nowUs);
    port.sample(agent.nowUs);
    assertThat(agent.read("up")).isEqualTo("0.0");
  }

  @Test
  void aGaugeThatFallsSilentWhileItsMetricIsGivenUpIsUnknownUntilItIsForgotten() {
    readAfter(0, "depth");
    send("depth:500|g|#queue:a", "depth:10|g|#queue:b", "depth:1|s");
    for (int seconds = 5; seconds <= 300; seconds += 5) {
      send("depth:10|g|#queue:b");
      assertThat(readAfter(5, "depth")).isIn("MALFORMED", "INPUT_FAILED");
    }
    send("depth:10|g|#queue:b");
    assertThat(readAfter(5, "depth")).isEqualTo("[queue, b]=10.0");
  }

  @Test
  void aSilentGaugeIsAwaitedThoughItsTagsHaveTheHashCodeOfAnothers() {
    readAfter(0, "depth");
    send("depth:500|g|#queue:Aa", "depth:10|g|#queue:BB", "depth:1|s");
    for (int seconds = 5; seconds <= 300; seconds += 5) {
      send("depth:10|g|#queue:BB");
      assertThat(readAfter(5, "depth")).isIn("MALFORMED", "INPUT_FAILED");
    }
    send("depth:10|g|#queue:BB");
    assertThat(readAfter(5, "depth")).isEqualTo("[queue, BB]=10.0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "->",
      textBlock =
          """
          jobs:1|c:2|c                 -> jobs       -> 3.0
          wait:10|ms:20|ms|@0.5:30|ms  -> wait_count -> 4.0
          depth:0|g:-3|g               -> depth      -> -3.0
          jobs,k=v:1|c:2|c             -> jobs       -> [k, v]=3.0
          jobs:1|c:2|c|#k:v            -> jobs       -> [k, v]=3.0
          jobs:1|c|#team:b,team:a      -> jobs       -> [team, a;b]=1.0
          """)
  void aLineMayHaveSeveralTypedValuesAndATagSeveralValues(
      String line, String metric, String expected) {
    readAfter(0, metric);
    send(line);
    assertThat(readAfter(10, metric)).isEqualTo(expected);
  }

  private String keepSending(int seconds, ServerExpression expression, String... lines) {
    for (int second = 0; second < seconds; second++) {
      send(lines);
      readAfter(1, expression);
    }
    return probe.read(expression);
  }

  private static ServerExpression isHigh(String metric) {
    return Binary.of(Operator.GREATER, SeriesSelector.of(metric), new Constant(100));
  }

  private static ServerExpression matched(
      Operator operator, Matching matching, ServerExpression left, ServerExpression right) {
    return new Binary(operator, left, right, matching);
  }

  /** Counts the events of the last ten minutes. */
  private static ServerExpression events(String metric, boolean isRate) {
    Duration span = Duration.ofMinutes(10);
    SeriesSelector total = SeriesSelector.of(metric);
    return isRate
        ? WindowCall.of(WindowCall.Function.RATE, total, span)
        : Binary.of(Operator.SUBTRACT, total, new SeriesSelector(metric, List.of(), span));
  }

  private void send(String... lines) {
    for (String line : lines) {
      StatsdLine.parse(line)
          .forEach(parsed -> series.onLine(parsed, new TimeInterval(probe.nowUs, probe.nowUs)));
    }
  }

  private String readAfter(int seconds, String metric) {
    return readAfter(seconds, SeriesSelector.of(metric));
  }

  private String readAfter(int seconds, ServerExpression expression) {
    probe.nowUs += seconds * 1_000_000L;
    probe.want(expression);
    Scrape.Builder scrape = new Scrape.Builder(feed::wants);
    series.collect(scrape, probe.nowUs);
    series.tellForgotten(feed);
    feed.publish(scrape.build(), probe.nowUs);
    return probe.read(expression);
  }
}
