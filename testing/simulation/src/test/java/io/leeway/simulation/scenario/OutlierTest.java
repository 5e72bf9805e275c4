package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class OutlierTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void aSilentOutlierIsRememberedThroughAFailoverAndAChangeOfItsZone() {
    scene.runPastBeat(-100_000);
    scene.set("a2", 60_000);
    scene.run(400_000);
    scene.source("a2").kill();
    scene.ownerOf("a").kill();
    scene.source("a1").kill();
    scene.submit(new Command.Retire(List.of("a1")));

    assertThat(
            scene.run(8 * BEAT_US).stream()
                .map(Told::answer)
                .filter(answer -> answer.query().equals("all"))
                .map(Answer::range)
                .filter(Objects::nonNull))
        .isNotEmpty()
        .allMatch(range -> range.hi() == Double.POSITIVE_INFINITY && range.lo() >= 0);
  }
}
