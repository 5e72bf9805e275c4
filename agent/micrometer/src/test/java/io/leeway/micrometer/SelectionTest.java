package io.leeway.micrometer;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.Rate;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SelectionTest {
  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final Selection queued =
      new Selection("queued", "jobs", Tags.of("state", "queued"), null);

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
    Selection requests = new Selection("requests", "http", Tags.empty(), rate);
    Timer timer = registry.timer("http");
    requests.sample(registry, () -> 0);
    timer.record(Duration.ofSeconds(30));

    assertThat(requests.sample(registry, () -> 500_000)).isEqualTo(2);
  }

  @Test
  void theRateOfAMeterThatIsRemovedIsUnknown() {
    Rate rate = new Rate(Duration.ofSeconds(5), Duration.ofSeconds(2));
    Selection requests = new Selection("requests", "http", Tags.empty(), rate);
    Timer timer = registry.timer("http");
    requests.sample(registry, () -> 0);
    requests.sample(registry, () -> 1_000_000);
    registry.remove(timer);

    assertThat(requests.sample(registry, () -> 2_000_000)).isNaN();
  }
}
