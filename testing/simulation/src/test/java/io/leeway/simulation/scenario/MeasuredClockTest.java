package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.relay.evidence.ZoneBudget;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.RelayHost;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites are 300 ms from the coordinators, and one gains a relay whose clock chronyd measures. */
class MeasuredClockTest {
  private final ScenarioCluster scene =
      new ScenarioCluster(
          world ->
              world
                  .network()
                  .impair(
                      (from, to) ->
                          (from instanceof CoordinatorHost) != (to instanceof CoordinatorHost),
                      Conditions.delayed(150_000, 0)));

  @Test
  void oneGoodClockOnAStandbyIsEnoughForItsSite() {
    scene.runPastBeat(BEAT_US - 70_000);
    scene.world.timeline().every(200_000, () -> scene.set("a3", scene.nowUs() / 200_000 % 2 * 900));
    scene.startRun("a3", "a", 1);
    scene.run(10 * BEAT_US);
    assertThat(answersTo("all", scene.run(4 * BEAT_US)))
        .extracting(Answer::reason)
        .containsOnly(Reason.CLOCK_UNCERTAIN);

    addRelayWithAClock();

    assertThat(answersTo("all", scene.run(4 * BEAT_US)))
        .extracting(Answer::status)
        .containsOnly(Status.BOUNDED);
  }

  @Test
  void aStandbyWhoseClockComesAndGoesIsNotMadeActiveForIt() {
    scene.run(10 * BEAT_US);
    RelayHost relay =
        scene.world.addRelay(
            "a",
            () -> scene.nowUs() / BEAT_US % 2 == 0 ? OptionalLong.of(1_000) : OptionalLong.empty(),
            ZoneBudget.USUAL_HEAP_BYTES);
    relay.start();

    scene.run(30 * BEAT_US);

    assertThat(relay.relay().state().active()).isFalse();
  }

  /** Its chronyd goes on reporting 1 ms, and no round trip is short enough to refute that. */
  @ParameterizedTest
  @ValueSource(longs = {12_000, 40_000, 120_000})
  void aPauseOfThatRelaysHostMisplacesNoAnswer(long pauseUs) {
    RelayHost relay = addRelayWithAClock();
    scene.runPastBeat(BEAT_US / 2);
    Runnable resume = relay.pause();
    Runnable thaw = relay.clock().freeze();
    scene.run(pauseUs);
    thaw.run();
    resume.run();

    for (int jump = 0; jump < 4; jump++) {
      scene.runPastBeat(1_000);
      long jumpUs = scene.nowUs();
      scene.set("a1", 900);
      assertThat(answersTo("a", scene.run(BEAT_US)))
          .isNotEmpty()
          .allMatch(
              answer ->
                  answer.timestampUs() > jumpUs
                      || answer.range() == null
                      || answer.range().lo() < 200);
    }
  }

  private RelayHost addRelayWithAClock() {
    RelayHost relay =
        scene.world.addRelay("a", () -> OptionalLong.of(1_000), ZoneBudget.USUAL_HEAP_BYTES);
    relay.start();
    scene.run(30 * BEAT_US);
    return relay;
  }
}
