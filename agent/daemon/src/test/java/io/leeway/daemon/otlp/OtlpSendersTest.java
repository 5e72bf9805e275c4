package io.leeway.daemon.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import io.opentelemetry.proto.metrics.v1.NumberDataPoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What honest senders do that can pass for something else. */
class OtlpSendersTest extends OtlpFixture {
  private static final String SECOND_DISK =
      "'attributes':[{'key':'disk','value':{'stringValue':'b'}}]";
  private static final ServerExpression DEPTH =
      Aggregation.of(Aggregation.Function.SUM, SeriesSelector.of("depth"));

  /**
   * SDKs give such a series the start of the process, of the last collection, or of its callback.
   */
  @ParameterizedTest
  @CsvSource({"2, 1", "2, 120", "2, 124", "1, 120"})
  void aTotalThatACallbackFindsLateIsNotOneStepsRise(int temporality, int startS)
      throws IOException {
    ServerExpression rate = rateOf("hits_total", 5);
    probe.want(rate);
    for (int timeS = 100; timeS <= 120; timeS += 5) {
      pushAfter(5, "a", counter(temporality, timeS, 0));
    }
    String found = with(SECOND_DISK, counter(temporality, 125, 1_000_000));
    pushAfter(5, "a", counter(temporality, 125, 0), startedAt(startS, found));
    assertThat(probe.read(rate)).isEqualTo("0.0..200000.0");

    int next = temporality == DELTA ? 500 : 1_000_500;
    String risen = with(SECOND_DISK, counter(temporality, 130, next));
    pushAfter(
        5,
        "a",
        counter(temporality, 130, 0),
        startedAt(temporality == DELTA ? 125 : startS, risen));
    assertThat(probe.read(rate)).isEqualTo("100.0");
  }

  @ParameterizedTest
  @CsvSource({"100, 1, 0.0..2.0", "100, 120, 0.0..2.0", "100, 122, 2.0", "115, 122, 0.0..2.0"})
  void aHistogramIsNewIfALongHeardSenderSaysThatItHasJustStarted(
      int firstS, int startS, String expected) throws IOException {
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
  void forkedWorkersThatKeepTheirConnectionsAreToldApartByThem() throws IOException {
    probe.want(DEPTH);
    publishAfter(10);
    for (int timeS = 100; timeS < 160; timeS += 2) {
      connection = 1 + timeS / 2 % 2;
      pushAfter(2, "a", gauge(timeS, "x", connection == 1 ? 500 : 10));
      assertThat(probe.read(DEPTH)).isIn("NOT_EVALUATED", "INPUT_FAILED", "AMBIGUOUS");
    }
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
    assertThat(String.join("; ", streams.problems(probe.nowUs))).contains("service.instance.id");
    for (int timeS = 160; timeS < 190; timeS += 2) {
      pushAfter(2, "", gauge(timeS, "x", 10));
    }
    assertThat(probe.read(DEPTH)).isEqualTo("10.0");
  }

  @ParameterizedTest
  @CsvSource({"a, 0", "'', 1"})
  void aSenderWithAnIdOrAStartTimeNeedNotKeepItsConnection(String sender, int startS)
      throws IOException {
    probe.want(DEPTH);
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
  void aMetricThatItsCollectionLeavesOutAltogetherStandsForASecond() throws IOException {
    probe.want(DEPTH);
    begin(10, "a", gauge(100, "x", 5), counter(CUMULATIVE, 100, 1));
    pushAfter(1, "a", counter(CUMULATIVE, 101, 1));
    pushAfter(1, "a", counter(CUMULATIVE, 102, 1));
    assertThat(probe.read(DEPTH)).isEqualTo("INPUT_FAILED");

    pushAfter(1, "a", gauge(103, "x", 6), counter(CUMULATIVE, 103, 1));
    assertThat(probe.read(DEPTH)).isEqualTo("6.0");
  }

  @Test
  void theLastValueBeforeAClockWentBackStandsForASecond() throws IOException {
    probe.want(DEPTH);
    begin(10, "a", gauge(100, "x", 5));
    pushAfter(1, "a", gauge(41, "x", 900));
    pushAfter(1, "a", gauge(42, "x", 900));
    assertThat(probe.read(DEPTH)).isEqualTo("INPUT_FAILED");

    pushAfter(1, "a", gauge(103, "x", 900));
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

  @Test
  void thePushesOfAnotherPipelineAreNotDeltasOfZero() throws IOException {
    ServerExpression rate = rateOf("hits_total", 20);
    probe.want(rate);
    for (int timeS = 100; timeS < 180; timeS++) {
      if (timeS % 8 == 0) {
        take(parse("a", startedAt(timeS - 8, counter(DELTA, timeS, 800))), probe.nowUs);
      }
      pushAfter(1, "a", gauge(timeS, "x", 1));
      if (timeS > 130) {
        assertThat(probe.read(rate)).isEqualTo("100.0");
      }
    }
  }

  @Test
  @ExpectedToFail("Bug 310: the first deltas that come late are taken for zeros until they arrive")
  void deltasThatAreStillOnTheirWayAreNotZeros() throws IOException {
    ServerExpression rate = rateOf("hits_total", 5);
    probe.want(rate);
    for (int timeS = 100; timeS <= 130; timeS += 5) {
      pushAfter(5, "a", counter(DELTA, timeS, 500), with(SECOND_DISK, counter(DELTA, timeS, 500)));
    }
    pushAfter(5, "a", counter(DELTA, 135, 500));
    assertThat(probe.read(rate)).isNotEqualTo("100.0");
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
    try (OtlpServer server = new OtlpServer(new InetSocketAddress("127.0.0.1", 0), streams)) {
      assertThat(post(server, JSON, text)).isEqualTo(413);
      assertThat(post(server, "application/x-protobuf", request.build().toByteArray()))
          .isEqualTo(413);
      assertThat(post(server, JSON, json("a", gauge(100, "x", 1)))).isEqualTo(200);
    }
  }
}
