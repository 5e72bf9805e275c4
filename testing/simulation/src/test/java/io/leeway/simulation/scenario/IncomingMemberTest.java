package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import org.junit.jupiter.api.Test;

class IncomingMemberTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void aServerThatOnlyItsNewLabelsSelectDecidesNoAlertBeforeItCounts() {
    scene.startRun("mover", "a", 1);
    scene.startRun("other", "b", 1);
    scene.put(
        "low", "sum(load{run='r2'}) by (site) / sum(load{run='r1', site='b'}) by (site) < 0.5");
    scene.run(6 * BEAT_US);
    scene.runPastBeat(BEAT_US - 500_000);
    scene.source("mover").kill();

    scene.startRun("mover", "a", 2);

    assertThat(answersTo("low", scene.run(BEAT_US)))
        .isNotEmpty()
        .flatExtracting(Answer::groups)
        .allMatch(group -> group.result().alert() == AlertState.UNKNOWN);
    assertThat(answersTo("low", scene.run(6 * BEAT_US)))
        .anyMatch(answer -> answer.result().alert() == AlertState.FIRING);
  }
}
