package io.leeway.daemon.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.profile.Job;
import io.leeway.protocol.profile.Profile;
import io.leeway.protocol.time.Clock;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import io.opentelemetry.proto.metrics.v1.NumberDataPoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What honest senders do that can pass for something else. */
class OtlpSendersTest extends OtlpFixture {
  private static final String SECOND_DISK =
      "'attributes':[{'key':'disk','value':{'stringValue':'b'}}]";
  private static final ServerExpression DEPTH =
      Aggregation.of(Aggregation.Function.SUM, SeriesSelector.of("depth"));

  @Test
  void anotherInstanceOfAJobLeavesTheProfileAsItIs() throws IOException {
    begin(5, "a", gauge(100, "q", 1));
    Profile first = probe.store.profile();
    begin(5, "c", gauge(103, "q", 1));
    assertThat(probe.store.profile()).isEqualTo(first);
    begin(5, "b", gauge(105, "r", 1));

    assertThat(first.jobs())
        .extracting(Job::labels)
        .containsExactly(new TreeMap<>(Map.of("job", "shop")));
    assertThat(probe.store.profile().withoutValues()).isEqualTo(first.withoutValues());
    assertThat(probe.store.profile().jobs().get(0).valuesOf("depth", "queue"))
        .containsExactly("q", "r");
  }

