package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.world.CoordinatorHost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The spread is raised by replacing coordinators, so zones move to owners with a wider one. */
class WiderSpreadTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void noLeaseRunsOutWhileServersMoveToLaterSlots() {
    List<CoordinatorHost> earlier = List.copyOf(scene.world.coordinators());
    scene.addCoordinator(ReportTimes.WIDEST_SPREAD_US);
    scene.addCoordinator(ReportTimes.WIDEST_SPREAD_US);
    for (CoordinatorHost host : earlier) {
      host.kill();
      assertThat(answersTo("all", scene.run(10 * BEAT_US)))
          .extracting(Answer::reason)
          .doesNotContain(Reason.SOURCE_LATE, Reason.SOURCE_SILENT);
    }

    assertThat(scene.run(2 * BEAT_US))
        .allMatch(told -> told.answer().status() == Status.BOUNDED)
        .as("the slots have moved by more than a lease has to spare")
        .filteredOn(told -> told.answer().query().equals("all"))
        .isNotEmpty()
        .allMatch(told -> told.atUs() - told.answer().timestampUs() > Timetable.GRACE_US);
  }
}
