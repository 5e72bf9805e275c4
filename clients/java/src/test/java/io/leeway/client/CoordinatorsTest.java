package io.leeway.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpClient;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class CoordinatorsTest {
  /** Longer than a test may take, so only the probes that come early can happen. */
  private static final long PROBE_INTERVAL_US = 35_000_000;

  private final FakeCoordinator first = new FakeCoordinator();
  private final FakeCoordinator second = new FakeCoordinator();
  private final Coordinators coordinators =
      new Coordinators(
          List.of(first.address(), second.address()),
          HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build(),
          PROBE_INTERVAL_US);

  @AfterEach
  void stop() {
    first.close();
    second.close();
  }

  @Test
  void oneSlowProbeDoesNotChangeTheOrder() throws InterruptedException {
    first.roundTripMs = 350;

    coordinators.probeIfDue();
    while (!isMeasured(first) || !isMeasured(second)) {
      Thread.sleep(10);
    }

    assertThat(coordinators.inOrder()).containsExactly(first.address(), second.address());
    assertThat(coordinators.betterThan(first.address())).isEmpty();
  }

  @Test
  void aCoordinatorThatFailedIsProbedEarlyAndRegainsItsPlace() throws InterruptedException {
    second.roundTripMs = 350;
    probeUntil(() -> coordinators.betterThan(second.address()).isPresent());

    coordinators.failed(first.address());
    assertThat(coordinators.inOrder()).startsWith(second.address());

    probeUntil(() -> coordinators.inOrder().get(0).equals(first.address()));
  }

  private boolean isMeasured(FakeCoordinator coordinator) {
    return coordinators.roundTripUs(coordinator.address()).isPresent();
  }

  private void probeUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      coordinators.probeIfDue();
      Thread.sleep(10);
    }
  }
}