  /**
   * SDKs give such a series the start of the process, of the last collection, or of its callback.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 120, 124})
  void aTotalThatACallbackFindsLateIsNotOneStepsRise(int startS) throws IOException {
    ServerExpression rate = rateOf("hits_total", 5);
    probe.want(rate);
    for (int timeS = 100; timeS <= 120; timeS += 5) {
      pushAfter(5, "a", counter(CUMULATIVE, timeS, 0));
    }
    String found = with(SECOND_DISK, counter(CUMULATIVE, 125, 1_000_000));
    pushAfter(5, "a", counter(CUMULATIVE, 125, 0), startedAt(startS, found));
    assertThat(probe.read(rate)).isEqualTo("0.0..200000.0");

    String risen = with(SECOND_DISK, counter(CUMULATIVE, 130, 1_000_500));
    pushAfter(5, "a", counter(CUMULATIVE, 130, 0), startedAt(startS, risen));
    assertThat(probe.read(rate)).isEqualTo("100.0");
  }

  @ParameterizedTest
  @CsvSource({"100, 1, 0.0..2.0", "100, 120, 0.0..2.0", "100, 122, 2.0", "115, 122, 2.0"})
  void aHistogramIsNewIfItsSenderSaysThatItHasJustStarted(int firstS, int startS, String expected)
      throws IOException {
    ServerExpression rate = rateOf("wait", 5);
    probe.want(rate);
    for (int timeS = firstS; timeS <= 120; timeS += 5) {
      pushAfter(5, "a", exponential(timeS, 0, 0, "1"));
    }
    String found = with(SECOND_DISK, exponential(125, 0, 0, "10"));
    pushAfter(5, "a", exponential(125, 0, 0, "1"), startedAt(startS, found));
    assertThat(probe.read(rate)).isEqualTo(expected);
  }

  @Test
  void aHistogramThatAppearsAfterALostRequestIsNoRise() throws IOException {
    ServerExpression rate = rateOf("wait", 5);
    probe.want(rate);
    for (int timeS = 100; timeS <= 120; timeS += 5) {
      pushAfter(5, "a", exponential(timeS, 0, 0, "1"));
    }
    receiver.onRequestLost(Refusal.TOO_LARGE, probe.nowUs);
    String found = with(SECOND_DISK, exponential(125, 0, 0, "10"));
    pushAfter(5, "a", exponential(125, 0, 0, "1"), startedAt(122, found));
    assertThat(probe.read(rate)).isIn("TOO_MANY_SERIES", "WINDOW_FILLING");
  }

  @Test
  void forkedWorkersThatKeepTheirConnectionsAreToldApartByThem() throws IOException {
    probe.want(DEPTH);
    publishAfter(10);
    for (int timeS = 100; timeS < 160; timeS += 2) {
      connection = 1 + timeS / 2 % 2;
      pushAfter(2, "a", gauge(timeS, "x", connection == 1 ? 500 : 10));
      assertThat(probe.read(DEPTH)).isIn("NOT_EVALUATED", "INPUT_FAILED", "AMBIGUOUS");
    }
    closeOtherConnections();
    for (int timeS = 160; timeS < 190; timeS += 2) {
      pushAfter(2, "a", gauge(timeS, "x", 10));
    }
    assertThat(probe.read(DEPTH)).isEqualTo("10.0");
  }

  @Test
  void aSenderThatNothingTellsFromAnotherIsUnknownUntilItKeepsItsConnection() throws IOException {
    probe.want(DEPTH);
    publishAfter(10);
    for (int timeS = 100; timeS < 160; timeS += 2) {
      connection++;
      pushAfter(2, "", gauge(timeS, "x", timeS % 4 == 0 ? 500 : 10));
      assertThat(probe.read(DEPTH)).isIn("NOT_EVALUATED", "INPUT_FAILED", "AMBIGUOUS");
    }
    assertThat(String.join("; ", receiver.problems(probe.nowUs))).contains("service.instance.id");
    closeOtherConnections();
    for (int timeS = 160; timeS < 190; timeS += 2) {
      pushAfter(2, "", gauge(timeS, "x", 10));
    }
    assertThat(probe.read(DEPTH)).isEqualTo("10.0");
  }

  @ParameterizedTest
  @CsvSource({"a, 0", "'', 1"})
  void aSenderThatKeepsNoConnectionIsKnownOnlyIfResourcesAreUnique(String sender, int startS)
      throws IOException {
    probe.want(DEPTH);
    for (int timeS = 100; timeS < 160; timeS += 2) {
      connection++;
      pushAfter(2, sender, startedAt(startS, gauge(timeS, "x", 10)));
      assertThat(probe.read(DEPTH)).isIn("NOT_EVALUATED", "INPUT_FAILED", "AMBIGUOUS");
    }
    assertThat(String.join("; ", receiver.problems(probe.nowUs))).contains("unique_resources");

    receiver.removeFeeds();
    receiver = receiverOf(promising(false, true));
    receiver.addFeeds(probe.store);
    for (int timeS = 100; timeS < 130; timeS += 2) {
      connection++;
      pushAfter(2, sender, startedAt(startS, gauge(timeS, "x", 10)));
    }
    assertThat(probe.read(DEPTH)).isEqualTo("10.0");
  }

  @Test
  void twoSendersWhoseStartTimesMoveAreToldApartByTheirOverlap() throws IOException {
    probe.want(DEPTH);
    pushAfter(10, "a", startedAt(96, gauge(100, "x", 500)));
    pushAfter(2, "a", startedAt(98, gauge(102, "x", 10)));
    assertThat(probe.read(DEPTH)).isEqualTo("AMBIGUOUS");
  }

  @Test
  void aProcessIsNotAddedToTheOneThatMayHaveReplacedIt() throws IOException {
    probe.want(DEPTH);
    begin(10, "old", gauge(100, "x", 100));
    begin(3, "new", gauge(103, "x", 100));
    assertThat(probe.read(DEPTH)).isEqualTo("INPUT_FAILED");

    pushAfter(1, "old", gauge(104, "x", 100));
    assertThat(probe.read(DEPTH)).isEqualTo("200.0");
  }

  /** Bug 5554. A process that was there all along takes nobody's place. */
  @ParameterizedTest
  @CsvSource({"true, 0, 7.0", "false, 0, INPUT_FAILED", "true, 60, INPUT_FAILED"})
  void aProcessThatHasClosedAndHasASuccessorIsGivenUpAfterMaxSilence(
      boolean closes, int besideS, String expected) throws IOException {
    probe.want(DEPTH);
    begin(10, "old", gauge(100, "x", 100));
    for (int timeS = 105; timeS <= 200; timeS += 5) {
      connection = 1;
      take(parse("old", gauge(timeS, "x", 100)), probe.nowUs + 4_400_000);
      connection = 2;
      if (timeS > 200 - besideS) {
        pushAfter(5, "new", gauge(timeS, "x", 7));
      } else {
        publishAfter(5);
      }
    }
    closeConnections(number -> closes && number == 1);

    for (int timeS = 205; timeS <= 225; timeS += 5) {
      pushAfter(5, "new", gauge(timeS, "x", 7));
    }

    assertThat(probe.read(DEPTH)).isEqualTo(expected);
  }

