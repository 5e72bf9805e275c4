package io.leeway.micrometer;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.Rate;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class MeterGroupTest {
  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final MeterGroup queued =
      new MeterGroup("queued", "jobs", Tags.of("state", "queued"), null);

  @Test
  void addsUpTheGaugesThatHaveItsTags() {
    Gauge.builder("jobs", () -> 3).tags("state", "queued", "pool", "a").register(registry);
    Gauge.builder("jobs", () -> 4).tags("state", "queued", "pool", "b").register(registry);
    Gauge.builder("jobs", () -> 500).tags("state", "done", "pool", "a").register(registry);

    assertThat(queued.sample(registry, () -> 0)).isEqualTo(7);
  }

  @Test
  void withNoMeterItIsUnknownAndNotZero() {
    assertThat(queued.sample(registry, () -> 0)).isNaN();
  }

  @Test
  void aTimersRateIsOfItsCountAndNotItsTime() {
    Rate rate = new Rate(Duration.ofSeconds(5), Duration.ofSeconds(2));
    MeterGroup requests = new MeterGroup("requests", "http", Tags.empty(), rate);
    Timer timer = registry.timer("http");
    requests.sample(registry, () -> 0);
    timer.record(Duration.ofSeconds(30));

    assertThat(requests.sample(registry, () -> 500_000)).isEqualTo(2);
  }

  @Test
  void aNewMeterCountsFromZero() {
    Rate rate = new Rate(Duration.ofSeconds(5), Duration.ofSeconds(2));
    MeterGroup errors = new MeterGroup("errors", "http", Tags.empty(), rate);
    registry.counter("http", "uri", "/old").increment(1_000);
    errors.sample(registry, () -> 0);
    assertThat(errors.sample(registry, () -> 1_000_000)).isZero();
    registry.counter("http", "uri", "/new").increment(300);

    assertThat(errors.sample(registry, () -> 2_000_000)).isEqualTo(150);
  }

  @Test
  void theTimeBeforeTheFirstMeterIsPartOfItsWindow() {
    Rate rate = new Rate(Duration.ofSeconds(10), Duration.ofSeconds(2));
    MeterGroup errors = new MeterGroup("errors", "http", Tags.empty(), rate);
    for (int second = 0; second < 20; second++) {
      long nowUs = second * 1_000_000L;
      assertThat(errors.sample(registry, () -> nowUs)).isNaN();
    }

    registry.counter("http").increment(30);

    assertThat(errors.sample(registry, () -> 20_000_000)).isEqualTo(3);
  }

  @Test
  void aNewFunctionsTotalMayBeOldSoItsRateIsUnknownForAWindow() {
    Rate rate = new Rate(Duration.ofSeconds(1), Duration.ofSeconds(2));
    MeterGroup gets = new MeterGroup("gets", "cache", Tags.empty(), rate);
    registry.counter("cache", "name", "a");
    gets.sample(registry, () -> 0);
    FunctionCounter.builder("cache", this, any -> 300).tag("name", "b").register(registry);

    assertThat(gets.sample(registry, () -> 1_000_000)).isNaN();
    assertThat(gets.sample(registry, () -> 2_000_000)).isZero();
  }

  @Test
  void theRateOfAMeterThatIsRemovedIsUnknown() {
    Rate rate = new Rate(Duration.ofSeconds(5), Duration.ofSeconds(2));
    MeterGroup requests = new MeterGroup("requests", "http", Tags.empty(), rate);
    Timer timer = registry.timer("http");
    requests.sample(registry, () -> 0);
    requests.sample(registry, () -> 1_000_000);
    registry.remove(timer);

    assertThat(requests.sample(registry, () -> 2_000_000)).isNaN();
  }
}
