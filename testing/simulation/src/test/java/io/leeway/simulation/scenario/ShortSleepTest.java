package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.WallClock;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(longs = {50_000, 105_000, 300_000})
  void aRelayThatSleepsAtABeatListsTheServerThatItHeardJustBefore(long sleepUs) {
    ScenarioCluster cluster = new ScenarioCluster();
    cluster.runPastBeat(-20_000);
    cluster.startRun("new", "a", 1);
    cluster.runPastBeat(0);
    List<RelayHost> relays = cluster.world.relaysOf("a");
    List<Runnable> resumes = relays.stream().map(Host::pause).toList();
    List<Runnable> restarts = relays.stream().map(relay -> relay.clock().halt()).toList();
    cluster.run(sleepUs);
    restarts.forEach(Runnable::run);
    resumes.forEach(Runnable::run);

    assertThat(ScenarioCluster.answersTo("all", cluster.run(SECOND_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.members() == 9);
  }

  /** The sleep and the step cancel to within a step that a coordinator tolerates. */
  @ParameterizedTest
  @ValueSource(longs = {35_000, -35_000, 3_000})
  void aCoordinatorThatSleptAndWasSteppedBackServesNothingThatHasExpired(long visibleUs) {
    ScenarioCluster cluster = new ScenarioCluster();
    CoordinatorHost host = cluster.ownerOf("a");
    cluster.runPastBeat(20_000);
    Runnable resume = host.pause();
    Runnable thaw = host.clock().freeze();
    cluster.run(4 * SECOND_US);
    thaw.run();
    host.clock().stepWall(visibleUs);
    resume.run();

    for (int read = 0; read < 100; read++) {
      Answer answer = cluster.read(host, "all");
      assertThat(answer.status() == Status.UNAVAILABLE || answer.expiresUs() > cluster.nowUs())
          .isTrue();
      cluster.run(10_000);
    }

    host.clock().stepWall(4 * SECOND_US - visibleUs);
    cluster.run(WallClock.PROBATION_US + 10 * SECOND_US);
    assertThat(cluster.read(host, "all").status()).isEqualTo(Status.BOUNDED);
  }
}
