package io.leeway.agent.series;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.ExpressionReading;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SeriesStoreTest extends StoreFixture {
  @Test
  void noSuchSeriesIsSaidOnlyOnceEveryInputThatCouldHaveItHasBeenRead() {
    Feed other = store.addFeed(EXPORTER);
    want(sum(X));
    scrape();
    assertThat(read(sum(X))).isEqualTo("NOT_EVALUATED");
    other.fail();
    assertThat(read(sum(X))).isEqualTo("INPUT_FAILED");
    nowUs += 10;
    other.publish(Scrape.EMPTY, nowUs);
    assertThat(read(sum(X))).isEmpty();
  }

  @Test
  void anInputThatFailsOrHangsSpoilsOnlyTheMetricsThatItHad() {
    Feed other = store.addFeed(EXPORTER);
    want(X, Y);
    other.publish(scrapeOf("y 2"), nowUs);
    scrape("x 1");
    assertThat(read(Y)).isEqualTo("2.0");
    scrape("x 1");
    assertThat(read(Y)).isEqualTo("INPUT_FAILED");
    other.fail();
    scrape("x 1");
    assertThat(read(X)).isEqualTo("1.0");
    assertThat(read(Y)).isEqualTo("INPUT_FAILED");
  }

  @Test
  void anInputThatWasNeverReadHasNoBearingOnAnotherJob() {
    store.addFeed(EXPORTER.withLabels(Labels.of("job", "dead")));
    ServerExpression alive =
        SeriesSelector.of("x", new LabelMatcher("job", LabelMatcher.Kind.NOT_EQUAL, "dead"));
    want(alive, X);
    scrape("x 1");
    assertThat(read(alive)).isEqualTo("1.0");
    assertThat(read(X)).isEqualTo("NOT_EVALUATED");
  }

  @Test
  void aMetricThatWasSkippedIsUnknownAndNotAbsent() {
    assertThat(feed.wants("x")).isFalse();
    want(X);
    feed.publish(new Scrape.Builder(metric -> false).add("x", Labels.NONE, 1).build(), nowUs);
    assertThat(read(X)).isEqualTo("NOT_EVALUATED");
    assertThat(feed.wants("x")).isTrue();
  }

  @Test
  void aDeclaredGaugeCountsOnlyWhereNoInputHasAMetricOfItsName() {
    Feed gauges = store.addFeedOfGauges(EXPORTER);
    want(sum(X), sum(Y));
    gauges.publish(scrapeOf("x 3", "y 5"), nowUs);
    scrape("x k a 1", "x k b 2");
    assertThat(read(sum(X))).isEqualTo("3.0");
    assertThat(read(sum(Y))).isEqualTo("5.0");
  }

  @Test
  void aScrapeDuringTheDoubtAboutAnInstantGivesBothItsValuesAndDoubtfulKeys() {
    want(sum(X, "k"));
    scrape("x k a 1", "x k b 2");
    scrape("x k a 3", "x k c 4");

    assertThat(text(store.read(sum(X, "k"), nowUs - 5, nowUs + 5)))
        .isEqualTo("[a]=1.0..3.0 [c]=4.0? [b]=2.0?");
    assertThat(text(store.read(sum(X, "k"), nowUs - 9, nowUs - 5))).isEqualTo("[a]=1.0 [b]=2.0");
    assertThat(text(store.read(sum(X, "k"), 0, nowUs - 5))).isEqualTo("NOT_EVALUATED");
  }

  @Test
  void anExplosionOfOneMetricsLabelsSpoilsNoOtherAndEndsWithIt() {
    want(sum(X), sum(Y));
    scrape(manySeries(SeriesLimits.SERIES_PER_METRIC + 1));
    assertThat(read(sum(X))).isEqualTo("TOO_MANY_SERIES");
    assertThat(read(sum(Y))).isEqualTo("7.0");
    scrape(manySeries(SeriesLimits.SERIES_PER_METRIC));
    assertThat(read(sum(X))).isEqualTo("5000.0");
  }

  @Test
  void tooManyKeysSpoilOnlyTheGroupedExpression() {
    want(sum(X), sum(X, "k"));
    scrape(manySeries(ExpressionReading.MAX_KEYS + 1));
    assertThat(read(sum(X, "k"))).isEqualTo("TOO_MANY_KEYS");
    assertThat(read(sum(X))).isEqualTo(ExpressionReading.MAX_KEYS + 1 + ".0");
  }

  @Test
  void whenHistoryWouldOutgrowMemoryTheLargestIsGivenUpUntilThereIsRoom() {
    List<ServerExpression> large =
        IntStream.rangeClosed(1, 4)
            .mapToObj(window -> sum(over(WindowCall.Function.STDDEV_OVER_TIME, window)))
            .toList();
    ServerExpression small = WindowCall.of(WindowCall.Function.RATE, Y, Duration.ofSeconds(1));
    List<ServerExpression> all = new ArrayList<>(large);
    all.add(small);
    store.setExpressions(all);
    for (int second = 0; second < 5; second++) {
      scrape(manySeries(4_000));
    }
    assertThat(large.stream().map(this::read))
        .containsExactly("TOO_MANY_SERIES", "TOO_MANY_SERIES", "0.0", "0.0");
    assertThat(read(small)).isEqualTo("0.0");

    want(large.get(0));
    for (int second = 0; second < 10; second++) {
      scrape(manySeries(4_000));
    }
    assertThat(read(large.get(0))).isEqualTo("0.0");
  }

  private static String[] manySeries(int count) {
    return Stream.concat(
            IntStream.range(0, count).mapToObj(index -> "x k " + index + " 1"), Stream.of("y 7"))
        .toArray(String[]::new);
  }
}
