package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A relay that takes over, restarts or resumes changes nothing about who counts. */
class ReturningRelayTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void twinsStayMissingThroughFailoversUntilOneHasStopped() {
    SourceHost twin = scene.addTwin("b1");
    scene.run(8 * BEAT_US);

    for (int failover = 0; failover < 3; failover++) {
      RelayHost active = relayOfB(true);
      active.kill();
      assertThat(answersTo("b", scene.run(8 * BEAT_US + BEAT_US / 3)))
          .isNotEmpty()
          .noneMatch(answer -> answer.status() == Status.BOUNDED);
      active.start();
      scene.run(5 * BEAT_US);
    }

    twin.kill();
    scene.run(8 * BEAT_US);
    relayOfB(true).kill();
    scene.run(2 * BEAT_US);
    assertBIsBoundedWith(2);
  }

  /** Bug 3972. */
  @Test
  void aRelayThatLastServedATwinLongAgoDoubtsNobodyOnItsReturn() {
    RelayHost first = relayOfB(true);
    RelayHost second = relayOfB(false);
    SourceHost original = scene.source("b1");
    Runnable hearOriginal =
        scene.world.network().impair((from, to) -> from == original, Conditions.CUT);
    SourceHost twin = scene.addTwin("b1");
    scene.run(BEAT_US / 18);
    twin.kill();
    Runnable mend =
        scene.world.network().impair((from, to) -> from == first || to == first, Conditions.CUT);
    hearOriginal.run();
    scene.run(8 * BEAT_US);
    mend.run();
    scene.run(8 * BEAT_US);
    assertBIsBoundedWith(2);

    second.kill();

    assertThat(answersTo("b", scene.run(5 * BEAT_US)))
        .isNotEmpty()
        .noneMatch(answer -> answer.reason() == Reason.DUPLICATE_SOURCE);
  }

  @Test
  void twinsStayMissingThroughOutagesOfTheOnlyRelay() {
    RelayHost relay = relayOfB(true);
    relayOfB(false).kill();
    scene.addTwin("b1");
    scene.run(8 * BEAT_US);

    for (int outage = 0; outage < 7; outage++) {
      relay.kill();
      scene.world.coordinators().forEach(CoordinatorHost::kill);
      scene.run(5 * BEAT_US + BEAT_US / 7);
      relay.start();
      scene.world.coordinators().forEach(CoordinatorHost::start);
      assertThat(answersTo("b", scene.run(8 * BEAT_US)))
          .isNotEmpty()
          .noneMatch(answer -> answer.status() == Status.BOUNDED);
    }
  }

  @Test
  void twinsStayMissingAfterTheOnlyRelayHeardNeither() {
    RelayHost relay = relayOfB(true);
    relayOfB(false).kill();
    scene.addTwin("b1");
    scene.run(8 * BEAT_US);

    for (int outage = 0; outage < 7; outage++) {
      Runnable mend =
          scene.world.network().impair((from, to) -> from == relay || to == relay, Conditions.CUT);
      scene.run(5 * BEAT_US + BEAT_US / 7);
      mend.run();

      assertThat(answersTo("b", scene.run(8 * BEAT_US)))
          .isNotEmpty()
          .noneMatch(answer -> answer.status() == Status.BOUNDED);
    }
  }

  @Test
  void hellosThatWaitedInAPausedStandbyUndoNoRelabellingOrRetirement() {
    Runnable resume = relayOfB(false).pause();
    scene.run(6 * BEAT_US);
    scene.startRun("gone", "b", 1);
    scene.startRun("moved", "b", 1);
    scene.run(5 * BEAT_US);
    scene.scrap("gone");
    scene.scrap("moved");
    scene.startRun("moved", "b", 2);
    scene.submit(new Command.Retire(List.of("gone")));
    scene.run(10 * BEAT_US);
    scene.source("moved").kill();
    scene.run(4 * BEAT_US);
    long version = scene.catalog().rosters().latest().version();

    resume.run();
    scene.run(15 * BEAT_US);

    assertThat(scene.catalog().rosters().latest().version()).isEqualTo(version);
    assertThat(scene.read(scene.ownerOf("b"), "b").missingSources()).containsExactly("moved");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void agentsStayReadyWhenTheirRelayReturns(int thirdsOfABeat) {
    RelayHost relay = relayOfB(true);
    scene.world.relaysOf("b").forEach(RelayHost::kill);
    scene.run(25 * BEAT_US + thirdsOfABeat * BEAT_US / 3);
    Runnable mend = scene.impairUplink("b", Conditions.CUT);
    relay.start();
    scene.run(4 * BEAT_US);
    mend.run();

    for (int step = 0; step < 200; step++) {
      scene.run(BEAT_US / 20);
      assertThat(scene.source("b1").source().isReady()).isTrue();
      assertThat(scene.source("b2").source().isReady()).isTrue();
    }
    assertBIsBoundedWith(2);
  }

  @Test
  void aGoodbyeCountsThoughItsAgentRestartedInTheSameOutage() {
    SourceHost server = scene.startRun("b3", "b", 1);
    scene.run(5 * BEAT_US);
    Runnable mend = scene.impairUplink("b", Conditions.CUT);
    scene.run(5 * BEAT_US);
    server.kill();
    server.start();
    scene.run(8 * BEAT_US);
    server.source().leave();
    scene.run(3 * BEAT_US);
    server.kill();
    mend.run();
    scene.run(15 * BEAT_US);

    assertBIsBoundedWith(2);
  }

  @Test
  void aDeadTwinThatAPausedStandbyRemembersUndoesNoGoodbye() {
    SourceHost server = scene.startRun("b3", "b", 1);
    scene.run(5 * BEAT_US);
    SourceHost twin = scene.addTwin("b3");
    scene.run(BEAT_US);
    twin.kill();
    Runnable resume = relayOfB(false).pause();
    scene.run(8 * BEAT_US);
    server.source().leave();
    scene.run(5 * BEAT_US);
    server.kill();
    scene.run(5 * BEAT_US);
    assertBIsBoundedWith(2);

    resume.run();
    scene.run(12 * BEAT_US);

    assertBIsBoundedWith(2);
  }

  @Test
  void aServerThatWasRelabelledDuringAnOutageCountsInOnePool() {
    scene.startRun("b3", "b", 1);
    scene.startRun("a3", "a", 1);
    scene.startRun("a4", "a", 2);
    scene.put("old", "sum(load{run='r1'}) within 1%");
    scene.put("new", "sum(load{run='r2'}) within 1%");
    scene.run(5 * BEAT_US);
    scene.world.coordinators().forEach(CoordinatorHost::kill);
    scene.scrap("b3");
    scene.startRun("b3", "b", 2);
    scene.run(10 * BEAT_US);
    scene.world.coordinators().forEach(CoordinatorHost::start);

    List<ScenarioCluster.Told> told = scene.run(10 * BEAT_US);

    assertThat(instantsWithTwoMembers("new", told))
        .isNotEmpty()
        .doesNotContainAnyElementsOf(instantsWithTwoMembers("old", told));
  }

  private static List<Long> instantsWithTwoMembers(String query, List<ScenarioCluster.Told> told) {
    return answersTo(query, told).stream()
        .filter(answer -> answer.members() == 2)
        .map(Answer::timestampUs)
        .toList();
  }

  private void assertBIsBoundedWith(int members) {
    List<Answer> answers = answersTo("b", scene.run(2 * BEAT_US));
    assertThat(answers).extracting(Answer::members).containsOnly(members);
    assertThat(answers).extracting(Answer::status).containsOnly(Status.BOUNDED);
  }

  private RelayHost relayOfB(boolean isActive) {
    return scene.world.relaysOf("b").stream()
        .filter(host -> host.relay().state().active() == isActive)
        .findAny()
        .orElseThrow();
  }
}
