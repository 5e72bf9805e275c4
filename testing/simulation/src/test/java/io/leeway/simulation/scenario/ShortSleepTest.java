package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.WallClock;
import io.leeway.simulation.world.CoordinatorHost;
import org.junit.jupiter.api.Test;

class ShortSleepTest {
  @Test
  void aCoordinatorThatToleratesAStepDoesNotStandDownForItLater() {
    ScenarioCluster cluster = new ScenarioCluster();
    CoordinatorHost host = cluster.ownerOf("a");
    Runnable resume = host.pause();
    Runnable restartClock = host.clock().halt();
    cluster.run(ClockTimes.TOLERABLE_STEP_US - 6_000);
    restartClock.run();
    resume.run();

    for (long passedUs = 0; passedUs < WallClock.PROBATION_US; passedUs += SECOND_US) {
      cluster.run(SECOND_US);
      assertThat(host.isHealthy()).as("after %d us", passedUs).isTrue();
    }
  }
}
