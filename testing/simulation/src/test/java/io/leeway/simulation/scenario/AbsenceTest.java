package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.ClusterOverview;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Maintenance and automatic retirement, with every invariant checked. */
class AbsenceTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void aServerThatRebootsInMaintenanceCostsNoAnswer() {
    takeOut("a1", 6 * BEAT_US);
    List<Told> told = new ArrayList<>(scene.run(2 * BEAT_US));
    scene.source("a1").kill();
    told.addAll(scene.run(3 * BEAT_US));
    scene.source("a1").start();
    told.addAll(scene.run(5 * BEAT_US));

    assertThat(told).allMatch(one -> one.answer().status() == Status.BOUNDED);
    assertThat(ofAll(told)).extracting(Answer::members).contains(7).endsWith(8);
  }

  @Test
  void aServerThatIsStillDownIsMissingFromTheEndAlthoughEveryCoordinatorWasDownThen() {
    takeOut("a1", 4 * BEAT_US);
    scene.run(2 * BEAT_US);
    scene.source("a1").kill();
    scene.world.coordinators().forEach(Host::kill);
    scene.run(5 * BEAT_US);
    scene.world.coordinators().forEach(Host::start);

    List<Answer> answers = ofAll(scene.run(8 * BEAT_US));
    assertThat(answers).noneMatch(answer -> answer.status() == Status.BOUNDED);
    assertThat(answers.get(answers.size() - 1).missingSources()).containsExactly("a1");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 200_000, 400_000})
  void theEndOfAWindowWidensNothingOverTheLongestLinks(long toCatalogUs) {
    ScenarioCluster far =
        new ScenarioCluster(
            world -> {
              world.network().lengthenUplinks(Timetable.LONGEST_ROUND_TRIP_US);
              world.log().impair((host, way) -> true, Conditions.delayed(toCatalogUs, 0));
            });
    far.run(10 * BEAT_US);
    far.submit(new FleetChange.StartMaintenance("w", List.of("a1"), null, 4 * BEAT_US, ""));

    List<Told> told = far.run(9 * BEAT_US);
    assertThat(told).allMatch(one -> one.answer().status() == Status.BOUNDED);
    assertThat(ofAll(told)).extracting(Answer::members).contains(7).endsWith(8);
  }

  @Test
  void aServerMayBeAsLateAsItsPolledNeighboursWhenItsWindowEnds() {
    scene.put("frequent", "sum(load) within 10% every 900ms");
    takeOut("a1", 4 * BEAT_US);
    scene.run(2 * BEAT_US);

    assertLateReportsCount(scene.catalog().fleet().maintenance().firstEndUs());
  }

  @Test
  void andWhenItIsEndedEarly() {
    scene.put("frequent", "sum(load) within 10% every 900ms");
    takeOut("a1", 100 * BEAT_US);
    scene.run(2 * BEAT_US);
    scene.runPastBeat(100_000);
    scene.submit(new FleetChange.EndMaintenance("w", ""));

    assertLateReportsCount(Timetable.DEFAULT.beatAfter(scene.nowUs()));
  }

  @Test
  void aServerThatDiesJustBeforeItsWindowEndsWidensNothingUntilThen() {
    scene.put("frequent", "sum(load) within 10% every 900ms");
    takeOut("a1", 4 * BEAT_US);
    scene.run(2 * BEAT_US);
    long endUs = scene.catalog().fleet().maintenance().firstEndUs();
    scene.run(endUs - SECOND_US - scene.nowUs());
    scene.source("a1").kill();

    assertThat(scene.run(SECOND_US))
        .isNotEmpty()
        .allMatch(one -> one.answer().status() == Status.BOUNDED);
    assertThat(ofAll(scene.run(BEAT_US)))
        .extracting(Answer::missingSources)
        .containsOnly(List.of("a1"));
  }

  @Test
  void everyCoordinatorSaysWhenRetirementIsHeldBack() {
    scene.submit(new Command.Configure(new Settings(Timetable.DEFAULT, 4_000_000)));
    scene.source("a1").kill();
    scene.run(6 * BEAT_US);
    scene.source("b1").kill();

    List<Answer> answers = ofAll(scene.run(8 * BEAT_US));
    assertThat(answers.get(answers.size() - 1).missingSources()).containsExactly("b1");
    assertThat(scene.world.coordinators())
        .extracting(host -> host.coordinatorApi().overview().retirements())
        .containsOnly(new ClusterOverview.Retirements(1, 1));

    scene.submit(new FleetChange.ConfirmRetirements());
    scene.run(3 * BEAT_US);
    assertThat(ofAll(scene.run(BEAT_US))).extracting(Answer::members).containsOnly(6);
  }

  /** Site a's reports of the beat at which a1 counts again come after the lease's grace. */
  private void assertLateReportsCount(long beatUs) {
    scene.run(beatUs - 10_000 - scene.nowUs());
    List<Runnable> resumptions = List.of(scene.source("a1").pause(), scene.source("a2").pause());
    List<Told> told = new ArrayList<>(scene.run(Timetable.GRACE_US + 100_000));
    resumptions.forEach(Runnable::run);
    told.addAll(scene.run(BEAT_US));

    assertThat(told).allMatch(one -> one.answer().status() == Status.BOUNDED);
    assertThat(ofAll(told)).extracting(Answer::members).containsOnly(8);
  }

  private void takeOut(String source, long durationUs) {
    scene.submit(new FleetChange.StartMaintenance("w", List.of(source), null, durationUs, ""));
  }

  private static List<Answer> ofAll(List<Told> told) {
    return told.stream().map(Told::answer).filter(answer -> answer.query().equals("all")).toList();
  }
}
