package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.World;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A region that is 12 ms from the rest is usable within 5 s of a cut, however many coordinators are
 * beyond it. The seeded trials allow more, since their regions have no distances.
 */
class DistantRegionTest {
  private static final int COORDINATORS = 8;
  private static final long ONE_WAY_US = 6_000;

  @ParameterizedTest
  @CsvSource({"0,0", "2,600000", "5,1200000", "7,790000"})
  void itsRelaysNeedNotSearchForItsCoordinator(int inside, long beginsAfterUs) {
    PinnedSites sites = new PinnedSites(world -> layOut(world, inside));
    ScenarioCluster scene = sites.scene;
    while (scene.world.coordinators().size() < COORDINATORS) {
      scene.addCoordinator();
    }
    CoordinatorHost local = scene.world.coordinators().get(inside);
    CoordinatorHost remote = scene.world.coordinators().get(1);
    scene.run(30 * BEAT_US);
    scene.watch("region", local);
    scene.watch("c", remote);
    scene.run(3 * BEAT_US + beginsAfterUs);

    sites.cutOff(local);
    scene.run(5 * SECOND_US);

    for (int beat = 0; beat < 3; beat++) {
      assertThat(scene.read(local, "region").status()).isEqualTo(Status.BOUNDED);
      assertThat(scene.read(remote, "c").status()).isEqualTo(Status.BOUNDED);
      scene.run(BEAT_US);
    }
  }

  private static void layOut(World world, int inside) {
    Predicate<Host> isInside =
        host ->
            host instanceof RelayHost relay
                ? List.of("a", "b").contains(relay.zone())
                : world.coordinators().indexOf(host) == inside;
    world
        .network()
        .setGeography(
            (from, to) ->
                (from instanceof CoordinatorHost || to instanceof CoordinatorHost)
                        && isInside.test(from) != isInside.test(to)
                    ? Conditions.delayed(ONE_WAY_US, 0)
                    : Conditions.PERFECT);
  }
}
