package io.leeway.daemon.otlp;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.SeriesProbe;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the agent cannot be sure of is unknown, and its sender is told what to set. */
class OtlpRefusalsTest extends OtlpFixture {
  private static final String UNKNOWN = "[A-Z_]+";
  private static final ServerExpression RATE = rateOf("hits_total", 10);
  private static final ServerExpression DEPTH =
      Aggregation.of(Aggregation.Function.SUM, SeriesSelector.of("depth"));

  @BeforeEach
  void wantBoth() {
    probe.want(RATE, DEPTH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deltasAreNeverKnownEvenWhileTheyAreIdleAndSpoilNoOtherMetric(boolean hasPromises)
      throws IOException {
    startAgainWith(promising(hasPromises, hasPromises));
    for (int timeS = 100; timeS <= 150; timeS += 5) {
      pushAfter(5, "a", counter(DELTA, timeS, 500), gauge(timeS, "x", 7));
      assertThat(probe.read(RATE)).matches(UNKNOWN);
      assertRefused(1, "hits_total is refused", "TEMPORALITY_PREFERENCE=cumulative");
    }
    for (int timeS = 155; timeS <= 400; timeS += 5) {
      pushAfter(5, "a", gauge(timeS, "x", 7));
      assertThat(probe.read(RATE)).matches(UNKNOWN);
      assertThat(probe.read(DEPTH)).isEqualTo("7.0");
    }
    for (int timeS = 405; timeS <= 415; timeS += 5) {
      pushAfter(5, "a", counter(CUMULATIVE, timeS, 100 * timeS), gauge(timeS, "x", 7));
    }
    assertThat(probe.read(RATE)).isEqualTo("100.0");
  }

  @Test
  void aTotalWhoseStartMovesAtEachExportIsRefusedUntilItsStartStays() throws IOException {
    for (int timeS = 100; timeS <= 200; timeS += 5) {
      pushAfter(5, "a", startedAt(timeS - 5, counter(CUMULATIVE, timeS, 10 * timeS)));
      if (timeS >= 110) {
        assertThat(probe.read(RATE)).isEqualTo("MALFORMED");
        assertRefused(1, "hits_total is refused", "start time moves");
      }
    }
    for (int timeS = 205; timeS <= 300; timeS += 5) {
      pushAfter(5, "a", startedAt(195, counter(CUMULATIVE, timeS, 10 * timeS)));
    }
    assertThat(probe.read(RATE)).isEqualTo("10.0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "histogram; 'explicitBounds':[1,10],'bucketCounts':[5,9,10]; do not add up",
        "histogram; 'explicitBounds':[1,10],'bucketCounts':[1,1,1]; do not add up",
        "histogram; 'explicitBounds':[1],'bucketCounts':[5,4,1]; buckets are wrong",
        "exponentialHistogram; 'positive':{'bucketCounts':[5,9,10]}; do not add up",
        "exponentialHistogram; 'zeroCount':1,'positive':{'bucketCounts':[10]}; do not add up"
      })
  void aHistogramWhoseBucketsAreNotItsCountIsRefused(String kind, String buckets, String advice)
      throws IOException {
    probe.want("wait_count");
    for (int timeS = 100; timeS <= 200; timeS += 5) {
      pushAfter(
          5,
          "a",
          "{'name':'wait','%s':{'aggregationTemporality':2,'dataPoints':[{'timeUnixNano':'%d000000000','count':10,%s}]}}"
              .formatted(kind, timeS, buckets));
    }
    assertThat(probe.read("wait_count")).isEqualTo("MALFORMED");
    assertRefused(1, "wait is refused", advice);
  }

  @Test
  void aValueThatIsNaNIsNamedAndCostsOnlyItsOwnCollection() throws IOException {
    for (int timeS = 100; timeS <= 200; timeS += 5) {
      pushAfter(5, "a", gauge(timeS, "x", 7).replace(":7}", timeS == 195 ? ":'NaN'}" : ":7}"));
      if (timeS == 195) {
        assertRefused(1, "depth is refused", "NaN");
      }
    }
    assertThat(probe.read(DEPTH)).isEqualTo("7.0");
  }

  @Test
  void aMetricThatItsSdkHasCutIsUnknown() throws IOException {
    String overflow = "'attributes':[{'key':'otel.metric.overflow','value':{'boolValue':true}}]";
    for (int timeS = 100; timeS <= 150; timeS += 5) {
      pushAfter(
          5,
          "a",
          counter(CUMULATIVE, timeS, timeS),
          with(overflow, counter(CUMULATIVE, timeS, 99 * timeS)));
    }
    assertThat(probe.read(RATE)).isEqualTo("TOO_MANY_SERIES");
    assertRefused(2, "cardinality limit");
  }

  @ParameterizedTest
  @CsvSource({"100, 0", "100, 3", "120, 0", "120, 3"})
  void aCollectionThatIsSplitIsNeverShownInPart(int splitsFromS, int apartS) throws IOException {
    for (int timeS = 100; timeS <= 180; timeS += 5) {
      if (timeS < splitsFromS || timeS > 150) {
        pushAfter(5, "a", gauge(timeS, "x", 50), gauge(timeS, "y", 160));
      } else {
        pushAfter(5 - apartS, "a", gauge(timeS, "x", 50));
        assertThat(probe.read(DEPTH)).matches(UNKNOWN);
        pushAfter(apartS, "a", gauge(timeS, "y", 160));
        assertThat(probe.read(DEPTH)).matches(UNKNOWN);
        assertRefused(1, "batch size");
      }
    }
    assertThat(probe.read(DEPTH)).as("while it may still split").matches(UNKNOWN);
    assertRefused(2, "batch size");

    connection++;
    closeOtherConnections();
    for (int timeS = 185; timeS <= 200; timeS += 5) {
      pushAfter(5, "a", gauge(timeS, "x", 50), gauge(timeS, "y", 160));
    }
    assertThat(probe.read(DEPTH)).as("since a new connection is no new process").matches(UNKNOWN);
    assertRefused(2, "batch size", "restart the agent");
  }

  /** The sender splits at two series, sends four whole, and later sends a part of any size. */
  @ParameterizedTest
  @CsvSource({"1, 5", "2, 5", "4, 5", "4, 7200"})
  void aSenderThatHasSplitOnceIsNeverBelievedAgain(int batchSize, int silentS) throws IOException {
    splitOnceAndThenSendFourWhole();
    publishAfter(silentS);
    for (int timeS = 165 + silentS; timeS <= 200 + silentS; timeS += 5) {
      pushAfter(5, "a", gauges(timeS, batchSize));
      assertThat(probe.read(DEPTH)).as("while the rest may be on its way").matches(UNKNOWN);
      assertRefused(batchSize, "batch size");
    }
  }

  @Test
  void aPartThatComesAfterTheNextCollectionShowsASplitToo() throws IOException {
    begin(10, "a", gauge(100, "x", 1));
    pushAfter(4, "a", gauge(105, "x", 1), gauge(105, "y", 2));
    pushAfter(1, "a", gauge(100, "y", 2));
    for (int timeS = 110; timeS <= 160; timeS += 5) {
      pushAfter(5, "a", gauge(timeS, "x", 1), gauge(timeS, "y", 2));
    }
    assertThat(probe.read(DEPTH)).matches(UNKNOWN);
    assertRefused(2, "batch size");
  }

  @Test
  void aSenderThatHasSplitIsBelievedAgainOnTheOperatorsPromise() throws IOException {
    startAgainWith(promising(true, false));
    splitOnceAndThenSendFourWhole();
    assertThat(probe.read(DEPTH)).isEqualTo("4.0");
  }

  @Test
  void aSenderWhoseOnlySeriesChangesItsLabelIsBelievedAgain() throws IOException {
    begin(10, "a", gauge(100, "x", 1));
    for (int timeS = 105; timeS <= 160; timeS += 5) {
      pushAfter(5, "a", gauge(timeS, "y", 2));
    }
    assertThat(probe.read(DEPTH)).isEqualTo("2.0");
  }

  @Test
  void aCollectionIsHeldUntilASecondPartWithNewSeriesWouldHaveCome() throws IOException {
    begin(10, "a", gauge(100, "x", 1));
    take(parse("a", gauge(101, "x", 50)), probe.nowUs);
    probe.nowUs += 400_000;
    receiver.publish(probe.nowUs);
    assertThat(probe.read(DEPTH)).isEqualTo("1.0");
    take(parse("a", gauge(101, "y", 160)), probe.nowUs);
    publishAfter(1);
    assertThat(probe.read(DEPTH)).matches(UNKNOWN);
  }

  @Test
  void twoPipelinesWithOneResourceAreRefused() throws IOException {
    for (int timeS = 100; timeS < 180; timeS++) {
      pushAfter(1, "a", timeS % 8 == 0 ? counter(CUMULATIVE, timeS, timeS) : gauge(timeS, "x", 1));
      if (timeS >= 104) {
        assertThat(probe.read(RATE)).matches(UNKNOWN);
        assertRefused(1, "its own resource");
      }
    }
  }

  @Test
  void aCollectionThatIsSentAgainCostsNothing() throws IOException {
    for (int timeS = 100; timeS <= 120; timeS += 5) {
      pushAfter(4, "a", counter(CUMULATIVE, timeS, 100 * timeS));
      pushAfter(1, "a", counter(CUMULATIVE, 100, 10_000));
    }
    assertThat(probe.read(RATE)).isEqualTo("100.0");
    assertThat(receipt.messages()).isEmpty();
  }

  @Test
  void aCollectorIsAdmittedOnlyByAPromiseAndMayThenBatchCollections() throws IOException {
    shared = new Connection();
    shared.onIntermediarySeen();
    pushABatchOfTwoProcesses();
    assertThat(probe.read(DEPTH)).isEqualTo("AMBIGUOUS");
    assertRefused(4, "unique_resources = true");

    startAgainWith(promising(false, true));
    publishAfter(10);
    pushABatchOfTwoProcesses();
    assertThat(probe.read(DEPTH)).isEqualTo("510.0");
  }

  @Test
  void aSeriesThatIsLeftOutHasEndedAtOnceIfCollectionsArePromisedWhole() throws IOException {
    startAgainWith(promising(true, false));
    pushAfter(10, "a", gauge(100, "x", 1), gauge(100, "y", 2));
    pushAfter(5, "a", gauge(105, "y", 2));
    assertThat(probe.read(DEPTH)).isEqualTo("2.0");
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 200})
  void aConditionThatHeldOfADeadSenderStaysInDoubtUntilThatIsBack(int last) throws IOException {
    ServerExpression deep = SeriesProbe.eachAbove(SeriesSelector.of("depth"), new Constant(100));
    probe.want(deep, DEPTH);
    begin(10, "a", gauge(100, "x", last));
    pushAfter(5, "a", gauge(105, "x", last));

    publishAfter(900);
    assertThat(probe.read(deep).endsWith(SeriesProbe.IN_DOUBT)).isEqualTo(last > 100);
    assertThat(probe.read(DEPTH)).isEmpty();

    begin(5, "a", gauge(1_010, "x", 7));
    pushAfter(5, "a", gauge(1_015, "x", 7));
    assertThat(probe.read(deep)).isEmpty();
  }

  @Test
  void aMetricWithTooManySeriesSpoilsNoOther() throws IOException {
    for (int second = 100; second <= 115; second += 5) {
      int timeS = second;
      String many =
          IntStream.rangeClosed(0, SeriesLimits.SERIES_PER_METRIC)
              .mapToObj(i -> gauge(timeS, "q" + i, 1))
              .collect(Collectors.joining(","));
      pushAfter(5, "a", many, counter(CUMULATIVE, timeS, 100 * timeS));
    }
    assertThat(probe.read(DEPTH)).isEqualTo("TOO_MANY_SERIES");
    assertThat(probe.read(RATE)).isEqualTo("100.0");
    assertRefused(SeriesLimits.SERIES_PER_METRIC + 1, "depth is refused");
  }

  @Test
  void lateCollectionsNeverStandAndCostOnlyAWindow() throws IOException {
    begin(10, "a", counter(CUMULATIVE, 100, 10_000), gauge(100, "x", 7));
    for (int timeS = 50; timeS < 54; timeS++) {
      pushAfter(1, "a", counter(CUMULATIVE, timeS, 100 * timeS), gauge(timeS, "x", 900));
      assertThat(probe.read(DEPTH)).matches(UNKNOWN);
      assertRefused(2, "num_consumers");
    }
    for (int timeS = 105; timeS <= 115; timeS++) {
      pushAfter(1, "a", counter(CUMULATIVE, timeS, 100 * timeS), gauge(timeS, "x", 7));
    }
    assertThat(probe.read(RATE)).isEqualTo("100.0");
  }

  @ParameterizedTest
  @CsvSource({"50, false", "107, true"})
  void aSenderThatHasSplitIsBelievedAgainOnceItsProcessHasRestarted(int startS, boolean isNew)
      throws IOException {
    begin(10, "a", gauge(100, "x", 1), startedAt(50, counter(CUMULATIVE, 100, 9)));
    pushAfter(4, "a", startedAt(50, counter(CUMULATIVE, 105, 9)));
    pushAfter(1, "a", gauge(105, "x", 1));
    for (int timeS = 110; timeS <= 160; timeS += 5) {
      pushAfter(5, "a", gauge(timeS, "x", 1), startedAt(startS, counter(CUMULATIVE, timeS, 9)));
    }

    assertThat(probe.read(DEPTH)).matches(isNew ? "1.0" : UNKNOWN);
  }

  @Test
  void aSenderOfGaugesThatHasBeenPutRightIsBelievedAgainAtAnOperatorsWord() throws IOException {
    splitOnceAndThenSendFourWhole();
    for (int timeS = 165; timeS <= 4_000; timeS += 5) {
      if (timeS == 3_980) {
        assertThat(probe.read(DEPTH)).matches(UNKNOWN);
        probe.store.dropSilentSenders();
      }
      pushAfter(5, "a", gauges(timeS, 4));
    }

    assertThat(probe.read(DEPTH)).isEqualTo("4.0");
  }

  @Test
  void aSenderThatHasSplitIsNotBelievedForChangingItsConnection() throws IOException {
    splitOnceAndThenSendFourWhole();
    connection++;
    closeOtherConnections();
    for (int timeS = 165; timeS <= 220; timeS += 5) {
      pushAfter(5, "a", gauges(timeS, 4));
    }

    // This collection has a fifth series, in a part that has yet to come.
    pushAfter(5, "a", gauges(225, 4));
    assertThat(probe.read(DEPTH)).matches(UNKNOWN);
  }

  private void splitOnceAndThenSendFourWhole() throws IOException {
    begin(10, "a", gauges(100, 1));
    pushAfter(4, "a", gauges(105, 2));
    pushAfter(1, "a", gauge(105, "q2", 1));
    for (int timeS = 110; timeS <= 160; timeS += 5) {
      pushAfter(5, "a", gauges(timeS, 4));
    }
  }

  private static String[] gauges(int timeS, int count) {
    return IntStream.range(0, count).mapToObj(i -> gauge(timeS, "q" + i, 1)).toArray(String[]::new);
  }

  private void pushABatchOfTwoProcesses() throws IOException {
    var batch =
        parse("a", gauge(100, "x", 1)).toBuilder()
            .mergeFrom(parse("b", gauge(100, "x", 2)))
            .mergeFrom(parse("a", gauge(101, "x", 500)))
            .mergeFrom(parse("b", gauge(101, "x", 10)));
    take(batch.build(), probe.nowUs);
    publishAfter(2);
  }

  private void assertRefused(int points, String... advice) {
    assertThat(receipt.rejectedPoints()).isEqualTo(points);
    assertThat(String.join("; ", receipt.messages())).contains(advice);
    assertThat(problems()).contains(advice);
  }
}