  @Test
  void aValueStandsForMaxSilenceAndNoLonger() throws IOException {
    probe.want(DEPTH);
    begin(10, "a", gauge(100, "x", 5));
    publishAfter(9);
    assertThat(probe.read(DEPTH)).isEqualTo("5.0");
    publishAfter(1);
    assertThat(probe.read(DEPTH)).isEqualTo("INPUT_FAILED");
  }

  @Test
  void aMetricThatItsCollectionLeavesOutAltogetherIsAwaitedUntilTheNext() throws IOException {
    probe.want(DEPTH);
    begin(10, "a", gauge(100, "x", 5), counter(CUMULATIVE, 100, 1));
    pushAfter(1, "a", counter(CUMULATIVE, 101, 1));
    assertThat(probe.read(DEPTH)).isEqualTo("INPUT_FAILED");

    pushAfter(1, "a", gauge(103, "x", 6), counter(CUMULATIVE, 103, 1));
    assertThat(probe.read(DEPTH)).isEqualTo("6.0");
  }

  @Test
  void aClockThatGoesBackCostsMaxSilence() throws IOException {
    probe.want(DEPTH);
    begin(10, "a", gauge(100, "x", 5));
    pushAfter(1, "a", gauge(41, "x", 900));
    pushAfter(1, "a", gauge(42, "x", 900));
    assertThat(probe.read(DEPTH)).isEqualTo("INPUT_FAILED");

    pushAfter(5, "a", gauge(47, "x", 900));
    begin(7, "a", gauge(54, "x", 900));
    assertThat(probe.read(DEPTH)).isEqualTo("900.0");
  }

  @Test
  void aHistogramWhoseStartIsNotKnownAddsOnlyWhatIsNew() throws IOException {
    ServerExpression rate = rateOf("wait", 5);
    probe.want(rate);
    for (int timeS = 100; timeS <= 130; timeS += 5) {
      pushAfter(5, "a", startedAt(timeS, exponential(timeS, 0, 0, Integer.toString(500 * timeS))));
    }
    assertThat(probe.read(rate)).isEqualTo("500.0");
  }

  /** Until the second part comes, a healthy sender has sent the same: see docs/guarantees.md. */
  @Test
  void aSplitWithOnlyNewSeriesInItsSecondPartIsRefusedAsSoonAsThatArrives() throws IOException {
    ServerExpression rate = rateOf("hits_total", 5);
    probe.want(rate);
    for (int timeS = 100; timeS <= 135; timeS += 5) {
      pushAfter(5, "a", counter(CUMULATIVE, timeS, 100 * timeS));
    }
    assertThat(probe.read(rate)).isEqualTo("100.0");
    pushAfter(3, "a", startedAt(131, with(SECOND_DISK, counter(CUMULATIVE, 135, 500))));
    assertThat(probe.read(rate)).isEqualTo("INPUT_FAILED");
    assertThat(problems()).contains("come in parts");
  }

  /** A sender whose second parts are lost has sent the same, until one arrives. */
  @Test
  void aSeriesThatTwoCollectionsLackHasEndedUnlessAPartThenBringsIt() throws IOException {
    probe.want(DEPTH);
    begin(10, "a", gauge(100, "x", 5), gauge(100, "y", 20));
    pushAfter(2, "a", gauge(102, "x", 5));
    assertThat(probe.read(DEPTH)).isEqualTo("INPUT_FAILED");
    pushAfter(2, "a", gauge(104, "x", 5));
    assertThat(probe.read(DEPTH)).as("while a part may be on its way").isEqualTo("INPUT_FAILED");
    pushAfter(10, "a", gauge(114, "x", 5));
    assertThat(probe.read(DEPTH)).isEqualTo("5.0");
    pushAfter(1, "a", gauge(104, "y", 20));
    assertThat(probe.read(DEPTH)).isEqualTo("INPUT_FAILED");
  }

  @Test
  void workersThatInheritTheirIdAndTheirStartTimeAreNotOneSender() throws IOException {
    probe.want(DEPTH);
    for (int timeS = 100; timeS < 160; timeS += 2) {
      connection++;
      pushAfter(2, "a", startedAt(1, gauge(timeS, "x", timeS % 4 == 0 ? 500 : 10)));
    }
    assertThat(probe.read(DEPTH)).isNotIn("500.0", "10.0");
  }

