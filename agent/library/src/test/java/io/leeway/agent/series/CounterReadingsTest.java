package io.leeway.agent.series;

import static io.leeway.protocol.expression.WindowCall.Function.DELTA;
import static io.leeway.protocol.expression.WindowCall.Function.INCREASE;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where a page's samples can be read in two ways, a window holds both. */
class CounterReadingsTest extends StoreFixture {
  private static final ServerExpression RISE = sum(over(INCREASE, 3));

  @BeforeEach
  void readAPage() {
    feed.close();
    feed =
        store.addFeed(
            FeedConfig.of(Duration.ofMinutes(2))
                .withNewCounters(FeedConfig.NewCounters.MAY_BE_OLD));
  }

  @ParameterizedTest
  @CsvSource({"10, 900", "15, 900", "60, 900", "300, 900", "3600, 900", "300, 15000", "300, 60000"})
  void wholeEventsThatAreInsideTheWindowAreItsLowerEnd(int windowS, long stepMs) {
    ServerExpression rise = sum(over(INCREASE, windowS));
    ServerExpression fall = sum(WindowCall.of(DELTA, Y, Duration.ofSeconds(windowS)));
    want(rise, fall);
    SplittableRandom random = new SplittableRandom(1);
    long windowUs = windowS * 1_000_000L;
    long lastWithoutUs = 0;
    int checked = 0;
    while (nowUs < 4 * windowUs) {
      nowUs += stepMs * 1_000 + random.nextLong(-30_000, 30_000);
      int events = nowUs > 2 * windowUs ? 3 : 0;
      lastWithoutUs = events == 0 ? nowUs - 20_000 : lastWithoutUs;
      feed.publish(scrapeOf("x " + events, "y " + -events), nowUs - 20_000, 20_000);
      if (events > 0 && nowUs - lastWithoutUs <= windowUs - windowUs / 64) {
        checked++;
        assertThat(valueOf(rise).lo()).isEqualTo(3);
        assertThat(valueOf(rise).hi()).isBetween(3.0, 3.15);
        assertThat(valueOf(fall).hi()).isEqualTo(-3);
      }
    }
    assertThat(checked).isGreaterThan(3);
    assertThat(read(rise)).isEqualTo("0.0");
  }

  @Test
  void aSteadyIncreaseOverMinutesIsUnderOnePercentWide() {
    ServerExpression rise = sum(over(INCREASE, 300));
    want(rise);
    while (nowUs < 900_000_000) {
      nowUs += 900_000;
      feed.publish(scrapeOf("x " + nowUs / 10_000), nowUs);
      if (nowUs > 305_000_000) {
        assertHolds(rise, 30_000);
        assertThat(valueOf(rise).range().width()).isLessThan(300);
      }
    }
  }

  @Test
  void anyPartOfANewCountersFirstValueMayBeARise() {
    fill("x k a 0");
    scrape("x k a 0", "x k b 40");
    assertThat(read(RISE)).isEqualTo("0.0..40.0");
    fill("x k a 0", "x k b 40");
    assertThat(read(RISE)).isEqualTo("0.0");
  }

  @ParameterizedTest
  @CsvSource({"0.5, 40.0", "2.5, 40.0", "20, 0.0..40.0", "600, 0.0..40.0", "-20, 0.0..40.0"})
  void theAgeOfANewCounterSettlesItsFirstValue(double ageS, String expected) {
    fill("x k a 0");
    scrape("x k a 0", "x k b 40", "x_created k b " + (wallUs() / 1e6 + 1 - ageS));
    assertThat(read(RISE)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"x_total, k b", "x_count, k b", "x_sum, k b", "x_bucket, k b le 1"})
  void eachPartOfAFamilyHasItsCreationTime(String metric, String labels) {
    ServerExpression rise =
        sum(WindowCall.of(INCREASE, SeriesSelector.of(metric), Duration.ofSeconds(3)));
    want(rise);
    for (int second = 0; second <= 3; second++) {
      scrape("y 1");
    }
    scrape(metric + " " + labels + " 40", "x_created k b " + (wallUs() / 1e6 + 0.5));
    assertThat(feed.wants("x_created")).isTrue();
    assertThat(read(rise)).isEqualTo("40.0");
  }

  @Test
  void aCounterThatComesBackNewlyCreatedCountsFromZero() {
    fill("x 1", "x_created 5");
    scrape("y 1");
    scrape("x 1", "x_created " + (wallUs() / 1e6 + 0.5));
    assertThat(read(RISE)).isEqualTo("1.0");
  }

  @ParameterizedTest
  @CsvSource({"6999, 4.0..7004.0", "3501, 0.0..3506.0", "3500, 3505.0", "0, 5.0"})
  void aCounterThatKeepsOverHalfMayHaveSlippedOrBeenReset(int after, String expected) {
    fill("x 7000");
    scrape("x " + after);
    scrape("x " + (after + 5));
    assertThat(read(RISE)).isEqualTo(expected);
  }

  @Test
  void theCreationTimeSettlesASmallFall() {
    fill("x 7000", "x_created 5");
    scrape("x 6999", "x_created 5");
    assertThat(read(RISE)).isEqualTo("0.0");
    fill("x 6999", "x_created 5");
    scrape("x 6998", "x_created " + (wallUs() / 1e6 + 0.5));
    assertThat(read(RISE)).isEqualTo("6998.0");
  }

  @ParameterizedTest
  @CsvSource({"RATE, 0.5, 16", "INCREASE, 0.5, 48", "RATE, -400, 16"})
  void aCounterThatIsCreatedAnewMayHavePassedItsOldTotal(
      WindowCall.Function function, double createdInS, double truth) {
    ServerExpression rise = sum(over(function, 3));
    want(rise);
    for (int second = 0; second < 20; second++) {
      scrape("x 40", "x_created 5");
    }
    String created = "x_created " + (wallUs() / 1e6 + createdInS);
    for (int second = 0; second < 3; second++) {
      scrape("x 48", created);
      assertHolds(rise, truth);
    }
    scrape("x 48", created);
    assertThat(read(rise)).isEqualTo("0.0");
  }

  @Test
  void aFirstErrorCountsThoughItsCounterIsDatedFromTheStartOfItsProcess() {
    fill("y 1");
    scrape("x 1", "x_created 5");

    assertHolds(RISE, 1);
  }

  private void fill(String... lines) {
    want(RISE);
    for (int second = 0; second <= 3; second++) {
      scrape(lines);
    }
  }
}
