package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.simulation.world.Host;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators that hear each other can name the missing servers, though no relay has come. */
class StartWithoutRelaysTest {
  private static final int SERVERS = 8;

  private final ScenarioCluster scene = new ScenarioCluster();

  /** The time of the start decides how long after each beat their heartbeats come. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30_000, 70_000, 130_000})
  void everyServerIsCountedAsMissing(int startAfterBeatUs) {
    scene.world.relays().forEach(Host::kill);
    scene.world.coordinators().forEach(Host::kill);
    scene.runPastBeat(startAfterBeatUs);
    scene.world.coordinators().forEach(Host::start);
    scene.run(10 * BEAT_US);

    assertThat(answersTo("all", scene.run(3 * BEAT_US)))
        .extracting(Answer::missing)
        .containsOnly(SERVERS);
  }
}
