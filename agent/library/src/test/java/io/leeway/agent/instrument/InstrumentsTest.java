package io.leeway.agent.instrument;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import java.time.Duration;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class InstrumentsTest {
  private final Instruments instruments = new Instruments();
  private final SeriesProbe probe = new SeriesProbe();
  private final Feed feed = probe.store.addFeed(FeedConfig.of(Duration.ofSeconds(2)));

  @Test
  void equalLabelsFindTheSameInstrument() {
    instruments.counter("hits_total", "a", "1", "b", "2").increment();
    instruments.counter("hits_total", "b", "2", "a", "1").add(2);
    assertThat(read("hits_total")).isEqualTo("[a, 1, b, 2]=3.0");
  }

  @Test
  void aGaugeExistsFromWhenItIsSetUntilItIsRemoved() {
    LabelledGauge gauge = instruments.gauge("depth");
    assertThat(read("depth")).isEmpty();
    gauge.set(4);
    assertThat(read("depth")).isEqualTo("4.0");
    gauge.remove();
    assertThat(read("depth")).isEmpty();
  }

  @Test
  void aHistogramHasBothKindsOfBucketEachWithItsUpperBound() {
    Histogram histogram = instruments.histogram("wait", new double[] {1, 0.5});
    histogram.observe(1);
    histogram.observe(0, 2);
    histogram.observe(-2);

    assertThat(read("wait_bucket")).isEqualTo("[le, 0.5]=3.0 [le, 1.0]=4.0 [le, +Inf]=4.0");
    assertThat(read("wait_sum")).isEqualTo("-1.0");
    assertThat(read("wait"))
        .startsWith("[bucket, -2.0,-1.834")
        .contains("E-13]=2.0 [bucket, 0.917")
        .endsWith(",1.0]=1.0");
  }

  @Test
  void anAmountThatCannotBeCountedLeavesItsMetricUnknownForASample() {
    instruments.counter("hits_total").add(Double.NaN);
    assertThat(read("hits_total")).isEqualTo("MALFORMED");
    instruments.counter("hits_total").add(2);
    assertThat(read("hits_total")).isEqualTo("2.0");

    instruments.histogram("wait").observe(Double.POSITIVE_INFINITY);
    assertThat(read("wait_count")).isEqualTo("MALFORMED");
    instruments.histogram("wait").observe(1);
    assertThat(read("wait_count")).isEqualTo("1.0");
  }

  @Test
  void aSumThatFallsRestartsOnlyTheWindowsThatWouldReadItAsAReset() {
    Histogram signed = instruments.histogram("wait", "k", "a");
    Histogram rising = instruments.histogram("wait", "k", "b");
    ServerExpression rate = ofSum(WindowCall.Function.RATE, "a");
    ServerExpression delta = ofSum(WindowCall.Function.DELTA, "a");
    ServerExpression otherRate = ofSum(WindowCall.Function.RATE, "b");
    probe.want(rate, delta, otherRate);
    signed.observe(20, 1_000);
    for (int second = 0; second < 8; second++) {
      signed.observe(second == 4 ? -2_000 : 20);
      rising.observe(5);
      Scrape.Builder scrape = new Scrape.Builder(feed::wants);
      instruments.collect(scrape);
      probe.nowUs += 1_000_000;
      feed.publish(scrape.build(), probe.nowUs);
      if (second >= 2) {
        assertThat(probe.read(rate)).endsWith(second == 4 ? "WINDOW_FILLING" : "=20.0");
        assertThat(probe.read(delta)).endsWith(second == 4 ? "=-2000.0" : "=20.0");
        assertThat(probe.read(otherRate)).endsWith("=5.0");
      }
    }
  }

  private static ServerExpression ofSum(WindowCall.Function function, String k) {
    LabelMatcher matcher = new LabelMatcher("k", LabelMatcher.Kind.EQUAL, k);
    return WindowCall.of(function, SeriesSelector.of("wait_sum", matcher), Duration.ofSeconds(1));
  }

  @Property
  void aValueAtABoundaryIsInTheBucketBelowIt(@ForAll @IntRange(min = -300, max = 8_000) int index) {
    double top = Double.parseDouble(Buckets.positive(Buckets.SCALE, index).split(",", 2)[1]);
    assertThat(Buckets.indexOf(top)).isEqualTo(index);
    assertThat(Buckets.indexOf(Math.nextUp(top))).isEqualTo(index + 1);
  }

  @Test
  void anExplosionMakesOnlyItsOwnMetricUnknown() {
    for (int id = 0; id < 10 * SeriesLimits.SERIES_PER_METRIC; id++) {
      instruments.counter("many_total", "id", "u" + id).increment();
    }
    instruments.counter("few_total").increment();

    assertThat(read("many_total")).isEqualTo("TOO_MANY_SERIES");
    assertThat(read("few_total")).isEqualTo("1.0");
  }

  @Test
  void whenNamesExplodeOneThatIsNotHeldIsUnknownAndNotAbsent() {
    for (int id = 0; id < SeriesLimits.SERIES_PER_INPUT + 2_000; id++) {
      instruments.counter("m" + id).increment();
    }
    assertThat(read("m21999")).isEqualTo("TOO_MANY_SERIES");
  }

  @Test
  void aNameThatNoQueryCouldSpellIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> instruments.counter("http.requests"))
        .withMessageEndingWith("write http_requests");
  }

  @Test
  void aGaugeThatIsRemovedFreesItsPlaceAndCanBeSetAgain() {
    LabelledGauge first = instruments.gauge("progress", "job", "j0");
    for (int job = 0; job <= SeriesLimits.SERIES_PER_METRIC; job++) {
      LabelledGauge gauge = instruments.gauge("progress", "job", "j" + job);
      gauge.set(0.5);
      gauge.remove();
    }
    instruments.gauge("progress", "job", "j0").set(1);
    first.set(2);
    assertThat(read("progress")).isEqualTo("[job, j0]=2.0");
    first.remove();
    assertThat(read("progress")).isEmpty();
    first.set(3);
    assertThat(read("progress")).isEqualTo("[job, j0]=3.0");
  }

  private String read(String metric) {
    probe.want(metric);
    Scrape.Builder scrape = new Scrape.Builder(feed::wants);
    instruments.collect(scrape);
    feed.publish(scrape.build(), probe.nowUs);
    return probe.read(metric);
  }
}
