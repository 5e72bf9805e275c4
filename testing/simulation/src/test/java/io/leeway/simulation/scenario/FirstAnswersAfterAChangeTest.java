package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.SimulatedLog;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first few answers after a change of a server or a relay. */
class FirstAnswersAfterAChangeTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void noneIsBoundedOnceATwinHasGreeted() {
    for (int phase = 0; phase < 8; phase++) {
      scene.runPastBeat(phase * BEAT_US / 8);
      long launchedUs = scene.nowUs();
      var twin = scene.addTwin("b1");

      assertThat(answersTo("b", scene.run(4 * BEAT_US)))
          .filteredOn(answer -> answer.timestampUs() > launchedUs)
          .extracting(Answer::status)
          .containsOnly(Status.WIDENED);
      twin.kill();
      scene.run(12 * BEAT_US);
    }
  }

  @Test
  void noneIsBoundedWithoutAServerThatWasRelabelledTwiceInAStall() {
    scene.startRun("a3", "a", 3);
    scene.startRun("b3", "b", 1);
    scene.put("q", "sum(load{run='r3'}) within 1");
    scene.run(5 * BEAT_US);
    Runnable endStall =
        scene.world.log().impair((host, way) -> way == SimulatedLog.Way.WRITING, Conditions.CUT);
    for (int run = 2; run <= 3; run++) {
      scene.runPastBeat(BEAT_US / 2);
      scene.scrap("b3");
      scene.startRun("b3", "b", run);
    }
    long relabelledUs = scene.nowUs();
    scene.world.timeline().after(2 * BEAT_US, endStall);

    assertThat(answersTo("q", scene.run(15 * BEAT_US)))
        .filteredOn(
            answer -> answer.timestampUs() > relabelledUs && answer.status() == Status.BOUNDED)
        .extracting(Answer::members)
        .containsOnly(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {900_000, 1_200_000, 1_600_000})
  void anOldQueryBlamesAZoneWhoseServersAreSlow(long delayUs) {
    List<SourceHost> slow =
        IntStream.range(0, 12)
            .mapToObj(index -> scene.startWithDeclaredClock("slow" + index, "b"))
            .toList();
    scene.run(8 * BEAT_US);
    scene.world.network().impair((from, to) -> slow.contains(from), Conditions.delayed(delayUs, 0));

    assertThat(answersTo("b", scene.run(8 * BEAT_US)))
        .extracting(Answer::reason)
        .doesNotContain(Reason.WARMING_UP)
        .contains(Reason.ZONE_SILENT);
  }

  @Test
  void noneOfAnOldQueryIsWarmingUpAfterAFailover() {
    scene.startWithSeries("b3", "b", 100);
    scene.put("q", "sum(abs(load)) within 5%");
    scene.run(8 * BEAT_US);
    for (int phase = 0; phase < 8; phase++) {
      scene.runPastBeat(phase * BEAT_US / 8);
      var active =
          scene.world.relaysOf("b").stream()
              .filter(host -> host.relay().state().active())
              .findAny()
              .orElseThrow();
      active.kill();

      assertThat(answersTo("q", scene.run(6 * BEAT_US)))
          .isNotEmpty()
          .extracting(Answer::reason)
          .doesNotContain(Reason.WARMING_UP);
      active.start();
      scene.run(5 * BEAT_US);
    }
  }
}
