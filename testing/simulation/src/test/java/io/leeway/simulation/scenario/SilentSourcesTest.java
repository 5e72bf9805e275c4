package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.CoordinatorApi;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import org.junit.jupiter.api.Test;

/** Operators retire the sources that a coordinator lists as silent. */
class SilentSourcesTest {
  private static final long STEP_US = 50_000;

  private final ScenarioCluster scene = new ScenarioCluster();
  private final CoordinatorHost host = scene.world.coordinators().get(0);

  @Test
  void aCoordinatorTakesNobodyForSilentBecauseItWasCutOff() {
    Runnable heal =
        scene.world.network().impair((from, to) -> from == host || to == host, Conditions.CUT);
    assertNobodyIsCalledSilentFor(4 * BEAT_US);
    assertThat(silent()).isPositive();

    heal.run();

    assertNobodyIsCalledSilentFor(4 * BEAT_US);
    assertThat(host.coordinatorApi().knowsWhoIsSilent()).isTrue();
  }

  @Test
  void theSourcesOfAZoneWithoutRelaysAreSilent() {
    scene.world.relaysOf("a").forEach(Host::kill);

    scene.run(3 * BEAT_US);

    assertThat(host.coordinatorApi().knowsWhoIsSilent()).isTrue();
    assertThat(silent()).isPositive();
  }

  private void assertNobodyIsCalledSilentFor(long forUs) {
    for (long us = 0; us < forUs; us += STEP_US) {
      scene.run(STEP_US);
      if (host.coordinatorApi().knowsWhoIsSilent()) {
        assertThat(silent()).as("after %d us", us).isZero();
      }
    }
  }

  private int silent() {
    CoordinatorApi api = host.coordinatorApi();
    return api.overview().zones().stream().mapToInt(zone -> zone.silent().cardinality()).sum();
  }
}
