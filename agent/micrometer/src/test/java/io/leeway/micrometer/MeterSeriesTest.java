package io.leeway.micrometer;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MeterSeriesTest {
  private final SeriesProbe probe = new SeriesProbe();
  private final Feed feed = probe.store.addFeed(FeedConfig.of(Duration.ofSeconds(2)));
  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final MeterSeries series = new MeterSeries();
  private final AtomicLong number = new AtomicLong();

  @Test
  void aGaugeWhoseFunctionThrowsMakesItsMetricUnknown() {
    probe.want("backlog");
    series.add(Gauge.builder("backlog", () -> 5_000 / number.get()).register(registry));
    sample();
    assertThat(probe.read("backlog")).isEqualTo("INPUT_FAILED");

    number.set(1);
    sample();
    assertThat(probe.read("backlog")).isEqualTo("5000.0");
  }

  @Test
  void aFunctionsTotalMayBeOldThoughTheSampleThatFirstSawItWasDiscarded() {
    ServerExpression rate =
        WindowCall.of(
            WindowCall.Function.RATE, SeriesSelector.of("gets_total"), Duration.ofSeconds(1));
    probe.want(rate);
    sample();
    number.set(1_000_000);
    series.add(FunctionCounter.builder("gets", number, AtomicLong::get).register(registry));
    series.collect(new Scrape.Builder(feed::wants));
    sample();
    assertThat(probe.read(rate)).isEqualTo("0.0..1000000.0");

    number.addAndGet(200);
    sample();
    assertThat(probe.read(rate)).isEqualTo("200.0");
  }

  @Test
  void aNegativeAmountStartsACountersWindowsAgainAndIsNoReset() {
    ServerExpression rate =
        WindowCall.of(
            WindowCall.Function.RATE, SeriesSelector.of("sold_total"), Duration.ofSeconds(1));
    MeterSeries.RisingCounter sold =
        new MeterSeries.RisingCounter(registry.counter("sold").getId());
    series.add(sold);
    probe.want(rate);
    sold.increment(1_000_000);
    sample();

    sold.increment(-50);
    sample();
    assertThat(probe.read(rate)).isEqualTo("MALFORMED");

    sample();
    sold.increment(10);
    sample();
    assertThat(probe.read(rate)).isEqualTo("10.0");
  }

  private void sample() {
    probe.nowUs += 1_000_000;
    Scrape.Builder scrape = new Scrape.Builder(feed::wants);
    series.collect(scrape);
    feed.publish(scrape.build(), probe.nowUs);
  }
}
