package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server starts just as a relay that it can reach is cut off from the coordinators. */
class ReplacedRelayTest {
  private static final int ACTIVE_RELAY = 1;

  private final ScenarioCluster scene = new ScenarioCluster();

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aNewServerFindsTheRelayThatTookOver(int relay) {
    Runnable mend = cutOff(relay);
    scene.startRun("a3", "a", 1);

    scene.run(5 * BEAT_US);

    assertBoundedOver(9);
    mend.run();
    scene.run(5 * BEAT_US);
    assertBoundedOver(9);
  }

  @Test
  void aRelayThatReturnsBringsNoRetiredServerBack() {
    Runnable mend = cutOff(ACTIVE_RELAY);
    SourceHost source = scene.startRun("a3", "a", 1);
    scene.run(10 * BEAT_US);
    source.kill();
    scene.run(4 * BEAT_US);
    scene.submit(new Command.Retire(List.of("a3")));
    scene.run(4 * BEAT_US);

    mend.run();
    scene.run(10 * BEAT_US);

    assertBoundedOver(8);
  }

  @Test
  void aRelayThatReturnsWithARetiredServersApplicationWidensNothing() {
    Runnable mend = cutOff(ACTIVE_RELAY);
    SourceHost source = scene.startRun("a3", "a", 1);
    scene.run(10 * BEAT_US);
    source.kill();
    scene.submit(new Command.Retire(List.of("a3")));
    scene.run(8 * BEAT_US);

    mend.run();

    for (int round = 0; round < 5; round++) {
      assertBoundedOver(8);
    }
  }

  private Runnable cutOff(int index) {
    Host relay = scene.world.relaysOf("a").get(index);
    return scene
        .world
        .network()
        .impair(
            (from, to) ->
                (from == relay && to instanceof CoordinatorHost)
                    || (to == relay && from instanceof CoordinatorHost),
            Conditions.CUT);
  }

  private void assertBoundedOver(int members) {
    assertThat(answersTo("all", scene.run(2 * BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == members);
  }
}
