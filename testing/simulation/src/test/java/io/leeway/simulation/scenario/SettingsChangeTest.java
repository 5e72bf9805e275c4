package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SimulatedLog;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What automatic retirement and a change of the lease may not do to healthy servers. */
class SettingsChangeTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void aServerThatReportedWhileTheCatalogWasOutOfReachIsNotRetired() {
    scene.submit(new Command.Configure(new Settings(Timetable.DEFAULT, 30 * SECOND_US)));
    Runnable reconnect = cutOff(scene.source("a1"));
    scene.run(3 * BEAT_US);
    Runnable endOutage = scene.world.log().impair((host, way) -> true, Conditions.CUT);
    scene.run(BEAT_US);
    reconnect.run();
    scene.run(30 * SECOND_US);
    cutOff(scene.source("a1"));
    scene.run(BEAT_US);
    endOutage.run();

    scene.run(25 * SECOND_US);
    assertThat(scene.catalog().rosters().isEnrolled("a1")).isTrue();
    scene.run(15 * SECOND_US);
    assertThat(scene.catalog().rosters().isEnrolled("a1")).isFalse();
  }

  @Test
  void aLongerLeaseEndsNoMaintenanceWindowEarly() {
    scene.submit(new FleetChange.StartMaintenance("w", List.of("a1"), null, 60 * SECOND_US, ""));
    scene.run(3 * BEAT_US);
    long endUs = scene.catalog().fleet().maintenance().firstEndUs();
    setLease(20);

    List<Answer> answers =
        scene.run(120 * SECOND_US).stream()
            .map(Told::answer)
            .filter(answer -> answer.query().equals("all") && answer.members() > 0)
            .toList();

    assertThat(answers).map(Answer::members).contains(7, 8);
    assertThat(answers)
        .allMatch(answer -> answer.members() == (answer.timestampUs() < endUs ? 7 : 8));
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 5, 7, 11, 20})
  void aChangeOfTheLeaseListsOnlyTheSilentAsSilent(long leaseSeconds) {
    scene.source("a1").kill();
    scene.run(3 * BEAT_US);
    CoordinatorApi api = scene.world.coordinators().get(0).coordinatorApi();
    setLease(leaseSeconds);

    for (int look = 0; look < 200; look++) {
      scene.run(100_000);
      assertThat(api.overview().zones().stream().mapToInt(z -> z.silent().cardinality()).sum())
          .isOne();
    }
  }

  @Test
  void aChangeOfTheLeaseJustAfterABeatLeavesItsEvidenceAlone() {
    CoordinatorHost behind = scene.ownerOf("a");
    scene.runPastBeat(-50_000);
    long beatUs = Timetable.DEFAULT.beatAfter(scene.nowUs());
    scene
        .world
        .log()
        .impair((host, way) -> host == behind && way == SimulatedLog.Way.READING, Conditions.CUT);
    List<Told> told = new ArrayList<>(scene.run(350_000));
    Command change = new Command.Configure(new Settings(new Timetable(7 * SECOND_US), 0));
    scene.world.coordinators().stream()
        .filter(host -> host != behind)
        .forEach(host -> host.request(api -> api.submit("lease", change, outcome -> {})));
    told.addAll(scene.run(BEAT_US));

    assertThat(told)
        .filteredOn(one -> one.by() == behind)
        .map(Told::answer)
        .filteredOn(answer -> answer.timestampUs() == beatUs && answer.query().equals("all"))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.BOUNDED && answer.missing() == 0);
  }

  private void setLease(long seconds) {
    scene.submit(new Command.Configure(new Settings(new Timetable(seconds * SECOND_US), 0)));
  }

  private Runnable cutOff(Host host) {
    return scene.world.network().impair((from, to) -> from == host || to == host, Conditions.CUT);
  }
}
