package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.metric.Metric;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.SimulatedLog.Way;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The catalog is lost after a change of the roster was committed, and before it was settled. */
class UnsettledRosterTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  static List<Command> changes() {
    return List.of(
        new FleetChange.StartMaintenance("w", List.of("a1"), null, 100 * BEAT_US, ""),
        new Command.Retire(List.of("a1")),
        new Command.DeclareMetric(new Metric("load", "", 0, 500, 0.5)));
  }

  @ParameterizedTest
  @MethodSource("changes")
  void allServersAreStillReportedByTheSettledRoster(Command change) {
    scene.world.listAbsentCoordinator();
    submitAndLoseTheCatalog(change);

    assertThat(answersTo("all", scene.run(6 * BEAT_US)))
        .extracting(Answer::reason, Answer::members, Answer::missing)
        .containsOnly(tuple(Reason.CATALOG_UNCONFIRMED, 8, 0));
  }

  @ParameterizedTest
  @MethodSource("changes")
  void coordinatorsThatAgreeBoundEveryBeatByTheSettledRoster(Command change) {
    submitAndLoseTheCatalog(change);

    assertThat(answersTo("all", scene.run(6 * BEAT_US)))
        .hasSize(6 * scene.world.coordinators().size())
        .extracting(Answer::status, Answer::members)
        .containsOnly(tuple(Status.BOUNDED, 8));
  }

  private void submitAndLoseTheCatalog(Command change) {
    scene
        .catalogHistory()
        .follow(
            command -> {
              if (command.equals(change)) {
                scene.world.log().impair((host, way) -> way == Way.WRITING, Conditions.CUT);
              }
            });
    scene.submit(change);
  }
}
