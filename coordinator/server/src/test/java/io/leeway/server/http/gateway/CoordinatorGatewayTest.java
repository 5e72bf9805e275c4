package io.leeway.server.http.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.coordinator.CoordinatorApi;
import io.leeway.protocol.time.Clock;
import io.leeway.server.http.request.ApiClock;
import io.vertx.core.Vertx;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The test's thread is the coordinator's, so whatever is thrown at it would stop a process. */
class CoordinatorGatewayTest {
  private final Vertx vertx = Vertx.vertx();
  private final CoordinatorGateway gateway =
      new CoordinatorGateway(
          LoneCoordinator.withoutALog().coordinatorApi(),
          Runnable::run,
          Runnable::run,
          vertx,
          Runnable::run,
          new ApiClock(Clock.SYSTEM));

  @AfterEach
  void stop() {
    vertx.close().await();
  }

  @Test
  void aReadThatThrowsFailsOnlyItsRequest() {
    assertThat(gateway.ask(CoordinatorGatewayTest::meetBug).cause())
        .hasRootCauseMessage("a bug in a");
    assertThat(gateway.ask(CoordinatorApi::id).result()).isEqualTo("a");
  }

  @Test
  void aChangeThatThrowsStopsTheCoordinator() {
    assertThatThrownBy(() -> gateway.change(CoordinatorGatewayTest::meetBug))
        .hasMessage("a bug in a");
  }

  /** Bug 4161. */
  @Test
  void theStatusDoesNotWaitBehindOtherRequests() {
    Executor backlog = neverRun -> {};
    CoordinatorGateway behind =
        new CoordinatorGateway(
            LoneCoordinator.withoutALog().coordinatorApi(),
            backlog,
            Runnable::run,
            vertx,
            Runnable::run,
            new ApiClock(Clock.SYSTEM));

    assertThat(behind.overview().isComplete()).isFalse();
    assertThat(behind.overviewForStatus().result()).isNotNull();
  }

  private static String meetBug(CoordinatorApi api) {
    throw new IllegalArgumentException("a bug in " + api.id());
  }
}
