package io.leeway.agent.series;

import static io.leeway.protocol.expression.WindowCall.Function.AVG_OVER_TIME;
import static io.leeway.protocol.expression.WindowCall.Function.INCREASE;
import static io.leeway.protocol.expression.WindowCall.Function.MAX_OVER_TIME;
import static io.leeway.protocol.expression.WindowCall.Function.PREDICT_LINEAR;
import static io.leeway.protocol.expression.WindowCall.Function.RATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WindowTest extends StoreFixture {
  private static final ServerExpression RISE = sum(over(INCREASE, 3));

  /** The window starts at the sample 10, and then holds 14, 2, 2 and 6. */
  @ParameterizedTest
  @CsvSource({
    "RATE, 2.5",
    "IRATE, 4",
    "INCREASE, 10",
    "DELTA, -4",
    "IDELTA, 4",
    "CHANGES, 3",
    "RESETS, 1",
    "DERIV, -2.4",
    "PREDICT_LINEAR, 2.4",
    "AVG_OVER_TIME, 6",
    "MIN_OVER_TIME, 2",
    "MAX_OVER_TIME, 14",
    "SUM_OVER_TIME, 24",
    "COUNT_OVER_TIME, 4",
    "LAST_OVER_TIME, 6",
    "PRESENT_OVER_TIME, 1",
    "STDVAR_OVER_TIME, 24",
    "STDDEV_OVER_TIME, 4.898979485566356"
  })
  void eachFunction(WindowCall.Function function, double expected) {
    want(over(function, 4));
    List.of(99, 0, 10, 14, 2, 2, 6).forEach(value -> scrape("x " + value));

    assertIsCloseTo(over(function, 4), expected, 1e-9);
  }

  @Test
  void aWindowIsUnknownUntilItHasFilled() {
    want(RISE);
    for (int second = 0; second < 3; second++) {
      scrape("x " + second);
      assertThat(read(RISE)).isEqualTo("WINDOW_FILLING");
    }
    scrape("x 3");
    assertThat(read(RISE)).isEqualTo("3.0");
  }

  @ParameterizedTest
  @ValueSource(longs = {100_000, 700_000, 900_000, 990_000, 1_010_000, 1_900_000})
  void aWindowFillsWhateverTheStepBetweenSamples(long stepUs) {
    want(over(RATE, 10));
    for (nowUs = 0; nowUs < 10_000_000 + stepUs; nowUs += stepUs) {
      feed.publish(scrapeOf("x " + nowUs), nowUs);
    }
    assertIsCloseTo(over(RATE, 10), 1e6, 1e-3);
  }

  @Test
  void oneCountersRiseDoesNotHideAnothersReset() {
    fill("x k a 100", "x k b 0");
    scrape("x k a 5", "x k b 200");
    assertThat(read(RISE)).isEqualTo("205.0");
  }

  @Test
  void aSeriesThatHasGoneCountsUntilItsLastRiseLeavesTheWindow() {
    fill("x k a 0");
    scrape("x k a 7");
    scrape();
    scrape();
    assertThat(read(RISE)).isEqualTo("7.0");
    scrape();
    assertThat(read(RISE)).isEmpty();
  }

  @Test
  void aSeriesThatComesBackToAPageGoesOnFromItsLastValue() {
    fill("x k a 1000", "x k b 0");
    scrape("x k b 0");
    scrape("x k a 1002", "x k b 0");
    assertThat(read(RISE)).isEqualTo("2.0");
  }

  @Test
  void aWildSampleLeavesNoTraceOnceItHasLeftTheWindow() {
    ServerExpression rate = sum(over(RATE, 10));
    want(rate);
    for (int second = 0; second < 40; second++) {
      scrape(second == 20 ? "x 18446744073709551615" : "x " + 100 * second);
    }
    assertThat(read(rate)).isEqualTo("100.0");
  }

  @ParameterizedTest
  @ValueSource(ints = {13, 100})
  void aRiseThatMayHaveComeBeforeTheWindowIsNotTakenForCertain(int gap) {
    ServerExpression rate = sum(over(RATE, 10));
    want(rate);
    for (int second = 0; second < 20 + gap; second++) {
      scrape(second < 20 ? "x " + 100 * second : "y 1");
    }
    for (int second = 20 + gap; second < 30 + gap; second++) {
      scrape("x " + 100 * second);
      assertHolds(rate, 100);
      assertThat(valueOf(rate).hi()).isLessThanOrEqualTo(10.0 * gap + 100);
    }
    scrape("x " + 100 * (30 + gap));
    assertThat(read(rate)).isEqualTo("100.0");
  }

  @Test
  void aCounterTooLargeToShowItsRisesIsNotTakenToStandStill() {
    fill("x 1e19");
    scrape("x 10000000000000000100");
    assertHolds(RISE, 100);
  }

  @Test
  void anInputThatHasClosedIsUnknownUntilItsRisesHaveLeftTheWindow() {
    Feed other = store.addFeed(EXPORTER);
    want(RISE);
    for (int second = 0; second < 4; second++) {
      scrape("x k a 1");
      other.publish(scrapeOf("x k b " + second), nowUs);
    }
    other.close();
    scrape("x k a 1");
    assertThat(read(RISE)).isEqualTo("INPUT_FAILED");
    fill("x k a 1");
    assertThat(read(RISE)).isEqualTo("0.0");
  }

  @Test
  void aNewCounterOnAPageCountsFromItsFirstValue() {
    fill("x k a 0");
    scrape("x k a 0", "x k b 1000");
    scrape("x k a 0", "x k b 1001");
    assertThat(read(RISE)).isEqualTo("1.0");
  }

  @Test
  void aCounterThatIsKnownToBeNewCountsFromZero() {
    feed.close();
    feed = store.addFeed(FeedConfig.of(Duration.ofSeconds(2)));
    fill();
    scrape("x k b 5");
    assertThat(read(RISE)).isEqualTo("5.0");
    scrape();
    scrape("x k b 6");
    assertThat(read(RISE)).isEqualTo("11.0");
  }

  @Test
  void aCounterThatFallsBelowZeroHasNoRate() {
    fill("x 1");
    scrape("x -1");
    assertThat(read(RISE)).isEqualTo("-Infinity..Infinity?");
  }

  @Test
  void aSampleThatIsNoNumberSpoilsOnlyTheWindowsThatHoldIt() {
    fill("x 1");
    scrape("x NaN");
    for (int value = 2; value < 5; value++) {
      scrape("x " + value);
      assertThat(read(RISE)).isEqualTo("-Infinity..Infinity?");
    }
    scrape("x 5");
    assertThat(read(RISE)).isEqualTo("3.0");
  }

  @Test
  void aGapOfOverAFifthOfTheWindowStartsItAgainAndAShorterOneIsBridged() {
    ServerExpression brief = over(RATE, 10);
    ServerExpression ample = over(RATE, 60);
    want(brief, ample);
    for (int second = 0; second <= 60; second++) {
      scrape("x " + second);
    }
    nowUs += 9_000_000;
    scrape("x 70");

    assertThat(read(brief)).isEqualTo("WINDOW_FILLING");
    assertThat(read(ample)).isEqualTo("1.0");
  }

  @Test
  void aWindowShorterThanTheStepBetweenSamplesIsUnknown() {
    want(over(RATE, 1));
    scrape("x 1");
    nowUs += 1_000_000;
    scrape("x 2");
    assertThat(read(over(RATE, 1))).isEqualTo("WINDOW_TOO_SHORT");
  }

  @Test
  void aWindowThatStartsFarFromAnySampleIsUnknown() {
    feed.close();
    feed = store.addFeed(FeedConfig.of(Duration.ofMinutes(1)));
    want(over(RATE, 10));
    scrape("x 1");
    nowUs += 30_000_000;
    scrape("x 2");
    scrape("x 3");
    assertThat(read(over(RATE, 10))).isEqualTo("WINDOW_TOO_SHORT");
  }

  @Test
  void anHourSeesASpikeOfOneSampleForAnHourToWithinAMinute() {
    ServerExpression peak = over(MAX_OVER_TIME, 3_600);
    ServerExpression mean = over(AVG_OVER_TIME, 3_600);
    want(peak, mean);
    for (int second = 0; second < 1_000 + 3_540; second++) {
      scrape(second == 1_000 ? "x 9" : "x 1");
    }
    assertThat(read(peak)).isEqualTo("9.0");
    for (int second = 0; second < 120; second++) {
      scrape("x 1");
    }
    assertThat(read(peak)).isEqualTo("1.0");
    assertThat(read(mean)).isEqualTo("1.0");
  }

  @Test
  void aSteadyRateIsRightHoweverUnevenlyItIsSampled() {
    ServerExpression rate = over(RATE, 300);
    ServerExpression ahead = new WindowCall(PREDICT_LINEAR, X, Duration.ofSeconds(300), 60);
    want(rate, ahead);
    SplittableRandom random = new SplittableRandom(1);
    while (nowUs < 1_000_000_000) {
      nowUs += random.nextLong(100_000, 2_000_000);
      feed.publish(scrapeOf("x " + (1e12 + nowUs)), nowUs);
      if (nowUs > 305_000_000) {
        assertIsCloseTo(rate, 1e6, 1e-3);
        assertIsCloseTo(ahead, 1e12 + nowUs + 6e7, 1.0);
      }
    }
  }

  @Test
  void anOffsetGivesTheSeriesAsTheyWere() {
    SeriesSelector earlier = new SeriesSelector("x", List.of(), Duration.ofSeconds(2));
    ServerExpression rate = sum(WindowCall.of(RATE, earlier, Duration.ofSeconds(1)));
    want(sum(earlier, "k"), rate);
    scrape("x k a 1");
    scrape("x k a 4");
    assertThat(read(sum(earlier, "k"))).isEqualTo("WINDOW_FILLING");
    scrape("x k b 8");
    scrape("x k b 9");

    assertThat(read(sum(earlier, "k"))).isEqualTo("[a]=4.0");
    assertThat(read(rate)).isEqualTo("3.0");
  }

  @Test
  void aNewExpressionTakesOverTheHistoryOfAnEqualPart() {
    fill("x k a 1");
    want(sum(over(INCREASE, 3), "k"));
    scrape("x k a 2");
    assertThat(read(sum(over(INCREASE, 3), "k"))).isEqualTo("[a]=1.0");
  }

  private void fill(String... lines) {
    want(RISE);
    for (int second = 0; second <= 3; second++) {
      scrape(lines);
    }
  }
}
