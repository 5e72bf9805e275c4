package io.leeway.agent.series;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.expression.WindowCall.Function;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Windows that a new server may use before they have filled. */
class PartialWindowTest extends StoreFixture {
  private static final ServerExpression RATE = partial(Function.RATE, 0);
  private static final ServerExpression WHILE_PARTIAL = X.whilePartial(Duration.ofSeconds(100));

  /** Three steps of 10 are extended by half a step, unless a counter would then be below zero. */
  @ParameterizedTest
  @CsvSource({
    "RATE, 100, 0.35",
    "INCREASE, 100, 35",
    "INCREASE, 0, 30",
    "INCREASE, 2, 32",
    "INCREASE, 5, 35",
    // Prometheus 2.42 extends these all the way to zero, and gives 36, 0.38 and 40.
    "INCREASE, 6, 35",
    "RATE, 8, 0.35",
    "INCREASE, 10, 35",
    "INCREASE, 11, 35",
    "DELTA, 2, 35",
    "CHANGES, 2, 3",
    "IRATE, 2, 10",
    "MIN_OVER_TIME, 2, 2",
    "COUNT_OVER_TIME, 2, 4",
    "DERIV, 2, 10"
  })
  void aNewServerGivesWhatPrometheusWould(Function function, int first, double expected) {
    store.onNewId();
    IntStream.range(0, 3).forEach(step -> scrape("x " + (first + 10 * step)));
    want(partial(function, 0), over(function, 100));
    scrape("x " + (first + 30));

    assertIsCloseTo(partial(function, 0), expected, 1e-9);
    assertThat(read(over(function, 100)))
        .isEqualTo(function == Function.IRATE ? "10.0" : "WINDOW_FILLING");
  }

  @ParameterizedTest
  @EnumSource
  void aWindowThatHasFilledIsAsAnyOther(Function function) {
    store.onNewId();
    StoreFixture plain = new StoreFixture() {};
    want(partial(function, 0), WHILE_PARTIAL);
    plain.want(over(function, 100));
    for (int second = 0; second < 110; second++) {
      scrape("x " + second * second);
      plain.scrape("x " + second * second);
      assertThat(read(partial(function, 0))).doesNotContain("FILLING");
      assertThat(read(WHILE_PARTIAL).isEmpty()).isEqualTo(second >= 100);
    }
    assertThat(read(partial(function, 0))).isEqualTo(plain.read(over(function, 100)));
  }

  @Test
  void aServerWhoseIdIsNotNewWaitsForItsWindowAndItsOffset() {
    ServerExpression delayed = partial(Function.RATE, 50);
    want(RATE, delayed, WHILE_PARTIAL);
    for (int second = 0; second < 170; second++) {
      scrape("x " + second);
      assertThat(List.of(read(RATE), read(delayed))).isSubsetOf("WINDOW_FILLING", "1.0");
      assertThat(read(WHILE_PARTIAL)).isEmpty();
    }
    assertThat(read(delayed)).isEqualTo("1.0");
  }

  @Test
  void aWindowThatMayBePartialFillsBesideOneThatMayNot() {
    ServerExpression mean = sum(partial(Function.AVG_OVER_TIME, 0));
    scrape("x 5");
    want(mean, over(Function.AVG_OVER_TIME, 100));
    IntStream.range(0, 102).forEach(second -> scrape("x 5"));
    assertThat(read(mean)).isEqualTo("5.0");
  }

  @Test
  void aNewServerThatHasLostSamplesWaitsToo() {
    store.onNewId();
    want(RATE);
    scrape("x 1");
    assertThat(read(RATE)).isEmpty();
    nowUs += 30_000_000;
    scrape("x 2");
    scrape("x 3");
    assertThat(read(RATE)).isEqualTo("WINDOW_FILLING");
  }

  @Test
  void aCheckpointShowsThatAServerIsNotNew() {
    scrape("x 1");
    StoreFixture next = new StoreFixture() {};
    next.nowUs = nowUs;
    next.store.restore(store.save());
    next.store.onNewId();
    next.want(RATE);
    next.scrape("x 2");
    next.scrape("x 3");
    assertThat(next.read(RATE)).isIn("WINDOW_FILLING", "INPUT_FAILED");
  }

  @Test
  void onlyANewServerKnowsThatItHasNeverHadAMetric() {
    want(RATE, over(Function.MAX_OVER_TIME, 100));
    scrape("y 1");
    scrape("y 1");
    assertThat(read(RATE)).isEqualTo("WINDOW_FILLING");
    store.onNewId();
    scrape("y 1");
    assertThat(read(RATE) + read(over(Function.MAX_OVER_TIME, 100))).isEmpty();
  }

  @Test
  void aWindowIsNotUsedBeforeItIsCountedAsPartial() {
    Feed other = store.addFeed(EXPORTER);
    want(RATE, WHILE_PARTIAL);
    other.publish(scrapeOf("y 1"), nowUs);
    scrape("x 1");
    scrape("x 2");

    store.onNewId();
    other.publish(scrapeOf("y 1"), nowUs);
    assertThat(read(RATE)).isEqualTo("WINDOW_FILLING");

    scrape("x 3");
    assertThat(read(RATE)).doesNotContain("FILLING");
    assertThat(read(WHILE_PARTIAL)).isNotEmpty();
  }

  private static ServerExpression partial(Function function, int offsetS) {
    SeriesSelector selector = new SeriesSelector("x", List.of(), Duration.ofSeconds(offsetS));
    return WindowCall.of(function, selector.allowingPartial(), Duration.ofSeconds(100));
  }
}
