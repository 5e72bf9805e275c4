package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Query;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server enrols in an empty catalog as a new one, and a restore then shows that it is not. */
class RestoredServerTest {
  private static final Query PEAK =
      Query.parse("max(max_over_time(depth[40s])) within 1 allow partial windows");

  @ParameterizedTest
  @ValueSource(longs = {0, 300_000, 700_000, 1_200_000})
  void noWindowLeavesOutItsEarlierRun(long laterUs) {
    ExporterFleet fleet = new ExporterFleet(1);
    fleet.show(fleet.addServer("s", "a"), "depth", "queue", Map.of("x", 10.0));
    fleet.runBeats(6);
    fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + laterUs);
    Catalog catalog = fleet.world.coordinators().get(0).coordinatorApi().catalog();

    fleet.submit(
        new FleetChange.RestoreZone(
            "a", List.copyOf(catalog.rosters().latest().zones().get(0).members())));
    fleet.submit(new Command.PutQuery("peak", PEAK));

    assertThat(fleet.answers("peak", 6)).noneMatch(answer -> answer.status() == Status.BOUNDED);
    fleet.runBeats(24);
    assertThat(fleet.latest("peak").status()).isEqualTo(Status.BOUNDED);
  }
}