  /** Workers that are forked together collect within moments of each other, in either order. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void workersThatInheritTheirIdAndTheirStartTimeAreToldApartByConnectionsThatTheyKeep(
      boolean collectTogether) throws IOException {
    probe.want(DEPTH);
    publishAfter(10);
    for (int timeS = 100; timeS < 160; timeS += 4) {
      String first = startedAt(1, gauge(timeS, "x", 500));
      String second = startedAt(1, gauge(timeS + 2, "x", 10));
      if (collectTogether) {
        second = second.replace(timeS + 2 + "000000000", timeS + "001000000");
      }
      for (int worker : collectTogether && timeS % 8 == 0 ? List.of(2, 1) : List.of(1, 2)) {
        connection = worker;
        take(parse("a", worker == 1 ? first : second), probe.nowUs);
        publishAfter(collectTogether ? 0 : 2);
        assertThat(probe.read(DEPTH)).isNotIn("500.0", "10.0");
      }
      publishAfter(collectTogether ? 4 : 0);
      assertThat(probe.read(DEPTH)).isNotIn("500.0", "10.0");
    }
    closeOtherConnections();
    for (int timeS = 160; timeS < 190; timeS += 2) {
      pushAfter(2, "a", startedAt(1, gauge(timeS, "x", 10)));
    }
    assertThat(probe.read(DEPTH)).isEqualTo("10.0");
  }

  /** A collector's pool of connections does this now and then. */
  @Test
  void aNamedSenderThatChangesItsConnectionLosesOneCollection() throws IOException {
    probe.want(DEPTH);
    for (int timeS = 100; timeS < 220; timeS += 5) {
      connection = 1 + timeS / 30 % 2;
      closeOtherConnections();
      pushAfter(5, "a", startedAt(1, gauge(timeS, "x", 10)));
      if (timeS > 120) {
        assertThat(probe.read(DEPTH)).isEqualTo(timeS % 30 == 0 ? "INPUT_FAILED" : "10.0");
      }
    }
  }

  /** A check of the port's health sends this. */
  @Test
  void aRequestWithoutABodyHadNoMetric() throws IOException {
    probe.want(DEPTH);
    try (OtlpServer server = new OtlpServer(new InetSocketAddress("127.0.0.1", 0), receiver)) {
      assertThat(post(server, "text/plain", new byte[0])).isEqualTo(415);
      assertThat(post(server, JSON, new byte[0])).isEqualTo(200);
    }
    publishAfter(9);
    probe.nowUs = Clock.SYSTEM.monotonicUs();
    begin(2, "a", gauge(100, "x", 1));
    assertThat(probe.read(DEPTH)).isEqualTo("1.0");
  }

  @Test
  void workersThatInheritTheirStartTimeAreToldApartByTheirConnections() throws IOException {
    probe.want(DEPTH);
    publishAfter(10);
    for (int timeS = 100; timeS < 160; timeS += 2) {
      connection = 1 + timeS / 2 % 2;
      pushAfter(2, "", startedAt(1, gauge(timeS, "x", connection == 1 ? 500 : 10)));
      assertThat(probe.read(DEPTH)).isIn("NOT_EVALUATED", "INPUT_FAILED", "AMBIGUOUS");
    }
  }

  @Test
  void aTotalThatFallsWithoutANewStartIsOfTwoSenders() throws IOException {
    ServerExpression rate = rateOf("hits_total", 4);
    probe.want(rate);
    publishAfter(10);
    for (int timeS = 100; timeS < 160; timeS += 2) {
      int total = (timeS % 4 == 0 ? 500 : 10) * timeS;
      pushAfter(2, "a", startedAt(1, counter(CUMULATIVE, timeS, total)));
      assertThat(probe.read(rate))
          .isIn("NOT_EVALUATED", "INPUT_FAILED", "AMBIGUOUS", "WINDOW_FILLING");
    }
  }

  /** A collector that has been cut off sends its whole queue when it can. */
  @Test
  void aDataPointFromLongAgoIsNotCurrent() throws IOException {
    probe.want(DEPTH);
    int nowS = (int) (Clock.SYSTEM.wallUs() / 1_000_000);
    wallUs = nowS * 1_000_000L;
    begin(10, "a", gauge(nowS - 3_600, "x", 5));
    assertThat(probe.read(DEPTH)).isEqualTo("INPUT_FAILED");
    assertThat(String.join("; ", receiver.problems(probe.nowUs))).contains("clock");
    wallUs = null;
    for (int timeS = nowS; timeS < nowS + 30; timeS += 5) {
      pushAfter(5, "a", gauge(timeS, "x", 900));
    }
    assertThat(probe.read(DEPTH)).isEqualTo("900.0");
  }

