package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A group's alert stays true as the servers that have its label come and go beside its series. */
class LentAlertsTest {
  private final ExporterFleet fleet = new ExporterFleet(1);

  LentAlertsTest() {
    fleet.show(addServerIn("b"), "errors", "code", Map.of("500", 1.0));
    fleet.show(fleet.addServer("unlabelled", "ams"), "errors", "pool", Map.of("a", 9.0));
  }

  @Test
  void itGoesOnFiringWhenTheFirstServerWithItsLabelJoins() {
    fleet.put("q", "max by (pool) (errors) > 5");
    assertThat(statesOfPoolA(3)).endsWith(AlertState.FIRING);

    fleet.show(addServerIn("a"), "errors", "code", Map.of("500", 1.0));

    assertThat(statesOfPoolA(6)).doesNotContain(AlertState.CLEAR).endsWith(AlertState.FIRING);
  }

  @Test
  void itIsNotClearWhenTheLastServerWithItsLabelLeaves() {
    SourceHost last = addServerIn("a");
    fleet.show(last, "errors", "code", Map.of("500", 1.0));
    fleet.put("q", "max by (pool) (errors) > 5 for 10s");
    assertThat(statesOfPoolA(10)).endsWith(AlertState.FIRING);

    last.kill();
    fleet.submit(new Command.Retire(List.of("in-a")));

    assertThat(statesOfPoolA(10)).doesNotContain(AlertState.CLEAR).endsWith(AlertState.FIRING);
  }

  private SourceHost addServerIn(String pool) {
    return fleet.addServer("in-" + pool, "ams", config -> config.label("pool", pool));
  }

  private List<AlertState> statesOfPoolA(int beats) {
    return fleet.answers("q", beats).stream()
        .map(Answer::groups)
        .flatMap(List::stream)
        .filter(group -> group.labels().equals(Map.of("pool", "a")))
        .map(group -> group.result().alert())
        .toList();
  }
}
