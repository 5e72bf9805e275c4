package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.survey.Survey;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A firewall keeps a zone's relays from every coordinator but their owner (bug 5456). */
class StrandedZoneTest {
  private final ScenarioCluster scene = new ScenarioCluster();
  private final CoordinatorHost owner = scene.ownerOf("a");

  @Test
  void theSurveyNamesItsOwnerUntilItReachesAnotherAgain() {
    assertThat(onlyCoordinators()).isEmpty();
    List<Host> relays = List.copyOf(scene.world.relaysOf("a"));
    Runnable lift =
        scene
            .world
            .network()
            .impair(
                (from, to) -> relays.contains(from) && to instanceof CoordinatorHost && to != owner,
                Conditions.CUT);

    scene.run(60 * SECOND_US);
    assertThat(onlyCoordinators()).containsExactly(owner.config().id());

    lift.run();
    scene.run(CatalogTimes.AVOIDED_US);
    assertThat(onlyCoordinators()).isEmpty();
  }

  private List<String> onlyCoordinators() {
    List<Survey> surveys = new ArrayList<>();
    owner.request(api -> api.survey(surveys::add));
    scene.run(SECOND_US);
    return surveys.get(0).zones().stream()
        .map(Survey.Zone::onlyCoordinator)
        .filter(id -> id != null)
        .toList();
  }
}
