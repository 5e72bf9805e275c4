package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A machine with a server and its relays is paused just before a beat, with nothing else wrong, and
 * the server's value jumps just after it. The cluster's invariants hold each answer to the truth.
 */
class SmallLagTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void aLongPauseGivesNoLaterValue() {
    jumpAfterAPauseOf(100_000);
  }

  @Test
  void aShortPauseGivesNoLaterValue() {
    jumpAfterAPauseOf(12_000);
  }

  /** The next report is as late as the slow one was, and so looks punctual. */
  @Test
  void aPauseThatFollowsASlowRoundTripGivesNoLaterValue() {
    Host server = startSharpSource();
    scene.runPastBeat(BEAT_US / 2);
    Runnable repair =
        scene.world.network().impair((from, to) -> from == server, Conditions.delayed(60_000, 0));
    scene.runPastBeat(BEAT_US / 2);
    repair.run();

    jumpAfterAPause(List.of(server), 50_000);
  }

  @Test
  void aFreshAnswerDoesNotCoverAValueFromBeforeItWasAskedFor() {
    startSharpSource();
    scene.runPastBeat(BEAT_US / 2 - 10_000);
    scene.set("new", 300);
    scene.run(5_000);

    scene.world.coordinators().get(0).coordinatorApi().refresh("sharp");

    assertThat(answersTo("sharp", scene.run(BEAT_US / 4)))
        .extracting(Answer::status)
        .containsOnly(Status.BOUNDED);
  }

  @Test
  @ExpectedToFail("Bug 210: no round trip refutes an error that is shorter than itself")
  void aShortPauseOfAFarDeclaredClockGivesNoLaterValue() {
    Host server = scene.startWithDeclaredClock("new", "a");
    scene
        .world
        .network()
        .impair((from, to) -> from == server || to == server, Conditions.delayed(60_000, 0));
    scene.put("sharp", "sum(load{id='new'}) within 1");
    scene.run(8 * BEAT_US);
    scene.runPastBeat(0);

    jumpAfterAPause(List.of(server), 40_000);
  }

  @Test
  @ExpectedToFail("Bug 1501: an agent is as unsure of the time as the round trips that tell it")
  void aFarAgentWithoutAClockIsSureOfTheTimeTo12Ms() {
    assertABeatIsBoundedDespiteAJumpAfter(12_000);
  }

  @Test
  void aFarAgentWithoutAClockIsSureOfTheTimeTo150Ms() {
    assertABeatIsBoundedDespiteAJumpAfter(150_000);
  }

  private void assertABeatIsBoundedDespiteAJumpAfter(long afterUs) {
    scene.impairUplink("a", Conditions.delayed(15_000, 0));
    startSharpSource();
    scene.run(100 * BEAT_US);
    scene.runPastBeat(0);
    scene.world.timeline().after(afterUs, () -> scene.set("new", 300));

    assertThat(answersTo("sharp", scene.run(BEAT_US / 2)))
        .filteredOn(answer -> answer.timestampUs() % BEAT_US == 0)
        .extracting(Answer::status)
        .containsOnly(Status.BOUNDED);
  }

  private Host startSharpSource() {
    Host server = scene.startRun("new", "a", 1);
    scene.put("sharp", "sum(load{id=\"new\"}) within 1");
    scene.run(8 * BEAT_US);
    return server;
  }

  private void jumpAfterAPauseOf(long pauseUs) {
    List<Host> hosts = new ArrayList<>(scene.world.relaysOf("a"));
    hosts.add(startSharpSource());
    scene.runPastBeat(0);
    jumpAfterAPause(hosts, pauseUs);
  }

  private void jumpAfterAPause(List<Host> hosts, long pauseUs) {
    scene.runPastBeat(-10_000 - pauseUs);

    List<Runnable> resumes = hosts.stream().map(Host::pause).toList();
    List<Runnable> thaws = hosts.stream().map(host -> host.clock().freeze()).toList();
    scene.run(pauseUs);
    thaws.forEach(Runnable::run);
    resumes.forEach(Runnable::run);
    scene.runPastBeat(2_000);
    scene.set("new", 300);

    scene.run(5 * BEAT_US);
    assertThat(answersTo("sharp", scene.run(2 * BEAT_US)))
        .extracting(Answer::status)
        .containsOnly(Status.BOUNDED);
  }
}
