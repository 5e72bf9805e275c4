package io.leeway.micrometer;

import io.leeway.agent.FakeRelay;
import io.leeway.agent.SourceConfig;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class LeewayMeterRegistryTest {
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
}
