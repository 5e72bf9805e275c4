package io.leeway.simulation.trial;

import static java.util.Objects.requireNonNull;

import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SimulatedLog.Way;
import io.leeway.simulation.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Puts each coordinator and each zone in a place of its own, at random distances that last for the
 * whole trial. A zone's sources and relays stay together.
 */
final class Geography {
  private static final long JITTER_US = 5_000;

  private final World world;
  private final SeededRandom random;
  private final long longestRoundTripUs;
  private final double loss;

  /** By the places at the two ends, from and to. */
  private final Map<List<String>, Conditions> paths = new HashMap<>();

  private Geography(World world, SeededRandom random, long longestRoundTripUs) {
    this.world = world;
    this.random = random;
    this.longestRoundTripUs = longestRoundTripUs;
    this.loss = random.pick(List.of(0.0, 0.001, 0.01));
  }

  static void layOut(World world, SeededRandom random, long longestRoundTripUs) {
    Geography geography = new Geography(world, random, longestRoundTripUs);
    world.network().setGeography(geography::between);
    geography.placeCatalog();
  }

  private void placeCatalog() {
    // A write goes to the catalog's leader, and from there to a quorum and back.
    long toLeaderUs = drawRoundTripUs() / 2;
    delayCatalog(Way.WRITING, toLeaderUs + drawRoundTripUs());
    delayCatalog(Way.READING, toLeaderUs);
  }

  private void delayCatalog(Way delayed, long delayUs) {
    world.log().impair((host, way) -> way == delayed, Conditions.delayed(delayUs, 0));
  }

  private Conditions between(Host from, Host to) {
    if (!(from instanceof CoordinatorHost || to instanceof CoordinatorHost)) {
      return Conditions.PERFECT;
    }
    List<String> path = List.of(placeOf(from), placeOf(to));
    if (!paths.containsKey(path)) {
      // Often lopsided, since round trips then say least about the time.
      long roundTripUs = drawRoundTripUs();
      long outUs = random.of(0.5) ? roundTripUs / 2 : random.between(0, roundTripUs);
      paths.put(path, new Conditions(loss, 0, outUs, JITTER_US));
      paths.put(
          List.of(path.get(1), path.get(0)),
          new Conditions(loss, 0, roundTripUs - outUs, JITTER_US));
    }
    return requireNonNull(paths.get(path));
  }

  private long drawRoundTripUs() {
    long longestUs = longestRoundTripUs - 2 * JITTER_US;
    return random.of(0.3) ? longestUs : random.between(0, longestUs);
  }

  private static String placeOf(Host host) {
    return host instanceof RelayHost relay ? relay.zone() : host.toString();
  }
}
