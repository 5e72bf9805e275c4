package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.model.query.Tolerance;
import io.leeway.simulation.truth.GaugeFormula;
import io.leeway.simulation.truth.GaugeFormula.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The invariants must reject an answer that excuses itself by a fault that never happened. */
class ForgedAnswersTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void aWaitMayNotLeaveOutAFailureThatItsAgentsCanRecall() {
    scene.startRun("a3", "a", 1, 900);
    scene.put("hot", "max(load) > 500 for 20s");

    assertRejectsAFiringAcrossADip();
  }

  @Test
  void norMayTheWaitOfAFormula() {
    scene.startRun("a3", "a", 1, 900);
    scene.put(
        "hot", new GaugeFormula("max(load)", Operation.DIFFERENCE, "min(load)"), " > 500 for 20s");

    assertRejectsAFiringAcrossADip();
  }

  @Test
  void anAnswerMayNotBlameAZoneThatWasHeard() {
    Answer forged =
        nextAnswerTo("all")
            .withUnheardZones(List.of("a"))
            .withLateZone(Tolerance.NONE, labels -> true);

    assertThatThrownBy(() -> scene.check(forged)).hasMessageContaining("a, which was heard");
  }

  private void assertRejectsAFiringAcrossADip() {
    scene.run(15 * BEAT_US);
    scene.set("a3", 100);
    scene.run(BEAT_US);
    scene.set("a3", 900);
    scene.run(8 * BEAT_US);
    AlertDecision firing = new AlertDecision(AlertState.FIRING, Basis.REPORTED);
    Answer forged = nextAnswerTo("hot").withAlerts(group -> firing, rest -> firing);

    assertThatThrownBy(() -> scene.check(forged)).hasMessageContaining("wrongly FIRING");
  }

  private Answer nextAnswerTo(String query) {
    return answersTo(query, scene.run(BEAT_US)).get(0);
  }
}
