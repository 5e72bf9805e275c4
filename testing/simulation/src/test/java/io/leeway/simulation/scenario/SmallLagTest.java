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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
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

  @ParameterizedTest
  @ValueSource(longs = {7_000, 12_000, 20_000, 40_000})
  void aShortPauseOfAFarDeclaredClockGivesNoLaterValue(long pauseUs) {
    jumpAfterAPause(List.of(startFarDeclaredClock()), pauseUs);

    for (int beat = 0; beat < 60; beat++) {
      scene.runPastBeat(2_000);
      scene.set("new", 100 + 200 * (beat % 2));
      scene.run(BEAT_US / 2);
    }
  }

  @Test
  @ExpectedToFail("Bug 210: no round trip shows a shorter error that the clock has always had")
  void aFarDeclaredClockThatLagsFromItsStartGivesNoLaterValue() {
    Host server = scene.startWithDeclaredClock("new", "a");
    moveFarAway(server);
    Runnable thaw = server.clock().freeze();
    Runnable resume = server.pause();
    scene.run(40_000);
    thaw.run();
    resume.run();
    scene.put("sharp", "sum(load{id='new'}) within 1");
    scene.run(8 * BEAT_US);

    jumpAfterAPause(List.of(), 0);
  }

  @Test
  @ExpectedToFail("Bug 6300: a gain of a few milliseconds hides in the jitter of messages")
  void aShortSlewForwardsGivesNoEarlierValue() {
    Host server = startSharpSource();
    scene.runPastBeat(BEAT_US - 100_000);
    Runnable endSlew = server.clock().slew(83_333);
    scene.run(36_000);
    endSlew.run();
    scene.runPastBeat(-100);

    scene.set("new", 300);

    scene.run(BEAT_US);
  }

  private Host startFarDeclaredClock() {
    Host server = scene.startWithDeclaredClock("new", "a");
    moveFarAway(server);
    scene.put("sharp", "sum(load{id='new'}) within 1");
    scene.run(8 * BEAT_US);
    scene.runPastBeat(0);
    return server;
  }

  private void moveFarAway(Host server) {
    scene
        .world
        .network()
        .impair((from, to) -> from == server || to == server, Conditions.delayed(60_000, 0));
  }

  @Test
  @ExpectedToFail("Bug 1501: an agent is as unsure of the time as the round trips that tell it")
  void aFarAgentWithoutAClockIsSureOfTheTimeTo12Ms() {
    assertABeatIsBoundedDespiteAJumpAfter(12_000);
  }

  @Test
  void aNearOwnerThatIsOftenBusyDoesNotWidenItsZonesReadings() {
    startSharpSource();
    List<Answer> answers = new ArrayList<>();
    for (int beat = 0; beat < 20; beat++) {
      scene.runPastBeat(-14_000);
      scene.set("new", 100 + 200 * (beat % 2));
      scene.run(13_000);
      List<Runnable> resumes = new ArrayList<>();
      if (beat % 2 == 0) {
        scene.world.coordinators().forEach(owner -> resumes.add(owner.pause()));
      }
      answers.addAll(answersTo("sharp", scene.run(150_000)));
      resumes.forEach(Runnable::run);
      answers.addAll(answersTo("sharp", scene.run(BEAT_US / 2)));
    }

    assertThat(answers)
        .filteredOn(answer -> answer.timestampUs() % BEAT_US == 0)
        .extracting(Answer::status)
        .hasSizeGreaterThanOrEqualTo(20)
        .containsOnly(Status.BOUNDED);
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
