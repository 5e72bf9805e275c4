package io.leeway.agent.series;

import static io.leeway.protocol.expression.WindowCall.Function.COUNT_OVER_TIME;
import static io.leeway.protocol.expression.WindowCall.Function.DERIV;
import static io.leeway.protocol.expression.WindowCall.Function.INCREASE;
import static io.leeway.protocol.expression.WindowCall.Function.IRATE;
import static io.leeway.protocol.expression.WindowCall.Function.MAX_OVER_TIME;
import static io.leeway.protocol.expression.WindowCall.Function.PREDICT_LINEAR;
import static io.leeway.protocol.expression.WindowCall.Function.RATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Windows of an exporter that serves cached samples, and says when it took each. */
class StampedSamplesTest extends StoreFixture {
  private static final String UNKNOWN = "-Infinity..Infinity?";

  @Test
  void eachSeriesIsMeasuredByItsOwnTimestamps() {
    ServerExpression ahead = sum(new WindowCall(PREDICT_LINEAR, X, Duration.ofSeconds(60), 100));
    want(
        sum(over(RATE, 30)),
        sum(over(RATE, 300)),
        sum(over(IRATE, 30)),
        sum(over(DERIV, 60)),
        sum(over(INCREASE, 300)),
        sum(over(COUNT_OVER_TIME, 84)),
        ahead);
    while (nowUs < 700_000_000) {
      nowUs += 900_000;
      publish(nowUs / 12_000_000 * 12_000_000, nowUs / 7_000_000 * 7_000_000);
      if (nowUs > 305_000_000) {
        assertIsCloseTo(sum(over(RATE, 30)), 1, 1e-9);
        assertIsCloseTo(sum(over(RATE, 300)), 1, 1e-9);
        assertIsCloseTo(sum(over(IRATE, 30)), 1, 1e-9);
        assertIsCloseTo(sum(over(DERIV, 60)), 1, 1e-9);
        assertIsCloseTo(ahead, nowUs / 1e6 + 100, 1e-6);
        assertHolds(sum(over(INCREASE, 300)), 300);
        assertIsCloseTo(sum(over(COUNT_OVER_TIME, 84)), 7 + 12, 2);
      }
    }
  }

  @Test
  void aWindowWithNoNewSampleIsUnknown() {
    want(sum(over(RATE, 10)), sum(over(MAX_OVER_TIME, 10)));
    while (nowUs < 40_000_000) {
      nowUs += 1_000_000;
      publish(Math.min(nowUs, 20_000_000));
    }
    assertThat(read(sum(over(RATE, 10)))).isEqualTo(UNKNOWN);
    assertThat(read(sum(over(MAX_OVER_TIME, 10)))).isEqualTo(UNKNOWN);
  }

  @Test
  void aTimestampThatGoesBackSpoilsOnlyTheWindowsThatHoldIt() {
    ServerExpression rate = sum(over(RATE, 10));
    want(rate);
    for (int second = 1; second <= 30; second++) {
      nowUs += 1_000_000;
      Scrape.Builder page = new Scrape.Builder(metric -> true).add("x", Labels.NONE, second);
      feed.publish(page.stampLast("x", wallUs() - (second < 20 ? 0 : 3_000_000)).build(), nowUs);
      if (second > 10) {
        assertThat(read(rate)).isEqualTo(second < 20 || second == 30 ? "1.0" : UNKNOWN);
      }
    }
  }

  /** Publishes counters that rise by 0.5 a second, as sampled at these times, in a slow read. */
  private void publish(long... sampledUs) {
    Scrape.Builder page = new Scrape.Builder(metric -> true);
    for (int i = 0; i < sampledUs.length; i++) {
      page.add("x", Labels.of("k", "c" + i), sampledUs[i] / 2e6);
      page.stampLast("x", wallUs() - nowUs + sampledUs[i]);
    }
    feed.publish(page.build(), nowUs - 300_000, 300_000);
  }
}
