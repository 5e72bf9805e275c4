package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No probes are spent on the median of those that have reported, while others leave it open. */
class LateQuantileTest {
  @ParameterizedTest
  @ValueSource(longs = {600_000, 700_000})
  void aMedianIsBoundedOnceALateZoneHasCome(long delayUs) {
    ExporterFleet fleet = new ExporterFleet(1);
    for (int index = 0; index < 12; index++) {
      String site = index == 0 ? "late" : "ams";
      fleet.show(
          fleet.addServer("s" + index, site), "free", "disk", Map.of("a", 100.1 + 10 * index));
    }
    fleet.put("median", "quantile(0.5, free) within 1%");
    fleet.runBeats(8);
    fleet
        .world
        .network()
        .impair(
            (from, to) ->
                fleet.world.relaysOf("late").contains(from) && to instanceof CoordinatorHost,
            Conditions.delayed(delayUs, 0));
    fleet.runBeats(4);

    assertThat(fleet.answers("median", 8)).extracting(Answer::status).containsOnly(Status.BOUNDED);
  }
}
