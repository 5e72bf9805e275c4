package io.leeway.daemon.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.time.Clock;
import io.opentelemetry.proto.common.v1.AnyValue;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.metrics.v1.MetricsData;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
        "hits.per.second, {hit}/s, 'gauge':{}, hits_per_second_per_second",
        "cpu.utilization, 1, 'gauge':{}, cpu_utilization_ratio",
        "2xx--bytes, By/s, 'sum':{}, _2xx_bytes_per_second"
      })
  void namesAreThoseThatPrometheusGives(String name, String unit, String data, String expected)
      throws IOException {
    MetricsData request = parse("a", "{'name':'%s','unit':'%s',%s}".formatted(name, unit, data));
    assertThat(OtlpNames.of(request.getResourceMetrics(0).getScopeMetrics(0).getMetrics(0)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "_shard, key_shard",
    ".shard, key_shard",
    "__own, __own",
    "5xx, key_5xx",
    "a..b:c, a__b_c",
    "a\uD83D\uDE00b, a_b"
  })
  void soAreLabels(String key, String label) {
    KeyValue attribute =
        KeyValue.newBuilder()
            .setKey(key)
            .setValue(AnyValue.newBuilder().setStringValue("v"))
            .build();

    assertThat(OtlpNames.of(List.of(attribute)).toMap()).containsOnlyKeys(label);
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
    assertThat(receiver.problems(probe.nowUs))
        .singleElement()
        .asString()
        .startsWith("{instance=a, job=shop} has stopped");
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
    pushAfter(9, "a", gauge(120, "y", 3));
    assertThat(probe.read("depth")).isEqualTo("INPUT_FAILED");
    publishAfter(1);
    assertThat(probe.read("depth")).isEqualTo("[exported_instance, a, job, shop, queue, y]=3.0");
  }

  @Test
  void aLongPauseIsNotTakenForTheEndOfASender() throws IOException {
    probe.want("depth");
    begin(10, "a", gauge(100, "x", 1));
    publishAfterPause(400);
    assertThat(probe.read("depth")).isEqualTo("NOT_EVALUATED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWindowLosesNoSampleToACollectionThatWasNeverWholeOrCameOutOfOrder(boolean isSplit)
      throws IOException {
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
    assertThat(probe.read(peak)).as("the peak is still on its way").isEqualTo("WINDOW_FILLING");
    pushAfter(1, "a", (isSplit ? "" : gauge(105, "x", 9) + ",") + gauge(105, "y", 20));
    assertThat(probe.read(peak)).isEqualTo("INPUT_FAILED");
    pushAfter(5, "a", gauge(116, "x", 1), gauge(116, "y", 1));
    begin(8, "a", gauge(124, "x", 1), gauge(124, "y", 1));
    assertThat(probe.read(peak)).isEqualTo(isSplit ? "INPUT_FAILED" : "WINDOW_FILLING");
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
    assertThat(probe.read("depth")).isEqualTo("INPUT_FAILED");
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
        receiver.onRequestLost(Refusal.TOO_LARGE, probe.nowUs);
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
  void aLostRequestMayHaveHadAPagesMetric() throws IOException {
    ServerExpression rate = rateOf("hits_total", 60);
    Feed page = probe.store.addFeed(FeedConfig.of(Duration.ofSeconds(2)));
    probe.want(rate);
    List<String> readings = new ArrayList<>();
    for (int second = 1; second <= 160; second++) {
      publishAfter(1);
      Scrape.Builder scrape = page.newScrape();
      scrape.add("hits_total", Labels.NONE, second);
      page.publish(scrape.build(), probe.nowUs);
      if (second == 85) {
        receiver.onRequestLost(Refusal.TOO_LARGE, probe.nowUs);
      } else if (second % 40 == 0) {
        readings.add(probe.read(rate));
      }
    }

    assertThat(readings).endsWith("1.0", "WINDOW_FILLING", "1.0");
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
    startAgainWith(promising(false, true));
    probe.want("depth", "hits_total");
    try (OtlpServer server = new OtlpServer(new InetSocketAddress("127.0.0.1", 0), receiver)) {
      publishAfter(9);
      int nowS = (int) (Clock.SYSTEM.wallUs() / 1_000_000);
      byte[] protobuf = parse("a", counter(CUMULATIVE, nowS - 1, 5)).toByteArray();
      assertThat(post(server, "application/x-protobuf", protobuf)).isEqualTo(200);
      assertThat(post(server, JSON, json("a", counter(CUMULATIVE, nowS, 5), gauge(nowS, "x", 1))))
          .isEqualTo(200);
      probe.nowUs = Clock.SYSTEM.monotonicUs();
      publishAfter(1);
      assertThat(probe.read("depth")).endsWith("=1.0");
      assertThat(probe.read("hits_total")).endsWith("=5.0");

      assertThat(post(server, JSON, protobuf)).isEqualTo(400);
      assertThat(post(server, "text/plain", protobuf)).isEqualTo(415);
      assertThat(post(server, JSON, new byte[OtlpHandler.MAX_REQUEST_BYTES + 1])).isEqualTo(413);
      publishAfter(1);
      assertThat(probe.read("depth")).isEqualTo("TOO_MANY_SERIES");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2fa      | 'stringValue':'on'  | {key_2fa=on, pod_name=b}
          pod.name | 'stringValue':'a'   | {pod_name=a;b}
          a:b      | 'doubleValue':2.0   | {a_b=2, pod_name=b}
          k        | 'doubleValue':1e21  | {k=1e+21, pod_name=b}
          k        | 'intValue':1e3      | {k=1000, pod_name=b}
          k        | 'arrayValue':{'values':[{'stringValue':'x'},{'intValue':5.0}]}  | {k=["x",5], pod_name=b}
          k        | 'kvlistValue':{'values':[{'key':'a','value':{'boolValue':true}}]} | {k={"a":true}, pod_name=b}
          """)
  void labelsAreThoseThatPrometheusGives(String key, String value, String expected)
      throws IOException {
    String attributes =
        "'attributes':[{'key':'pod_name','value':{'stringValue':'b'}},{'key':'%s','value':{%s}}]"
            .formatted(key, value);
    MetricsData request = parse("a", with(attributes, counter(CUMULATIVE, 100, 1)));
    assertThat(
            DataPoint.allOf(request.getResourceMetrics(0).getScopeMetrics(0).getMetrics(0))
                .get(0)
                .labels())
        .hasToString(expected);
  }

  @Test
  void aMetricOfTwoScopesHasTheSeriesOfBoth() throws IOException {
    probe.want("hits_total");
    for (int timeS = 100; timeS <= 110; timeS += 5) {
      pushAfter(
          5,
          "a",
          counter(CUMULATIVE, timeS, 1)
              + "]},{'scope':{'name':'db'},'metrics':["
              + counter(CUMULATIVE, timeS, 2));
    }
    assertThat(probe.read("hits_total")).contains("shop]=1.0", "shop, otel_scope_name, db]=2.0");
  }

  @Test
  void aMetricThatASenderGainsHasAWindowAtOnce() throws IOException {
    ServerExpression rate = rateOf("hits_total", 20);
    probe.want(rate);
    for (int timeS = 100; timeS <= 130; timeS += 5) {
      pushAfter(5, "a", gauge(timeS, "x", 1));
    }
    pushAfter(5, "a", gauge(135, "x", 1), counter(CUMULATIVE, 135, 40));
    assertThat(probe.read(rate)).isEqualTo("0.0..2.0");
  }

  @Test
  void byDefaultASenderThatPushesOnceAMinuteIsAwaitedAfterAStartAndThenAlwaysKnown()
      throws IOException {
    receiver.removeFeeds();
    receiver =
        receiverOf(
            new OtlpConfig(
                Labels.NONE,
                new MetricNames(List.of("depth")),
                OtlpConfig.DEFAULT_STALENESS,
                false,
                false));
    receiver.addFeeds(probe.store);
    probe.want("depth", "node_load1");
    for (int second = 0; second < 400; second++) {
      if (second % 60 == 5 && second > 60) {
        take(parse("a", gauge(second, "x", 7)), probe.nowUs);
      }
      publishAfter(1);
      assertThat(probe.read("depth")).matches(second < 74 ? "[A-Z_]+" : ".*=7.0");
      assertThat(probe.read("node_load1")).isEmpty();
    }
  }

  @Test
  void aCounterThatReturnsAfterItWasForgottenMayHaveStartedAgain() throws IOException {
    WindowCall rise =
        WindowCall.of(
            WindowCall.Function.INCREASE,
            SeriesSelector.of("hits_total"),
            Duration.ofSeconds(1_000));
    probe.want(rise);
    for (int timeS = 100; timeS < 1_600; timeS += 10) {
      if (timeS < 1_200) {
        pushAfter(10, "a", gauge(timeS, "x", 1), startedAt(50, counter(CUMULATIVE, timeS, 40)));
      } else {
        pushAfter(10, "a", gauge(timeS, "x", 1));
      }
    }
    pushAfter(10, "a", gauge(1_600, "x", 1), startedAt(1_195, counter(CUMULATIVE, 1_600, 125)));

    KeyedValue value = probe.store.read(rise, probe.nowUs + 1, probe.nowUs + 1).values().get(0);
    assertThat(125.0).isBetween(value.lo(), value.hi());
  }
}
