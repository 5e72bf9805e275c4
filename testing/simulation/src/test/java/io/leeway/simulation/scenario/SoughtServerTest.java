package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.roster.Member;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A silent server is gone, and so may be retired, only if it answers no standby either. */
class SoughtServerTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void oneThatHasLostOnlyItsActiveRelayIsNeverGone() {
    SourceHost server = scene.source("b1");
    RelayHost active =
        scene.world.relaysOf("b").stream()
            .filter(host -> host.relay().state().active())
            .findAny()
            .orElseThrow();
    scene
        .world
        .network()
        .impair(
            (from, to) -> (from == server && to == active) || (from == active && to == server),
            Conditions.CUT);

    for (int beat = 0; beat < 50; beat++) {
      scene.run(BEAT_US);
      assertThat(gone()).isEmpty();
    }
  }

  @Test
  void aDeadOneIsGoneOnceTheStandbyHasSoughtIt() {
    scene.source("b1").kill();
    scene.run(7 * BEAT_US);

    assertThat(gone()).containsExactly("b1");
  }

  private List<String> gone() {
    return scene.ownerOf("a").coordinatorApi().overview().zones().stream()
        .flatMap(state -> state.gone().stream().mapToObj(state.zone()::member))
        .map(Member::id)
        .toList();
  }
}