  @Test
  void aSenderThatWasSilentHasNotGoneOnWithoutItsSeries() throws IOException {
    probe.want(DEPTH);
    begin(10, "a", gauge(100, "x", 100), gauge(100, "y", 100));
    publishAfter(11);
    pushAfter(4, "a", gauge(115, "x", 100));
    assertThat(probe.read(DEPTH)).isEqualTo("INPUT_FAILED");
    pushAfter(1, "a", gauge(115, "y", 100));
    assertThat(probe.read(DEPTH)).isEqualTo("INPUT_FAILED");
    assertThat(problems()).contains("come in parts");
  }

  /** Micrometer sends NaN for a gauge whose function throws. */
  @Test
  void aGaugeThatCouldNotBeReadIsNotPassedOver() throws IOException {
    ServerExpression most = Aggregation.of(Aggregation.Function.MAX, SeriesSelector.of("depth"));
    probe.want(most);
    begin(10, "a", gauge(100, "x", 3), gauge(100, "y", 5_000));
    pushAfter(5, "a", gauge(105, "x", 3), gauge(105, "y", 77).replace(":77", ":'NaN'"));
    assertThat(probe.read(most)).isEqualTo("INPUT_FAILED");
    pushAfter(5, "a", gauge(110, "x", 3), gauge(110, "y", 5_000));
    assertThat(probe.read(most)).isEqualTo("5000.0");
  }

  @Test
  void aSumThatDoesNotSayWhetherItIsOfDeltasIsUnknown() throws IOException {
    probe.want("hits_total");
    begin(10, "a", counter(0, 100, 5));
    assertThat(probe.read("hits_total")).isEqualTo("MALFORMED");
  }

  @ParameterizedTest
  @CsvSource({"application/json, '{', 400", "application/json, {}{}, 400", "text/plain, {}, 415"})
  void aRequestThatCannotBeReadMayHaveHadAnyMetric(String type, String body, int status)
      throws IOException {
    probe.want(DEPTH);
    try (OtlpServer server = new OtlpServer(new InetSocketAddress("127.0.0.1", 0), receiver)) {
      assertThat(post(server, type, body.getBytes(UTF_8))).isEqualTo(status);
    }
    publishAfter(9);
    probe.nowUs = Clock.SYSTEM.monotonicUs();
    begin(2, "a", gauge(100, "x", 1));
    assertThat(probe.read(DEPTH)).isEqualTo("MALFORMED");
    pushAfter(9, "a", gauge(109, "x", 1));
    assertThat(probe.read(DEPTH)).isEqualTo("1.0");
  }

  @Test
  void aSmallRequestOfVeryManyDataPointsIsRefusedBeforeItIsBuilt() throws IOException {
    byte[] text =
        json("a", "{'name':'x','gauge':{'dataPoints':[" + "{},".repeat(300_000) + "{}]}}");
    MetricsData.Builder request = parse("a", gauge(100, "x", 1)).toBuilder();
    request
        .getResourceMetricsBuilder(0)
        .getScopeMetricsBuilder(0)
        .getMetricsBuilder(0)
        .getGaugeBuilder()
        .addAllDataPoints(Collections.nCopies(300_000, NumberDataPoint.getDefaultInstance()));
    try (OtlpServer server = new OtlpServer(new InetSocketAddress("127.0.0.1", 0), receiver)) {
      assertThat(post(server, JSON, text)).isEqualTo(413);
      assertThat(post(server, "application/x-protobuf", request.build().toByteArray()))
          .isEqualTo(413);
      assertThat(post(server, JSON, json("a", gauge(100, "x", 1)))).isEqualTo(200);
    }
  }

  /** Joining them one at a time took minutes, in which no other sender was heard. */
  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void veryManyAttributesWithOneNameAreJoinedInOnePass() {
    KeyValue attribute =
        KeyValue.newBuilder()
            .setKey("k")
            .setValue(AnyValue.newBuilder().setStringValue("v".repeat(29)))
            .build();
    assertThat(OtlpNames.of(Collections.nCopies(400_000, attribute)).get("k").length())
        .isEqualTo(30 * 400_000 - 1);
  }
}
