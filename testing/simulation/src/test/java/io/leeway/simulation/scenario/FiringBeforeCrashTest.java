package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SimulatedLog.Way;
import io.leeway.simulation.world.SourceHost;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** So many alerts fire, with so many servers dead, that their lists of the excused are large. */
class FiringBeforeCrashTest {
  private static final int DEAD = 100;
  private static final long STEP_US = 20_000;
  private static final List<String> ALERTS =
      IntStream.range(0, 40).mapToObj(index -> "hot" + index).toList();

  private final ScenarioCluster scene =
      new ScenarioCluster(
          world -> world.log().impair((host, way) -> true, Conditions.delayed(80_000, 0)));
  private final SourceHost culprit = scene.startRun("culprit", "a", 0);
  private final List<SourceHost> dead =
      IntStream.range(0, DEAD)
          .mapToObj(index -> scene.startRun("cache-%05d.ams.example.net".formatted(index), "a", 0))
          .toList();

  FiringBeforeCrashTest() {
    scene.run(5 * BEAT_US);
    ALERTS.forEach(id -> scene.put(id, "max(load) > 500 tolerate 200 missing"));
    scene.run(5 * BEAT_US);
    dead.forEach(Host::kill);
    scene.run(4 * BEAT_US);
    scene.runPastBeat(BEAT_US / 2);
  }

  @Test
  void aFiringThatWasToldOutlastsTheCrashOfEveryCoordinator() {
    scene.set("culprit", 900);
    Set<String> fired = new HashSet<>();
    for (long us = 0; us < 2 * BEAT_US && fired.size() < ALERTS.size(); us += STEP_US) {
      fired.addAll(alertsIn(scene.run(STEP_US), AlertState.FIRING));
    }
    assertThat(fired).hasSameElementsAs(ALERTS);

    killAllAndRestartTheCoordinators();
    assertThat(alertsIn(scene.run(10 * BEAT_US), AlertState.CLEAR)).isEmpty();

    culprit.start();
    dead.forEach(Host::start);
    dead.forEach(server -> server.set(0, 100));
    scene.set("culprit", 100);
    scene.run(8 * BEAT_US);
    dead.get(0).kill();
    scene.run(4 * BEAT_US);
    assertEveryAlertIs(AlertState.CLEAR);
  }

  @Test
  void aFiringWhoseWriteIsLateIsAnsweredInTimeAsUnknownAndFiresOnceItIsWritten() {
    List<Told> told = fireWhileWritesAreLost();
    assertThat(alertsIn(told, AlertState.UNKNOWN)).hasSameElementsAs(ALERTS);
    assertThat(alertsIn(told, AlertState.FIRING)).isEmpty();

    assertThat(alertsIn(scene.run(BEAT_US), AlertState.FIRING)).hasSameElementsAs(ALERTS);
  }

  @Test
  void whateverIsToldWhileWritesAreLateOutlastsTheCrashToo() {
    Set<String> fired = new HashSet<>(alertsIn(fireWhileWritesAreLost(), AlertState.FIRING));
    for (long us = 0; us < BEAT_US && fired.isEmpty(); us += STEP_US) {
      fired.addAll(alertsIn(scene.run(STEP_US), AlertState.FIRING));
    }
    killAllAndRestartTheCoordinators();

    assertThat(fired).isNotEmpty();
    assertThat(alertsIn(scene.run(10 * BEAT_US), AlertState.CLEAR))
        .doesNotContainAnyElementsOf(fired);
  }

  @Test
  void noAnswerLapsesWhileClientsFloodTheCatalog() {
    for (CoordinatorHost host : scene.world.coordinators()) {
      for (int write = 0; write < 10_000; write++) {
        host.coordinatorApi()
            .submit(host.config().id() + write, new Command.DeleteQuery("none"), outcome -> {});
      }
    }
    scene.set("culprit", 900);
    for (long us = 0; us < 4 * BEAT_US; us += 5 * STEP_US) {
      scene.run(5 * STEP_US);
      assertThat(latest()).noneMatch(answer -> answer.reason() == Reason.NO_CURRENT_ANSWER);
    }
    assertEveryAlertIs(AlertState.FIRING);

    scene.set("culprit", 100);
    scene.run(3 * BEAT_US);
    assertEveryAlertIs(AlertState.CLEAR);
  }

  @Test
  void aRestartLaterInTheIncidentMakesNoAlertWaitForTheDead() {
    scene.set("culprit", 900);
    scene.run(4 * BEAT_US);
    scene.world.coordinators().forEach(Host::kill);
    scene.world.coordinators().forEach(Host::start);
    scene.set("culprit", 100);
    scene.run(10 * BEAT_US);

    assertEveryAlertIs(AlertState.CLEAR);
  }

  @Test
  void aSlowCatalogIsNeitherWaitedForNorWrittenToAtEveryBeat() {
    scene.put("strict", "max(load) > 500");
    scene.run(3 * BEAT_US);
    scene.world.log().impair((host, way) -> true, Conditions.delayed(300_000, 0));
    scene.set("culprit", 900);
    scene.run(12 * BEAT_US);
    long revision = scene.catalog().revision();
    List<Told> told = scene.run(4 * BEAT_US);

    assertThat(timesOfFirings("hot0", told)).isNotEmpty().isEqualTo(timesOfFirings("strict", told));
    assertThat(scene.catalog().revision()).isEqualTo(revision);
  }

  private static List<Long> timesOfFirings(String query, List<Told> told) {
    return told.stream()
        .filter(one -> one.answer().query().equals(query))
        .filter(one -> one.answer().result().alert() == AlertState.FIRING)
        .map(Told::atUs)
        .toList();
  }

  /** The beat's confirmation has left before the loss begins. */
  private List<Told> fireWhileWritesAreLost() {
    scene.set("culprit", 900);
    scene.runPastBeat(2 * STEP_US);
    Runnable heal = scene.world.log().impair((host, way) -> way == Way.WRITING, Conditions.CUT);
    List<Told> told = scene.run(Timetable.PREVIOUS_EXPIRY_US - 3 * STEP_US);
    heal.run();
    return told;
  }

  private void killAllAndRestartTheCoordinators() {
    culprit.kill();
    scene.world.coordinators().forEach(Host::kill);
    scene.run(3 * BEAT_US);
    scene.world.coordinators().forEach(Host::start);
  }

  private void assertEveryAlertIs(AlertState state) {
    assertThat(latest()).extracting(answer -> answer.result().alert()).containsOnly(state);
  }

  private List<Answer> latest() {
    return scene.world.coordinators().stream()
        .flatMap(host -> ALERTS.stream().map(id -> scene.read(host, id)))
        .toList();
  }

  private static Set<String> alertsIn(List<Told> told, AlertState state) {
    return told.stream()
        .map(Told::answer)
        .filter(answer -> answer.result().alert() == state)
        .map(Answer::query)
        .collect(toSet());
  }
}
