package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.answer.Answer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A window hides a run that the roster does not describe only if it is that run's, and begun. */
class JoiningInMaintenanceTest {
  private static final long ROUND_TRIP_US = 200_000;

  private final ScenarioCluster scene =
      new ScenarioCluster(world -> world.network().lengthenUplinks(ROUND_TRIP_US));

  JoiningInMaintenanceTest() {
    scene.run(5 * BEAT_US);
  }

  @Test
  void aWindowDoesNotReachBackToABeatThatIsStillBeingAnswered() {
    scene.runPastBeat(BEAT_US - 3 * ROUND_TRIP_US);
    scene.startRun("b3", "b", 1);
    scene.runPastBeat(1_000);
    takeOut("b3");

    assertThat(answersTo("b", scene.run(BEAT_US / 2)))
        .extracting(Answer::missingSources)
        .containsOnly(List.of("b3"));
    assertThat(answersTo("b", scene.run(3 * BEAT_US))).extracting(Answer::missing).containsOnly(0);
  }

  @Test
  void theWindowOfAnotherZonesServerDoesNotHideAClaimantThatIsNotYetRefused() {
    takeOut("a1");
    scene.run(3 * BEAT_US);
    scene.runPastBeat(BEAT_US - ROUND_TRIP_US / 10);
    scene.startRun("a1", "b", 1);

    assertThat(answersTo("b", scene.run(3 * BEAT_US)))
        .extracting(Answer::missingSources)
        .containsOnly(List.of("a1"));
  }

  private void takeOut(String source) {
    scene.submit(new FleetChange.StartMaintenance("w", List.of(source), null, 100 * BEAT_US, ""));
  }
}
