package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Both clocks of a host stand still or run at the wrong rate, so it sees no step. One server's
 * value keeps changing, and the cluster's invariants hold each answer to it.
 */
class WrongRateTest {
  private static final long SAMPLE_EVERY_US = 30_000;

  private ScenarioCluster scene = new ScenarioCluster();
  private boolean isPaused;

  @ParameterizedTest
  @CsvSource({"40, false", "150, false", "150, true", "1500, false", "20000, false"})
  void aPausedVirtualMachineGivesNoWrongAnswer(long pauseMs, boolean declaresItsClock) {
    freeze(List.of(startChangingSource(declaresItsClock)), pauseMs);

    scene.run(3 * BEAT_US);
    assertIsBounded(scene.run(5 * BEAT_US));
  }

  /** The relay is unsure of the time by more than the error, and still sees it by its own clock. */
  @ParameterizedTest
  @ValueSource(longs = {120, 200, 260})
  void aPauseBehindAFarRelayGivesNoWrongAnswer(long pauseMs) {
    moveRelaysFarAway();
    freeze(List.of(startChangingSource(false)), pauseMs);

    scene.run(3 * BEAT_US);
    assertIsCounted(scene.run(5 * BEAT_US));
  }

  @ParameterizedTest
  @ValueSource(longs = {-83_333, -10_000, 10_000, 83_333})
  void aSlewBehindAFarRelayGivesNoWrongAnswer(long ppm) {
    moveRelaysFarAway();
    Runnable endSlew = startChangingSource(false).clock().slew(ppm);
    scene.run(20 * BEAT_US);
    endSlew.run();

    scene.run(2 * BEAT_US);
    assertIsCounted(scene.run(5 * BEAT_US));
  }

  @ParameterizedTest
  @CsvSource({"150, false", "150, true", "700, false", "700, true", "2500, true"})
  void aPausedRelayGivesNoWrongAnswer(long pauseMs, boolean withItsServer) {
    SourceHost source = startChangingSource(false);
    List<Host> hosts = new ArrayList<>(scene.world.relaysOf("a"));
    if (withItsServer) {
      hosts.add(source);
    }
    freeze(hosts, pauseMs);

    scene.run(4 * BEAT_US);
    assertIsBounded(scene.run(5 * BEAT_US));
  }

  /** Five pauses meet the owner's steady heartbeats in each of their phases. */
  @ParameterizedTest
  @CsvSource({"'', 0", "every 900ms, 900000"})
  void aRelayThatIsPausedJustBeforeAnInstantGivesNoWrongAnswer(String every, long afterBeatUs) {
    List<Host> hosts = startSharpSourceBesideItsRelays(every);

    for (int pause = 0; pause < 5; pause++) {
      scene.runPastBeat(BEAT_US + afterBeatUs - 110_000);
      freeze(hosts, 100);
      scene.run(4 * BEAT_US + BEAT_US / 4);
    }

    assertIsBounded(scene.run(2 * BEAT_US));
  }

  @Test
  void aRelayThatIsPausedWhileItsOwnersHeartbeatsAreHeldUpGivesNoWrongAnswer() {
    List<Host> hosts = startSharpSourceBesideItsRelays("");
    scene.runPastBeat(BEAT_US - 110_000);

    scene
        .world
        .network()
        .impair(
            (from, to) -> from instanceof CoordinatorHost && hosts.contains(to),
            Conditions.delayed(300_000, 0));
    freeze(hosts, 100);

    scene.run(2 * BEAT_US);
  }

  /** The pause ends just before the beat, and is hidden by frames from the owner that are slow. */
  @ParameterizedTest
  @CsvSource({"0, 25, 60", "0, 60, 60", "0, 250, 700", "100, 60, 200", "300, 100, 100"})
  void noPauseHidesInALinkThatHasBecomeSlow(long roundTripMs, long pauseMs, long heldMs) {
    scene = new ScenarioCluster(world -> world.network().lengthenUplinks(roundTripMs * 1_000));
    List<Host> hosts = startSharpSourceBesideItsRelays("");
    scene.runPastBeat(BEAT_US - 10_000 - (pauseMs + roundTripMs / 2) * 1_000);

    Runnable lift =
        scene
            .world
            .network()
            .impair(
                (from, to) -> from instanceof CoordinatorHost && hosts.contains(to),
                Conditions.delayed(heldMs * 1_000, 0));
    freeze(hosts, pauseMs);
    scene.run(3 * BEAT_US);
    lift.run();
    scene.run(3 * BEAT_US);

    assertIsCounted(scene.run(3 * BEAT_US));
  }

