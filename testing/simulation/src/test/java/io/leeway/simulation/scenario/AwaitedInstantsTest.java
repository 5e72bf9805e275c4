package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.SourceHost;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A selection waits for the answers between beats that another coordinator already has. */
class AwaitedInstantsTest {
  private final ExporterFleet fleet = new ExporterFleet(3);

  @ParameterizedTest
  @CsvSource({"max(bytes) > 2, false", "max(bytes) > 2, true", "sum(bytes) within 1, true"})
  void aCoordinatorThatIsCutFromTheCatalogKnowsWhenItIsBehind(String query, boolean isAServerDead) {
    SourceHost mortal = fleet.addServer("first", "a");
    fleet.show(mortal, "bytes", "customer", Map.of("x", 1.0));
    fleet.show(fleet.addServer("second", "b"), "bytes", "customer", Map.of("x", 4.0));
    fleet.put("often", query + " every 1s");
    if (isAServerDead) {
      mortal.kill();
    }
    fleet.runBeats(4);
    CoordinatorHost ahead = fleet.world.coordinators().get(0);
    CoordinatorHost behind = fleet.world.coordinators().get(2);
    fleet.world.listAbsentCoordinator();
    fleet.world.log().impair((host, way) -> host == behind, Conditions.CUT);

    int timesBehind = 0;
    for (int step = 0; step < 360; step++) {
      fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + 10_000);
      Answer answer = fleet.latestAt(behind, "often");
      boolean awaits = behind.coordinatorApi().awaitsInstantUntil(behind.coordinatorApi().nowUs());
      if (answer.status() != Status.UNAVAILABLE
          && answer.timestampUs() < fleet.latestAt(ahead, "often").timestampUs()) {
        timesBehind++;
        assertThat(awaits || !behind.coordinatorApi().hasBeatClosed()).as("%s", answer).isTrue();
      }
      long earlierUs = ahead.coordinatorApi().nowUs() - 700_000;
      assertThat(ahead.coordinatorApi().awaitsInstantUntil(earlierUs)).isFalse();
    }

    assertThat(timesBehind).isPositive();
  }
}
