package io.leeway.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.ManualClock;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class GaugeTest {
  private final AtomicInteger wakeUps = new AtomicInteger();

  @Test
  void settingAllocatesNothingEvenWhenItWakesTheAgent() throws IOException {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    int sets = 200_000;
    try (FakeRelay relay = new FakeRelay();
        Agent agent =
            Agent.start(SourceConfig.builder("s1").relay(relay.address()).gauges("g").build())) {
      Gauge gauge = agent.gauge("g");
      gauge.tripPoints().set(0, 1);
      gauge.set(2);

      long beforeBytes = threads.getCurrentThreadAllocatedBytes();
      for (int i = 0; i < sets; i++) {
        gauge.tripPoints().takeTripped();
        gauge.set(i);
      }
      long bytes = threads.getCurrentThreadAllocatedBytes() - beforeBytes;

      assertThat(bytes).as("allowing for what compiling allocates").isLessThan(sets / 20);
    }
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aWriterThatIsStalledHoldsUpNoOtherAndTheValueIsUnknownMeanwhile()
      throws InterruptedException {
    StallingClock clock = new StallingClock();
    Gauge gauge = new Gauge(new History(clock, 4), wakeUps::incrementAndGet);
    Thread stalled = new Thread(() -> gauge.set(1));
    stalled.start();
    clock.entered.join();

    gauge.set(2);
    assertThat(gauge.history().between(1, 1, Long.MAX_VALUE)).isNull();

    clock.released.complete(true);
    stalled.join();
  }

  @Test
  void manySpikesWakeTheAgentOnce() {
    Gauge gauge = new Gauge(new History(new ManualClock(), 4), wakeUps::incrementAndGet);
    gauge.tripPoints().set(0, 10);
    gauge.set(10);
    assertThat(wakeUps).hasValue(0);

    gauge.set(11);
    gauge.set(-1);
    assertThat(wakeUps).hasValue(1);
  }

  private static final class StallingClock implements Clock {
    final CompletableFuture<Boolean> entered = new CompletableFuture<>();
    final CompletableFuture<Boolean> released = new CompletableFuture<>();

    @Override
    public long monotonicUs() {
      entered.complete(true);
      released.join();
      return 0;
    }

    @Override
    public long wallUs() {
      return 0;
    }
  }
}