  @ParameterizedTest
  @CsvSource({"100, 200", "100, 400", "250, 400"})
  void aRelayThatIsPausedWhileAHeartbeatIsHeldUpGivesNoWrongAnswer(long pauseMs, long heldMs) {
    List<Host> hosts = startSharpSourceBesideItsRelays("");
    scene.runPastBeat(BEAT_US - 10_000 - pauseMs * 1_000);

    freeze(hosts, pauseMs);
    holdUpHeartbeats(hosts, heldMs);

    scene.run(2 * BEAT_US);
    assertIsBounded(scene.run(3 * BEAT_US));
  }

  /** The relay stands still before the reports come, so that they seem to be punctual. */
  @ParameterizedTest
  @CsvSource({
    "100, 100, 0, 0",
    "100, 100, 3, 0",
    "100, 100, 0, 400",
    "100, 95, 0, 400",
    "300, 300, 0, 400",
    "100, 300, 0, 400"
  })
  void aPauseOfARelayAtTheInstantHidesNoEarlierPauseOfItsAgents(
      long agentMs, long relayMs, long afterBeatMs, long heldMs) {
    List<Host> hosts = startSharpSourceBesideItsRelays("");
    hosts.remove(scene.source("new"));
    scene.runPastBeat(BEAT_US / 4);
    freeze(List.of(scene.source("new"), scene.source("a1"), scene.source("a2")), agentMs);
    scene.runPastBeat(-10_000);
    Runnable lift = delayFramesTo(hosts, heldMs);
    scene.runPastBeat(afterBeatMs * 1_000);

    freeze(hosts, relayMs);
    lift.run();

    scene.run(4 * BEAT_US);
    assertIsBounded(scene.run(3 * BEAT_US));
  }

  /** The first relay lags, and confirms the agent's time after the instant. Then it dies. */
  @ParameterizedTest
  @CsvSource({"100, 0", "200, 0", "100, 1", "200, 1"})
  void aTimeThatALaggingRelayConfirmedIsNotBelievedByItsSuccessor(long pauseMs, int relay) {
    Host first = startSharpSourceBesideItsRelays("").get(relay);
    scene.runPastBeat(BEAT_US - 50_000 - pauseMs * 1_000);
    delayFramesTo(List.of(first), 500);
    freeze(List.of(first, scene.source("new")), pauseMs);
    freeze(List.of(scene.source("new")), 40);
    scene.runPastBeat((pauseMs + 100) * 1_000);

    first.kill();

    scene.run(4 * BEAT_US);
    assertIsBounded(scene.run(3 * BEAT_US));
  }

  @ParameterizedTest
  @ValueSource(longs = {120, 300})
  void aLinkThatBecomesSlowBothWaysCostsNoAnswer(long roundTripMs) {
    scene.world.network().lengthenUplinks(roundTripMs * 1_000);

    assertThat(answersTo("all", scene.run(5 * BEAT_US)))
        .hasSize(5 * scene.world.coordinators().size())
        .extracting(Answer::status)
        .containsOnly(Status.BOUNDED);
  }

  @ParameterizedTest
  @ValueSource(longs = {30, 150})
  void aLinkThatBecomesSlowTowardsTheOwnerCostsOneBeatAtMost(long delayMs) {
    scene
        .world
        .network()
        .impair(
            (from, to) -> !(from instanceof CoordinatorHost) && to instanceof CoordinatorHost,
            Conditions.delayed(delayMs * 1_000, 0));
    scene.run(BEAT_US + BEAT_US / 4);

    assertThat(answersTo("all", scene.run(4 * BEAT_US)))
        .isNotEmpty()
        .extracting(Answer::status)
        .containsOnly(Status.BOUNDED);
  }

  @Test
  void aFarRelayThatIsPausedForLessThanItsRoundTripGivesNoWrongAnswer() {
    moveRelaysFarAway();
    startSharpSourceBesideItsRelays("");
    scene.runPastBeat(BEAT_US / 2);

    freeze(List.copyOf(scene.world.relaysOf("a")), 220);
    scene.run(4 * BEAT_US);

    assertIsCounted(scene.run(5 * BEAT_US));
  }

  /** The reply to its digest waits in its socket, and the round trip seems to have been short. */
  @Test
  void aRelayThatIsPausedDuringARoundTripGivesNoWrongAnswer() {
    scene = new ScenarioCluster(world -> world.network().lengthenUplinks(100_000));
    List<Host> hosts = startSharpSourceBesideItsRelays("");
    scene.runPastBeat(BEAT_US + 110_000);

    freeze(hosts, 220);
    scene.run(4 * BEAT_US);

    assertIsCounted(scene.run(3 * BEAT_US));
  }

  /** No round trip differs much from the last, but the errors add up to more than any of them. */
  @ParameterizedTest
  @ValueSource(longs = {-20_000, -5_000, 5_000, 20_000})
  void aSlewOfAFarRelayGivesNoWrongAnswer(long ppm) {
    moveRelaysFarAway();
    startSharpSourceBesideItsRelays("");
    List<Runnable> ends =
        scene.world.relaysOf("a").stream().map(relay -> relay.clock().slew(ppm)).toList();
    scene.run(30 * BEAT_US);
    ends.forEach(Runnable::run);
    scene.run(2 * BEAT_US);

    assertIsCounted(scene.run(3 * BEAT_US));
  }

