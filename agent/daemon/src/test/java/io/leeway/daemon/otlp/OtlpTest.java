package io.leeway.daemon.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.time.Clock;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OtlpTest extends OtlpFixture {
  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {
        "http.server.request.duration, s, 'histogram':{}, http_server_request_duration_seconds",
        "net.io, By, 'sum':{'isMonotonic':true}, net_io_bytes_total",
        "jobs_total, {job}, 'sum':{'isMonotonic':true}, jobs_total",
        "cpu.utilization, 1, 'gauge':{}, cpu_utilization_ratio",
        "2xx--bytes, By/s, 'sum':{}, _2xx_bytes_per_second"
      })
  void namesAreThoseThatPrometheusGives(String name, String unit, String data, String expected)
      throws IOException {
    MetricsData request = parse("a", "{'name':'%s','unit':'%s',%s}".formatted(name, unit, data));
    assertThat(OtlpNames.of(request.getResourceMetrics(0).getScopeMetrics(0).getMetrics(0)))
        .isEqualTo(expected);
  }

  @Test
  void aRateIsMeasuredOnTheSendersClockHoweverLateItsPushesCome() throws IOException {
    ServerExpression rate = rateOf("hits_total", 10);
    probe.want(rate);
    pushAfter(10, "a", counter(CUMULATIVE, 100, 1_000));
    pushAfter(2, "a", counter(CUMULATIVE, 105, 1_050));
    assertThat(probe.read(rate)).isEqualTo("WINDOW_FILLING");
    pushAfter(9, "a", counter(CUMULATIVE, 110, 1_100));
    assertThat(probe.read(rate)).isEqualTo("10.0");
  }

  @Test
  void aDeltaCountsOnceThoughItIsSentAgainAndIsZeroWhenAWholeCollectionLeavesItOut()
      throws IOException {
    startAgainWith(new Senders(true, false, timeNs -> true));
    ServerExpression rate = rateOf("hits_total", 5);
    probe.want(rate);
    pushAfter(10, "a", counter(DELTA, 95, 7));
    pushAfter(5, "a", counter(DELTA, 100, 7));
    pushAfter(5, "a", counter(DELTA, 105, 50), counter(DELTA, 105, 50));
    assertThat(probe.read(rate)).isEqualTo("10.0");
    pushAfter(5, "a", gauge(110, "a", 1));
    assertThat(probe.read(rate)).isEqualTo("0.0");
  }

  @Test
  void aSenderThatFallsSilentIsUnknownAndAtLastGone() throws IOException {
    ServerExpression depth = Aggregation.of(Aggregation.Function.SUM, SeriesSelector.of("depth"));
    probe.want(depth);
    begin(0, "a", gauge(100, "x", 1));
    assertThat(probe.read(depth)).isEqualTo("NOT_EVALUATED");
    begin(9, "b", gauge(109, "x", 2));
    pushAfter(1, "a", gauge(110, "x", 1));
    assertThat(probe.read(depth)).isEqualTo("3.0");
    pushAfter(5, "b", gauge(115, "x", 2));
    pushAfter(5, "b", gauge(120, "x", 2));
    assertThat(probe.read(depth)).isEqualTo("INPUT_FAILED");
    assertThat(streams.problems(probe.nowUs))
        .singleElement()
        .asString()
        .startsWith("depth has not");
    pushAfter(290, "b", gauge(410, "x", 2));
    assertThat(probe.read(depth)).isEqualTo("2.0");
  }

  @Test
  void aGaugeThatACollectionLeavesOutIsAwaitedAndAtLastGone() throws IOException {
    probe.want("depth");
    begin(10, "a", gauge(100, "x", 1), gauge(100, "y", 2));
    assertThat(probe.read("depth")).contains("queue, x]=1.0", "queue, y]=2.0");
    pushAfter(5, "a", gauge(105, "y", 3));
    publishAfter(1);
    assertThat(probe.read("depth")).isEqualTo("INPUT_FAILED");
    pushAfter(5, "a", gauge(111, "y", 3));
    assertThat(probe.read("depth")).isEqualTo("[exported_instance, a, job, shop, queue, y]=3.0");
  }

  @ParameterizedTest
  @ValueSource(longs = {200_000, 3_000_000})
  void aCollectionThatIsSplitIsNeverShownInPart(long apartUs) throws IOException {
    ServerExpression depth = Aggregation.of(Aggregation.Function.SUM, SeriesSelector.of("depth"));
    probe.want(depth);
    begin(10, "a", gauge(100, "x", 100), gauge(100, "y", 100));
    probe.nowUs += 4_000_000;
    take(parse("a", gauge(105, "x", 50)), probe.nowUs);
    for (long untilUs = probe.nowUs + apartUs; probe.nowUs < untilUs; probe.nowUs += 100_000) {
      streams.publish(probe.nowUs);
      assertThat(probe.read(depth)).isIn("200.0", "INPUT_FAILED");
    }
    pushAfter(1, "a", gauge(105, "y", 160));
    assertThat(probe.read(depth)).isEqualTo("210.0");
  }

  @Test
  void aDeltaThatComesOutOfOrderCountsOnceAndStartsTheWindowAgain() throws IOException {
    ServerExpression rate = rateOf("hits_total", 5);
    probe.want(rate, SeriesSelector.of("hits_total"));
    pushAfter(10, "a", counter(DELTA, 100, 1));
    pushAfter(5, "a", counter(DELTA, 105, 10));
    pushAfter(1, "a", counter(DELTA, 103, 100));
    pushAfter(1, "a", counter(DELTA, 103, 100));
    assertThat(probe.read(rate)).isEqualTo("WINDOW_FILLING");
    assertThat(probe.read("hits_total")).endsWith("=111.0");
  }

  @Test
  void aDeltaThatIsTooLateToBeToldFromARepeatLeavesItsMetricUnknown() throws IOException {
    ServerExpression rate = rateOf("hits_total", 5);
    probe.want(rate, SeriesSelector.of("hits_total"));
    pushAfter(10, "a", counter(DELTA, 100, 10));
    for (int timeS = 101; timeS <= 132; timeS++) {
      pushAfter(1, "a", counter(DELTA, timeS, 10));
    }
    pushAfter(1, "a", counter(DELTA, 101, 10), counter(DELTA, 133, 10));
    assertThat(probe.read("hits_total")).as("a repeat, 31 late").endsWith("=340.0");

    pushAfter(1, "a", counter(DELTA, 101, 10));
    assertThat(probe.read("hits_total")).as("a repeat, 32 late").isEqualTo("AMBIGUOUS");
    for (int timeS = 134; timeS < 170; timeS++) {
      assertThat(probe.read(rate)).isIn("AMBIGUOUS", "INPUT_FAILED", "WINDOW_FILLING", "10.0");
      pushAfter(1, "a", counter(DELTA, timeS, 10));
    }
    assertThat(probe.read(rate)).isEqualTo("10.0");
  }

  @Test
  void aPauseInTheMiddleOfACollectionIsNotTakenForItsEnd() throws IOException {
    ServerExpression rate = rateOf("hits_total", 5);
    probe.want(rate);
    pushAfter(10, "a", counter(DELTA, 95, 50), gauge(95, "x", 1));
    pushAfter(5, "a", counter(DELTA, 100, 50), gauge(100, "x", 1));
    pushAfter(5, "a", counter(DELTA, 105, 50), gauge(105, "x", 1));
    probe.nowUs += 4_000_000;
    take(parse("a", gauge(110, "x", 1)), probe.nowUs);
    publishAfterPause(3);
    assertThat(probe.read(rate)).isEqualTo("INPUT_FAILED");
    pushAfter(1, "a", counter(DELTA, 110, 50));
    assertThat(probe.read(rate)).isEqualTo("10.0");
  }

  @Test
  void aLongPauseIsNotTakenForTheEndOfASender() throws IOException {
    probe.want("depth");
    begin(10, "a", gauge(100, "x", 1));
    publishAfterPause(400);
    assertThat(probe.read("depth")).isEqualTo("NOT_EVALUATED");
  }

  @Test
  void aWindowDoesNotBridgeAPauseInWhichASenderMayHaveGivenUp() throws IOException {
    ServerExpression rate = rateOf("hits_total", 200);
    probe.want(rate);
    for (int timeS = 100; timeS <= 320; timeS += 5) {
      pushAfter(5, "a", counter(DELTA, timeS, 50));
    }
    assertThat(probe.read(rate)).isEqualTo("10.0");
    publishAfterPause(30);
    pushAfter(1, "a", counter(DELTA, 325, 50));
    for (int timeS = 355; timeS <= 370; timeS += 5) {
      pushAfter(5, "a", counter(DELTA, timeS, 50));
    }
    assertThat(probe.read(rate)).isEqualTo("WINDOW_FILLING");
  }

  @Test
  void aWindowLosesNoSampleToACollectionThatWasNeverWholeOrCameOutOfOrder() throws IOException {
    ServerExpression peak =
        Aggregation.of(
            Aggregation.Function.MAX,
            WindowCall.of(
                WindowCall.Function.MAX_OVER_TIME,
                SeriesSelector.of("depth"),
                Duration.ofSeconds(10)));
    probe.want(peak);
    pushAfter(10, "a", gauge(100, "x", 1), gauge(100, "y", 1));
    pushAfter(5, "a", gauge(105, "x", 9));
    pushAfter(5, "a", gauge(110, "x", 1), gauge(110, "y", 1));
    assertThat(probe.read(peak)).isEqualTo("9.0");
    pushAfter(1, "a", gauge(105, "y", 20));
    assertThat(probe.read(peak)).isEqualTo("WINDOW_FILLING");
  }

  @Test
  void aSenderWhoseClockWentBackDoesNotKeepItsOldValuesStanding() throws IOException {
    probe.want("depth");
    begin(10, "a", gauge(100, "x", 1));
    for (int timeS = 50; timeS < 65; timeS += 5) {
      pushAfter(5, "a", gauge(timeS, "x", 2));
    }
    assertThat(probe.read("depth")).isEqualTo("INPUT_FAILED");
    for (int timeS = 1; timeS < 45; timeS++) {
      pushAfter(7, "a", gauge(timeS, "x", 2));
      assertThat(probe.read("depth")).isNotEmpty().doesNotEndWith("=1.0");
    }
  }

  @Test
  void aNewSendersFirstCollectionIsNotTakenToBeWhole() throws IOException {
    probe.want("depth");
    pushAfter(10, "a", gauge(100, "x", 100));
    publishAfter(2);
    assertThat(probe.read("depth")).isEqualTo("NOT_EVALUATED");
  }

  @Test
  void aCounterThatComesBackAfterItWasMarkedStaleIsNotNew() throws IOException {
    ServerExpression rate = rateOf("hits_total", 10);
    probe.want(rate);
    pushAfter(10, "a", counter(CUMULATIVE, 100, 1_000_000));
    pushAfter(5, "a", with("'flags':1", counter(CUMULATIVE, 105, 0)));
    pushAfter(5, "a", counter(CUMULATIVE, 110, 1_001_000));
    assertThat(probe.read(rate)).isEqualTo("100.0");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "4, false", "4, true"})
  void aSumThatAppearsMayBeOld(int collectionsBefore, boolean wasRequestRefused)
      throws IOException {
    ServerExpression rate = rateOf("hits_total", 10);
    probe.want(rate);
    publishAfter(10);
    String other = "'attributes':[{'key':'code','value':{'stringValue':'500'}}]";
    int timeS = 100;
    for (int i = 0; i < collectionsBefore; i++, timeS += 5) {
      pushAfter(5, "a", counter(CUMULATIVE, timeS, 7));
      if (wasRequestRefused && i == 1) {
        streams.onRequestTooLarge(probe.nowUs);
      }
    }
    for (int i = 0; i < 2; i++, timeS += 5) {
      pushAfter(
          5,
          "a",
          counter(CUMULATIVE, timeS, 7),
          with(other, counter(CUMULATIVE, timeS, 1_000_000)));
    }
    assertThat(probe.store.read(rate, probe.nowUs + 1, probe.nowUs + 1).values())
        .singleElement()
        .returns(0.0, value -> value.lo())
        .returns(100_000.0, value -> value.hi());
  }

  @Test
  void aRestartThatATotalDoesNotShowStartsTheWindowAgain() throws IOException {
    ServerExpression rate = rateOf("hits_total", 5);
    probe.want(rate);
    pushAfter(10, "a", startedAt(1, counter(CUMULATIVE, 100, 100)));
    pushAfter(5, "a", startedAt(102, counter(CUMULATIVE, 105, 10)));
    assertThat(probe.read(rate)).isEqualTo("2.0");
    pushAfter(5, "a", startedAt(107, counter(CUMULATIVE, 110, 50)));
    assertThat(probe.read(rate)).isEqualTo("WINDOW_FILLING");
  }

  @Test
  void twoSendersWithOneResourceAreAmbiguous() throws IOException {
    probe.want("depth");
    pushAfter(10, "a", startedAt(1, gauge(100, "x", 3)));
    pushAfter(1, "a", startedAt(2, gauge(101, "x", 100)));
    pushAfter(1, "a", startedAt(1, gauge(102, "x", 3)));
    assertThat(probe.read("depth")).isEqualTo("AMBIGUOUS");
  }

  @Test
  void twoValuesOfOneSeriesAtOneTimeAreAmbiguous() throws IOException {
    probe.want("depth");
    pushAfter(10, "a", gauge(100, "x", 1), gauge(100, "x", 2));
    assertThat(probe.read("depth")).isEqualTo("AMBIGUOUS");
  }

  @Test
  void aDataPointWithoutATimeIsUnknownAndNotAbsent() throws IOException {
    probe.want("depth");
    pushAfter(10, "a", gauge(0, "x", 1));
    assertThat(probe.read("depth")).isEqualTo("MALFORMED");
  }

  @Test
  void aClassicHistogramsBucketsAreCumulative() throws IOException {
    ServerExpression buckets =
        Aggregation.of(Aggregation.Function.SUM, SeriesSelector.of("wait_bucket"), "le");
    probe.want(buckets);
    begin(
        10,
        "a",
        """
        {'name':'wait','histogram':{'aggregationTemporality':2,'dataPoints':[{'timeUnixNano':'9000000000',
          'count':'7','explicitBounds':[0.5,1],'bucketCounts':['1','2','4']}]}}
        """);
    assertThat(probe.read(buckets)).isEqualTo("[0.5]=1.0 [1.0]=3.0 [+Inf]=7.0");
  }

  @Test
  void anExponentialHistogramThatChangesScaleCountsNothingTwice() throws IOException {
    ServerExpression rate = rateOf("wait", 1, "bucket");
    probe.want(rate);
    pushAfter(10, "a", exponential(100, 5, 31, "3"));
    pushAfter(1, "a", exponential(101, 5, 28, "2,0,0,3"));
    assertThat(probe.read(rate)).matches("\\[1.834\\d+,2.0]=2.0");
    pushAfter(1, "a", exponential(102, 0, 0, "6,9"));
    assertThat(probe.read(rate)).endsWith(",2.0]=0.0 [1.0,2.0]=1.0 [2.0,4.0]=9.0");
  }

  @Test
  void overHttpItTakesBothEncodingsAndRefusesWhatIsWrongOrTooLarge() throws IOException {
    probe.want("depth", "hits_total");
    try (OtlpServer server = new OtlpServer(new InetSocketAddress("127.0.0.1", 0), streams)) {
      take(parse("a", counter(CUMULATIVE, 99, 4), gauge(99, "x", 0)), probe.nowUs);
      byte[] protobuf = parse("a", counter(CUMULATIVE, 100, 5)).toByteArray();
      assertThat(post(server, "application/x-protobuf", protobuf)).isEqualTo(200);
      assertThat(post(server, JSON, json("a", gauge(100, "x", 1)))).isEqualTo(200);
      probe.nowUs = Clock.SYSTEM.monotonicUs();
      publishAfter(1);
      assertThat(probe.read("depth")).endsWith("=1.0");
      assertThat(probe.read("hits_total")).endsWith("=5.0");

      assertThat(post(server, JSON, protobuf)).isEqualTo(400);
      assertThat(post(server, "text/plain", protobuf)).isEqualTo(415);
      assertThat(post(server, JSON, new byte[OtlpServer.MAX_REQUEST_BYTES + 1])).isEqualTo(413);
      publishAfter(1);
      assertThat(probe.read("depth")).isEqualTo("TOO_MANY_SERIES");
    }
  }
}
