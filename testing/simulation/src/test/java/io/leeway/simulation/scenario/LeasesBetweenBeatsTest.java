package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.world.SourceHost;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fresh reads of {@code leeway_source_up} take no running server for a silent one. */
class LeasesBetweenBeatsTest {
  private static final long STEP_US = 300_000;

  private final ExporterFleet fleet = new ExporterFleet(2);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aServerThatRestartsWithOtherLabelsIsNeverSurelyDown(int stepsBefore) {
    fleet.addServer("a", "ams");
    SourceHost first = fleet.addServer("b", "ams", config -> config.label("rack", "r1"));
    fleet.put("alive", "min(leeway_source_up) within 0.1");
    fleet.runBeats(4);
    pass(stepsBefore * STEP_US);

    first.kill();
    fleet.addServer("b", "ams", config -> config.label("rack", "r2"));
    long heardByUs = fleet.world.timeline().nowUs() + STEP_US;
    for (int step = 0; step < 40; step++) {
      fleet.world.coordinators().get(0).request(api -> api.refresh("alive"));
      pass(STEP_US);
      Answer answer = fleet.latest("alive");
      Range value = answer.range();
      if (value != null && answer.timestampUs() > heardByUs) {
        assertThat(value.hi()).as("step %d: %s", step, answer).isGreaterThanOrEqualTo(1);
      }
    }
    assertThat(fleet.latest("alive").range()).isEqualTo(Range.exactly(1));
  }

  private void pass(long timeUs) {
    fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + timeUs);
  }
}
