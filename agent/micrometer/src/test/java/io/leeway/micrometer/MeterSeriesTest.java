package io.leeway.micrometer;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.micrometer.core.instrument.Clock;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.LongTaskTimer;
import io.micrometer.core.instrument.Measurement;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Statistic;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a.shipped",
        "a.created",
        "a.total",
        "a_total",
        "a.bucket",
        "a.info",
        "a.created.total",
        "a.total.info",
        "a.bytes",
        "a.bytes.total",
        "a.seconds",
        "total",
        "5xx.errors",
        "aTotal"
      })
  void metersHaveTheNamesThatThePrometheusRegistryGivesThem(String name) {
    for (String unit : Arrays.asList(null, "", "bytes")) {
      List<Function<MeterRegistry, Meter>> kinds =
          List.of(
              Counter.builder(name).baseUnit(unit)::register,
              Gauge.builder(name, () -> 1).baseUnit(unit)::register,
              DistributionSummary.builder(name).baseUnit(unit)::register,
              Timer.builder(name)::register);
      for (Function<MeterRegistry, Meter> kind : kinds) {
        PrometheusMeterRegistry scraped = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        MeterSeries bridged = new MeterSeries();
        Meter meter = kind.apply(scraped);
        bridged.add(
            meter instanceof DistributionSummary
                ? new MeterSeries.HistogramSummary(
                    meter.getId(), Clock.SYSTEM, DistributionStatisticConfig.DEFAULT, 1)
                : meter);
        Scrape.Builder scrape = feed.newScrape();
        bridged.collect(scrape);

        assertThat(scrape.build().metrics().keySet())
            .as("a %s in '%s'", meter.getId().getType(), unit)
            .containsAll(namesIn(scraped));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(Statistic.class)
  void aCustomMeterHasTheSeriesThatThePrometheusRegistryGivesIt(Statistic statistic) {
    PrometheusMeterRegistry scraped = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    series.add(
        Meter.builder("custom", Meter.Type.OTHER, List.of(new Measurement(() -> 2, statistic)))
            .register(scraped));
    String name = namesIn(scraped).get(0);
    probe.want(name);
    sample();

    assertThat(scraped.scrape()).contains(name + "{statistic=\"" + statistic + "\"} 2");
    assertThat(probe.read(name)).isEqualTo("[statistic, " + statistic + "]=2.0");
  }

  @ParameterizedTest
  @EnumSource(names = {"OTHER", "GAUGE", "COUNTER", "DISTRIBUTION_SUMMARY"})
  void aCustomMeterHasItsUnitOnlyWhereThePrometheusRegistryGivesIt(Meter.Type type) {
    PrometheusMeterRegistry scraped = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    series.add(
        Meter.builder("custom", type, List.of(new Measurement(() -> 2, Statistic.VALUE)))
            .baseUnit("bytes")
            .register(scraped));
    String name = namesIn(scraped).get(0);
    probe.want(name);
    sample();

    assertThat(probe.read(name)).isEqualTo("[statistic, VALUE]=2.0");
  }

  @Test
  void aTagThatBeginsWithADigitHasTheLabelThatThePrometheusRegistryGivesIt() {
    PrometheusMeterRegistry scraped = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    series.add(Gauge.builder("depth", () -> 2).tag("5xx", "y").register(scraped));
    probe.want("depth");
    sample();

    assertThat(scraped.scrape()).contains("depth{_xx=\"y\"} 2");
    assertThat(probe.read("depth")).isEqualTo("[_xx, y]=2.0");
  }

  @Test
  void runningTasksHaveTheBucketsThatThePrometheusRegistryGivesThem() {
    PrometheusMeterRegistry scraped = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    LongTaskTimer tasks =
        LongTaskTimer.builder("batch")
            .serviceLevelObjectives(Duration.ofHours(1))
            .register(scraped);
    series.add(tasks);
    tasks.start();
    probe.want(namesIn(scraped).toArray(String[]::new));
    sample();

    assertThat(namesIn(scraped))
        .contains("batch_seconds_gsum")
        .allMatch(name -> probe.read(name).contains("."));
    assertThat(probe.read("batch_seconds_bucket"))
        .matches("\\[le, 3600(.0)?]=1.0 \\[le, \\+Inf]=1.0");
    assertThat(probe.read("batch_seconds_gcount")).isEqualTo("1.0");
  }

  private static List<String> namesIn(PrometheusMeterRegistry scraped) {
    return scraped
        .scrape()
        .lines()
        .filter(it -> !it.startsWith("#"))
        .map(it -> it.replaceFirst("[ {].*", ""))
        .toList();
  }

  private void sample() {
    probe.nowUs += 1_000_000;
    Scrape.Builder scrape = new Scrape.Builder(feed::wants);
    series.collect(scrape);
    feed.publish(scrape.build(), probe.nowUs);
  }
}
