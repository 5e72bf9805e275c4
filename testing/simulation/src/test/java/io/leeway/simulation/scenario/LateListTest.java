package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import org.junit.jupiter.api.Test;

/** A zone's digest has a new server on its list, and comes after the zone was given up. */
class LateListTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  LateListTest() {
    scene.put("q", "sum(load) within 1% tolerate 1 missing");
    // A query that already lacks a member waits for the catalog.
    scene.source("a1").kill();
    scene.run(3 * BEAT_US);
    scene.runPastBeat(BEAT_US - 100_000);
    scene.startRun("b3", "b", 1);
    scene.run(100_000);
    Runnable lift =
        scene
            .world
            .network()
            .impair(
                (from, to) ->
                    scene.world.relaysOf("b").contains(from) && to instanceof CoordinatorHost,
                Conditions.delayed(600_000, 0));
    scene.world.timeline().after(550_000, lift);
  }

  @Test
  void aQueryThatWasAnsweredWithoutItKeepsItsMembers() {
    assertThat(answersTo("q", scene.run(BEAT_US - 1))).extracting(Answer::members).containsOnly(8);
  }

  @Test
  void aQueryThatIsAnsweredOnlyAfterwardsMissesIt() {
    scene.world.log().impair((host, way) -> true, Conditions.delayed(400_000, 0));

    assertThat(answersTo("q", scene.run(BEAT_US - 1)))
        .last()
        .matches(
            answer -> answer.status() == Status.WIDENED && answer.missingSources().contains("b3"));
  }
}