  /** The relay and its server gain together, by more than a frame takes to reach them (5351). */
  @ParameterizedTest
  @CsvSource({"0, 200", "0, 1700", "20, 900", "20, 1700", "100, 1700", "200, 1700"})
  void aSlewOfARelaysHostGivesNoEarlierValue(long roundTripMs, long beforeBeatMs) {
    scene = new ScenarioCluster(world -> world.network().lengthenUplinks(roundTripMs * 1_000));
    List<Host> hosts = startSharpSourceBesideItsRelays("");
    hosts.addAll(List.of(scene.source("a1"), scene.source("a2")));
    scene.runPastBeat(BEAT_US - beforeBeatMs * 1_000);

    List<Runnable> ends = hosts.stream().map(host -> host.clock().slew(83_333)).toList();
    scene.run(3 * BEAT_US);
    ends.forEach(Runnable::run);
    scene.run(3 * BEAT_US);

    assertIsCounted(scene.run(3 * BEAT_US));
  }

  /** The default limit of chronyd is 83,333 ppm. */
  @ParameterizedTest
  @ValueSource(longs = {-83_333, -20_000, -1_000, 1_000, 20_000, 83_333})
  void aSlewedClockGivesNoWrongAnswer(long ppm) {
    Runnable endSlew = startChangingSource(false).clock().slew(ppm);
    scene.run(20 * BEAT_US);
    endSlew.run();

    scene.run(2 * BEAT_US);
    assertIsBounded(scene.run(5 * BEAT_US));
  }

  @Test
  void aReportThatWasOnlyDelayedCounts() {
    SourceHost source = startChangingSource(false);
    scene.world.network().impair((from, to) -> from == source, Conditions.delayed(60_000, 0));
    assertIsBounded(scene.run(5 * BEAT_US));
  }

  private List<Host> startSharpSourceBesideItsRelays(String every) {
    List<Host> hosts = new ArrayList<>(scene.world.relaysOf("a"));
    hosts.add(startChangingSource(false));
    scene.put("sharp", "sum(load{id=\"new\"}) within 1 " + every);
    scene.run(4 * BEAT_US);
    return hosts;
  }

  /**
   * Delays what coordinators send to the hosts in the next 20 ms, and all that queues behind it.
   */
  private void holdUpHeartbeats(List<Host> hosts, long heldMs) {
    Runnable lift = delayFramesTo(hosts, heldMs);
    scene.run(20_000);
    lift.run();
  }

  private Runnable delayFramesTo(List<Host> hosts, long heldMs) {
    return scene
        .world
        .network()
        .impair(
            (from, to) -> from instanceof CoordinatorHost && hosts.contains(to),
            Conditions.delayed(heldMs * 1_000, 0));
  }

  private void moveRelaysFarAway() {
    scene = new ScenarioCluster(world -> world.network().lengthenUplinks(300_000));
  }

  private void freeze(List<Host> hosts, long pauseMs) {
    isPaused = hosts.stream().anyMatch(SourceHost.class::isInstance);
    List<Runnable> resumes = hosts.stream().map(Host::pause).toList();
    List<Runnable> thaws = hosts.stream().map(host -> host.clock().freeze()).toList();
    scene.run(pauseMs * 1_000);
    thaws.forEach(Runnable::run);
    isPaused = false;
    resumes.forEach(Runnable::run);
  }

  private static void assertIsCounted(List<Told> told) {
    assertThat(answersTo("own", told))
        .isNotEmpty()
        .allMatch(answer -> answer.range() != null && answer.missing() == 0);
  }

  /** Its samples are as far from each beat as they can be. */
  private SourceHost startChangingSource(boolean declaresItsClock) {
    SourceHost source =
        declaresItsClock ? scene.startWithDeclaredClock("new", "a") : scene.startRun("new", "a", 1);
    scene.put("own", "sum(load{id=\"new\"}) within 30");
    scene.runPastBeat(SAMPLE_EVERY_US / 2);
    scene
        .world
        .timeline()
        .every(
            SAMPLE_EVERY_US,
            () -> {
              if (!isPaused) {
                scene.set(
                    "new", 200 + 10 * ((scene.nowUs() + BEAT_US / 2) % BEAT_US / SAMPLE_EVERY_US));
              }
            });
    scene.run(4 * BEAT_US + BEAT_US / 2);
    return source;
  }

  private static void assertIsBounded(List<Told> told) {
    assertThat(answersTo("own", told)).extracting(Answer::status).containsOnly(Status.BOUNDED);
  }
}
