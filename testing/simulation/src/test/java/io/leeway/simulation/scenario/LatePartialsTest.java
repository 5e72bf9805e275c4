package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A zone with 32 of the 38 servers is silent, and one coordinator hears its peers late. */
class LatePartialsTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void onlyAQueryThatTheyCanMakeUsableIsAnsweredAgain() {
    List<Told> told = answersWithPeersLateBy(1_150_000);

    assertThat(answersTo("tolerant", told))
        .hasSizeGreaterThan(1)
        .last()
        .matches(Answer::mayBeActedOn);
    assertThat(answersTo("all", told)).singleElement().matches(answer -> answer.missing() > 32);
  }

  @Test
  void thoseThatComeBeforeTheDeadlineAreInEveryFirstAnswer() {
    List<Told> told = answersWithPeersLateBy(700_000);

    assertThat(answersTo("tolerant", told)).isNotEmpty().allMatch(Answer::mayBeActedOn);
    assertThat(answersTo("all", told)).singleElement().matches(answer -> answer.missing() == 32);
  }

  private List<Told> answersWithPeersLateBy(long delayUs) {
    IntStream.range(3, 33).forEach(number -> scene.startRun("a" + number, "a", 1));
    scene.put("tolerant", "sum(load) within 1% tolerate 32 missing");
    scene.run(5 * BEAT_US);
    scene.world.relaysOf("a").forEach(Host::kill);
    scene.runPastBeat(2 * BEAT_US - 10_000);
    Host late = scene.ownerOf("b");
    scene
        .world
        .network()
        .impair(
            (from, to) -> from instanceof CoordinatorHost && to == late,
            Conditions.delayed(delayUs, 0));
    return scene.run(BEAT_US).stream().filter(one -> one.by() == late).toList();
  }
}
