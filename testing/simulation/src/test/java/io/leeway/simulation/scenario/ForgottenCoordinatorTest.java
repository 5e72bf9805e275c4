package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static io.leeway.simulation.world.Conditions.CUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import io.leeway.model.query.Query;
import io.leeway.simulation.world.CoordinatorHost;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bug 4100. An operator forgets a coordinator that is only cut off. */
class ForgottenCoordinatorTest {
  private final ScenarioCluster scene = new ScenarioCluster();
  private final CoordinatorHost forgotten = scene.world.coordinators().get(0);
  private final List<Outcome> outcomes = new ArrayList<>();

  @Test
  void itAcknowledgesNoWriteThatTheOthersWouldAnswerWithout() {
    Runnable healNetwork =
        scene.world.network().impair((from, to) -> from == forgotten || to == forgotten, CUT);
    Runnable healItsLog = scene.world.log().impair((host, way) -> host == forgotten, CUT);
    scene.run(4 * BEAT_US);
    scene.submit(new Command.Forget(forgotten.config().id()));
    scene.run(3 * BEAT_US);
    Runnable healTheirLogs = scene.world.log().impair((host, way) -> host != forgotten, CUT);

    put();
    scene.run(SECOND_US / 10);
    healItsLog.run();
    scene.run(2 * BEAT_US);
    assertThat(scene.catalog().queries()).containsKey("new");
    assertThat(outcomes).extracting(Outcome::kind).containsExactly(Outcome.Kind.UNCERTAIN);

    healNetwork.run();
    healTheirLogs.run();
    scene.run(6 * BEAT_US);
    put();
    scene.run(BEAT_US);
    assertThat(outcomes.get(1).kind()).isEqualTo(Outcome.Kind.DONE);
  }

  private void put() {
    Command put = new Command.PutQuery("new", Query.parse("sum(load) within 2%"));
    forgotten.request(api -> api.submit("put", put, outcomes::add));
  }
}
