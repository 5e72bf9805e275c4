package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What {@code leeway_source_up} says at the beat at which servers are heard again. */
class ReturningServersTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  /** Bug 4242. One server's path returns a little after those of the others. */
  @ParameterizedTest
  @ValueSource(longs = {100_000, 200_000, 300_000, 400_000, 550_000, 700_000, 900_000})
  void relaysThatWereCutOffCallNoHealthyServerSilent(long healsAfterUs) {
    IntStream.range(3, 10).forEach(number -> scene.startRun("b" + number, "b", 1));
    scene.put("q", "leeway_source_up == 0");
    scene.run(5 * BEAT_US);
    scene.runPastBeat(BEAT_US - 1_000_000);
    List<? extends Host> relays = scene.world.relaysOf("b");
    Host last = scene.source("b9");
    Runnable healMost =
        scene
            .world
            .network()
            .impair((from, to) -> relays.contains(from) || relays.contains(to), Conditions.CUT);
    Runnable healLast =
        scene.world.network().impair((from, to) -> from == last || to == last, Conditions.CUT);
    scene.world.timeline().after(1_000_000 + healsAfterUs, healMost);
    scene.world.timeline().after(1_150_000 + healsAfterUs, healLast);

    assertThat(answersTo("q", scene.run(3 * BEAT_US)))
        .isNotEmpty()
        .noneMatch(answer -> answer.result().alert() == AlertState.FIRING);
  }

  /** One coordinator answers later than the others, when the report has come. */
  @Test
  @ExpectedToFail(
      value = "Bug 4422: a report counts though its relay has already called its server silent",
      withExceptions = AssertionError.class)
  void aServerIsNotBothDownAndUpAtOneBeat() {
    scene.put("q", "sum(leeway_source_up{site='b'}) within 0.1");
    Runnable resume = scene.source("b1").pause();
    scene.run(9 * BEAT_US);
    scene.runPastBeat(BEAT_US - 1_000);
    CoordinatorHost slow = scene.ownerOf("a");
    scene.world.log().impair((host, way) -> host == slow, Conditions.delayed(200_000, 0));
    scene
        .world
        .network()
        .impair(
            (from, to) ->
                to == slow && from instanceof CoordinatorHost && from != scene.ownerOf("b"),
            Conditions.delayed(400_000, 0));
    scene.world.timeline().after(49_000, resume);

    List<Answer> all = answersTo("q", scene.run(BEAT_US));
    assertThat(all)
        .filteredOn(answer -> answer.status() == Status.BOUNDED)
        .extracting(Answer::range)
        .isNotEmpty()
        .containsOnly(all.get(0).range());
  }
}
