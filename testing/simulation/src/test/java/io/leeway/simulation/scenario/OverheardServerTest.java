package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import org.junit.jupiter.api.Test;

/** A server can reach the standby relay of zone a, and not the active one. */
class OverheardServerTest {
  private final ScenarioCluster scene = new ScenarioCluster();
  private final Host active = scene.world.relaysOf("a").get(1);

  @Test
  void aNewOneIsMissingUntilItsPathIsMended() {
    Runnable mend = cutFromActive(scene.startRun("a3", "a", 1));
    scene.run(BEAT_US);

    assertMissingThroughout("all", 10);

    mend.run();
    assertBoundedOver("all", 9);
  }

  @Test
  void oneThatRestartsWithNewLabelsIsMissingUnderThem() {
    SourceHost first = scene.startRun("a3", "a", 1);
    scene.put("second", "sum(load{run!=\"r1\"}) within 1%");
    scene.run(5 * BEAT_US);

    first.kill();
    Runnable mend = cutFromActive(scene.startRun("a3", "a", 2));
    scene.run(2 * BEAT_US);

    assertMissingThroughout("second", 15);

    mend.run();
    assertBoundedOver("second", 9);
  }

  @Test
  void oneWithTheIdOfAnotherZonesServerIsMissingUntilItStops() {
    SourceHost claimant = scene.startRun("b1", "a", 1);
    cutFromActive(claimant);
    scene.run(2 * BEAT_US);

    assertMissingThroughout("a", 15);

    claimant.kill();
    assertBoundedOver("a", 2);
  }

  @Test
  void oneThatHasSeriesInPlaceOfTheGaugeIsMissingUntilItsPathIsMended() {
    Runnable mend = cutFromActive(scene.startWithSeries("a3", "a", 100));
    scene.run(6 * BEAT_US);

    assertMissingThroughout("all", 10);

    mend.run();
    assertBoundedOver("all", 9);
  }

  @Test
  void oneThatHasNoSuchSeriesIsNoMemberForAGaugeThatItLacks() {
    cutFromActive(scene.startWithoutGauge("a3", "a"));

    assertBoundedOver("all", 8);
    assertThat(scene.catalog().rosters().isEnrolled("a3")).isTrue();
  }

  @Test
  void itIsNotRetiredForSilenceUntilItStops() {
    scene.submit(new Command.Configure(new Settings(Timetable.DEFAULT, 60 * SECOND_US)));
    SourceHost server = scene.startRun("a3", "a", 1);
    scene.run(5 * BEAT_US);
    cutFromActive(server);

    for (int look = 0; look < 500; look++) {
      scene.run(BEAT_US / 10);
      assertThat(scene.catalog().rosters().isEnrolled("a3")).isTrue();
    }

    scene.scrap("a3");
    assertBoundedOver("all", 8);
  }

  private Runnable cutFromActive(Host server) {
    return scene
        .world
        .network()
        .impair((from, to) -> from == server && to == active, Conditions.CUT);
  }

  private void assertMissingThroughout(String query, int beats) {
    assertThat(answersTo(query, scene.run(beats * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.missing() > 0 && answer.status() != Status.BOUNDED);
  }

  private void assertBoundedOver(String query, int members) {
    scene.run(8 * BEAT_US);
    assertThat(answersTo(query, scene.run(2 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == members);
  }
}
