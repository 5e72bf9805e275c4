package io.leeway.micrometer;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.FakeRelay;
import io.leeway.agent.SourceConfig;
import io.leeway.protocol.expression.SeriesSelector;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LeewayMeterRegistryTest {
  @Test
  void everyMeterIsOfferedWithItsTagsUnderItsPrometheusName() throws IOException {
    try (FakeRelay relay = new FakeRelay()) {
      MeterRegistry registry =
          LeewayMeterRegistry.builder().start(SourceConfig.builder("s1").relay(relay.address()));
      try {
        Counter.builder("jobs.sent")
            .baseUnit("bytes")
            .tag("queue.name", "a")
            .register(registry)
            .increment(5);
        Timer.builder("http.requests")
            .serviceLevelObjectives(Duration.ofMillis(250))
            .register(registry)
            .record(Duration.ofSeconds(1));

        relay.awaitReading(SeriesSelector.of("jobs_sent_bytes_total"), "[queue_name, a]=5.0");
        relay.awaitReading(
            SeriesSelector.of("http_requests_seconds_bucket"), "[le, 0.25]=0.0 [le, +Inf]=1.0");
      } finally {
        registry.close();
      }
    }
  }

  @Test
  void aCounterDoesNotFallByANegativeAmount() throws IOException {
    try (FakeRelay relay = new FakeRelay()) {
      MeterRegistry registry =
          LeewayMeterRegistry.builder().start(SourceConfig.builder("s1").relay(relay.address()));
      try {
        registry.counter("sold").increment(1_000);
        registry.counter("sold").increment(-50);

        assertThat(registry.counter("sold").count()).isEqualTo(1_000);
        relay.awaitReading(SeriesSelector.of("sold_total"), "1000.0");
      } finally {
        registry.close();
      }
    }
  }

  @Test
  void reportsAnApplicationsMeterUntilItIsRemoved() throws IOException {
    CompositeMeterRegistry application = new CompositeMeterRegistry();
    AtomicInteger jobs = new AtomicInteger(7);
    Gauge meter = Gauge.builder("jobs", jobs::get).register(application);
    try (FakeRelay relay = new FakeRelay()) {
      application.add(
          LeewayMeterRegistry.builder()
              .gauge("jobs_queued", "jobs")
              .start(SourceConfig.builder("s1").relay(relay.address())));
      relay.await(report -> report.readings().get(0).lo() == 7);

      jobs.set(8);
      relay.await(report -> report.readings().get(0).lo() == 8);

      application.remove(meter);
      relay.await(report -> !report.readings().get(0).isKnown());
    } finally {
      application.close();
    }
  }

  @Test
  void aGaugeThatHangsFromItsFirstCallIsUnknownAndNotAbsent() throws IOException {
    CompletableFuture<Integer> waiting = new CompletableFuture<>();
    try (FakeRelay relay = new FakeRelay()) {
      MeterRegistry registry =
          LeewayMeterRegistry.builder().start(SourceConfig.builder("s1").relay(relay.address()));
      try {
        relay.awaitReading(SeriesSelector.of("waiting"), "");
        Gauge.builder("waiting", waiting::join).register(registry);
        relay.awaitReading(SeriesSelector.of("waiting"), "INPUT_FAILED");
        waiting.complete(900);
        relay.awaitReading(SeriesSelector.of("waiting"), "900.0");
      } finally {
        waiting.complete(0);
        registry.close();
      }
    }
  }
}
