package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.simulation.world.SourceHost;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Alerts on 99.9% of requests, for a service that has no errors. */
class AvailabilityRuleTest {
  private static final int BEATS_TO_FILL = 200;

  @Test
  void oneOnTheShareOfGoodRequestsIsClear() {
    assertThat(stateOf("sum(rate(requests{k=\"good\"}[5m])) / sum(rate(requests[5m])) < 0.999"))
        .isEqualTo(AlertState.CLEAR);
  }

  @Test
  void oneOnTheShareOfErrorsIsClear() {
    assertThat(stateOf("sum(rate(requests{k=\"bad\"}[5m])) / sum(rate(requests[5m])) > 0.001"))
        .isEqualTo(AlertState.CLEAR);
  }

  private static @Nullable AlertState stateOf(String rule) {
    ExporterFleet fleet = new ExporterFleet(1);
    SourceHost server = fleet.addServer("server", "ams");
    fleet.show(server, "requests", "k", Map.of("good", 0.0, "bad", 0.0));
    fleet.put("q", rule);
    for (int beat = 0; beat < BEATS_TO_FILL; beat++) {
      fleet.show(server, "requests", "k", Map.of("good", 1_000.0 * beat, "bad", 0.0));
      fleet.runBeats(1);
    }
    return fleet.latest("q").result().alert();
  }
}
