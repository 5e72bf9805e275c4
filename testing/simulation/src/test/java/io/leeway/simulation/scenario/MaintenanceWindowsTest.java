package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A server in maintenance counts nowhere, and must still come back with its windows full. */
class MaintenanceWindowsTest {
  private static final String QUERY =
      "sum by (site) (min_over_time(requests{code='200'}[30s])) within 1";

  private final ExporterFleet fleet = new ExporterFleet(2);
  private final SourceHost resting = fleet.addServer("b", "fra");

  MaintenanceWindowsTest() {
    fleet.show(fleet.addServer("a", "ams"), "requests", "code", Map.of("200", 1.0));
    fleet.show(resting, "requests", "code", Map.of("200", 2.0));
    fleet.runBeats(4);
  }

  @Test
  void aRunningAgentKeepsItsWindows() {
    fleet.put("q", QUERY);
    fleet.runBeats(22);

    startMaintenance();
    fleet.runBeats(8);

    assertIsBoundedFromTheEnd();
  }

  @Test
  void anAgentThatRestartsFillsThemMeanwhile() {
    fleet.put("q", QUERY);
    startMaintenance();

    resting.kill();
    resting.start();
    fleet.runBeats(24);

    assertIsBoundedFromTheEnd();
  }

  @Test
  void soDoesOneWhoseQueryIsPutMeanwhile() {
    startMaintenance();

    fleet.put("q", QUERY);
    fleet.runBeats(22);

    assertIsBoundedFromTheEnd();
  }

  private void startMaintenance() {
    assertThat(
            fleet.submit(
                new FleetChange.StartMaintenance("w", List.of("b"), null, 600_000_000L, "")))
        .isTrue();
    fleet.runBeats(2);
  }

  private void assertIsBoundedFromTheEnd() {
    assertThat(fleet.latest("q").members()).isEqualTo(1);
    assertThat(fleet.submit(new FleetChange.EndMaintenance("w", ""))).isTrue();

    assertThat(fleet.answers("q", 4)).allMatch(answer -> answer.status() == Status.BOUNDED);
    assertThat(fleet.latest("q").members()).isEqualTo(2);
  }
}
