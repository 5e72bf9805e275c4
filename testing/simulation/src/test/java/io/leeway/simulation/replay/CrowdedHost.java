package io.leeway.simulation.replay;

import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.World;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/**
 * Starves a cluster as a crowded host does. Again and again, each coordinator stalls or has far too
 * little time for its work, and the catalog takes no writes or takes them late. In half of the runs
 * the relays' frames are read late too.
 */
final class CrowdedHost {
  private static final long SECOND_US = 1_000_000;
  private static final long LONGEST_STALL_US = 20 * SECOND_US;

  private final World world;
  private final Random random;

  /** How long a process is left alone at most, which is drawn once for a run. */
  private final long longestRestUs;

  CrowdedHost(World world, long seed) {
    this.world = world;
    this.random = new Random(new Random(seed).nextLong());
    this.longestRestUs = SECOND_US << (1 + random.nextInt(5));
  }

  void begin() {
    for (Host host : world.coordinators()) {
      repeat(() -> random.nextBoolean() ? host.pause() : slow(host), longestRestUs);
    }
    if (random.nextBoolean()) {
      for (Host host : world.relays()) {
        repeat(() -> delay(host), 4 * longestRestUs);
      }
    }
    repeat(this::hinderTheCatalog, 2 * longestRestUs);
  }

  private Runnable slow(Host host) {
    host.processor().setStepUs(100L << random.nextInt(10));
    return () -> host.processor().setStepUs(0);
  }

  private Runnable delay(Host relay) {
    return world
        .network()
        .impair(
            (from, to) -> from == relay && to instanceof CoordinatorHost,
            Conditions.delayed(100_000L << random.nextInt(7), 0));
  }

  private Runnable hinderTheCatalog() {
    Conditions conditions =
        List.of(
                Conditions.CUT,
                Conditions.delayed(300_000, 0),
                Conditions.delayed(2 * SECOND_US, 0))
            .get(random.nextInt(3));
    return world.log().impair((host, way) -> true, conditions);
  }

  private void repeat(Supplier<Runnable> blow, long restUs) {
    world
        .timeline()
        .after(
            random.nextLong(restUs),
            () -> {
              Runnable end = blow.get();
              long forUs = random.nextLong(LONGEST_STALL_US >> random.nextInt(5));
              world
                  .timeline()
                  .after(
                      forUs,
                      () -> {
                        end.run();
                        repeat(blow, restUs);
                      });
            });
  }
}
