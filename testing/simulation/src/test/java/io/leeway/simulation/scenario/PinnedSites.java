package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;

import io.leeway.catalog.state.FleetChange;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.model.membership.Pins;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A {@link ScenarioCluster} whose zones are pinned to their sites and have witnesses. The sites a
 * and b are one region, which the query "region" covers.
 */
final class PinnedSites {
  final ScenarioCluster scene;
  private final Set<Host> inside = new HashSet<>();

  PinnedSites() {
    this(world -> {});
  }

  PinnedSites(Consumer<World> layOut) {
    scene = new ScenarioCluster(layOut);
    for (String site : List.of("a", "b", "c", "d")) {
      scene.submit(new FleetChange.PinZone(site, pinsOf(site)));
    }
    scene.world.coordinators().forEach(host -> host.request(CoordinatorApi::recordRelays));
    scene.put("region", "sum(load{site=~\"a|b\"}) within 1%");
    for (String site : List.of("a", "b")) {
      inside.addAll(scene.world.relaysOf(site));
      inside.addAll(List.of(scene.source(site + 1), scene.source(site + 2)));
    }
    scene.run(3 * BEAT_US);
  }

  static Pins pinsOf(String site) {
    return new Pins(new TreeMap<>(Map.of("site", List.of(site))));
  }

  /** Starts a server in the region, with a steady value. */
  void addServer(String id, String site) {
    inside.add(scene.startRun(id, site, 1));
  }

  void addSeriesServer(String id, String site) {
    inside.add(scene.startWithSeries(id, site, 100));
  }

  void leaveOutside(Host host) {
    inside.remove(host);
  }

  /** Lets nothing out of the region, which still receives all but the catalog's entries. */
  void mute(CoordinatorHost coordinator) {
    inside.add(coordinator);
    scene
        .world
        .network()
        .impair((from, to) -> inside.contains(from) && !inside.contains(to), Conditions.CUT);
    scene.world.log().impair((host, way) -> inside.contains(host), Conditions.CUT);
  }

  /** Cuts the region off with some coordinators, and returns what heals the cut. */
  Runnable cutOff(CoordinatorHost... coordinators) {
    inside.addAll(List.of(coordinators));
    Runnable network =
        scene
            .world
            .network()
            .impair((from, to) -> inside.contains(from) != inside.contains(to), Conditions.CUT);
    Runnable log = scene.world.log().impair((host, way) -> inside.contains(host), Conditions.CUT);
    return () -> {
      network.run();
      log.run();
      List.of(coordinators).forEach(inside::remove);
    };
  }
}
