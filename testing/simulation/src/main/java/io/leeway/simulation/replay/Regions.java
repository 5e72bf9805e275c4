package io.leeway.simulation.replay;

import static java.util.Objects.requireNonNull;

import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SimulatedLog.Way;
import io.leeway.simulation.world.World;
import io.leeway.workload.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Carries out a workload's network.json. Packets between hosts cross their regions' link. The
 * catalog's log is only delayed, by the way to its leader and by the leader's quorum. Clients'
 * links have no delay, and only a cut stops them.
 */
final class Regions {
  /** How long the catalog takes no writes when its leader is cut off. */
  private static final long ELECTION_US = 1_500_000;

  private final World world;
  private final Network network;
  private final Map<Host, String> regionOf = new IdentityHashMap<>();
  private final Map<List<String>, Conditions> links = new HashMap<>();
  private final List<Runnable> catalogDelays = new ArrayList<>();
  private final List<List<String>> cuts = new ArrayList<>();
  private String catalogLeader;

  Regions(World world, Network network) {
    this.world = world;
    this.network = network;
    this.catalogLeader = network.catalog().get(0);
    for (Network.Link link : network.links()) {
      Conditions eachWay =
          new Conditions(
              link.lossPercent() / 100, 0, halfInUs(link.roundTripMs()), halfInUs(link.jitterMs()));
      links.put(link.between(), eachWay);
      links.put(List.of(link.between().get(1), link.between().get(0)), eachWay);
    }
    for (int i = 0; i < network.coordinators().size(); i++) {
      place(world.coordinators().get(i), network.coordinators().get(i));
    }
    world.network().setGeography((from, to) -> between(regionOf(from), regionOf(to)));
    delayCatalog();
  }

  void place(Host host, String region) {
    regionOf.put(host, region);
  }

  String catalogLeader() {
    return catalogLeader;
  }

  /** Returns whether no cut lies between a coordinator and the client with some number. */
  boolean reaches(int client, Host coordinator) {
    String region = network.regionOfClient(client);
    return cuts.stream().noneMatch(cutOff -> crosses(region, regionOf(coordinator), cutOff));
  }

  /** Cuts each of these regions off from all others. Returns what heals the cut. */
  Runnable cut(List<String> cutOff) {
    cuts.add(cutOff);
    Runnable healLinks =
        world
            .network()
            .impair((from, to) -> crosses(regionOf(from), regionOf(to), cutOff), Conditions.CUT);
    Runnable healCatalog =
        world.log().impair((host, way) -> cutOff.contains(regionOf(host)), Conditions.CUT);
    if (cutOff.contains(catalogLeader)) {
      world.timeline().after(ELECTION_US, world.log().impair((host, way) -> true, Conditions.CUT));
      catalogLeader =
          network.catalog().stream()
              .filter(region -> !cutOff.contains(region))
              .findFirst()
              .orElse(catalogLeader);
      delayCatalog();
    }
    return () -> {
      cuts.remove(cutOff);
      healLinks.run();
      healCatalog.run();
    };
  }

  private void delayCatalog() {
    catalogDelays.forEach(Runnable::run);
    catalogDelays.clear();
    long[] toMembersUs =
        network.catalog().stream()
            .mapToLong(member -> between(catalogLeader, member).delayUs())
            .sorted()
            .toArray();
    long quorumUs = 2 * toMembersUs[toMembersUs.length / 2];
    for (CoordinatorHost coordinator : world.coordinators()) {
      long toLeaderUs = between(regionOf(coordinator), catalogLeader).delayUs();
      delayCatalog(coordinator, Way.WRITING, toLeaderUs + quorumUs);
      delayCatalog(coordinator, Way.READING, toLeaderUs);
    }
  }

  private void delayCatalog(Host coordinator, Way delayed, long delayUs) {
    catalogDelays.add(
        world
            .log()
            .impair(
                (host, way) -> host == coordinator && way == delayed,
                Conditions.delayed(delayUs, 0)));
  }

  private Conditions between(String from, String to) {
    return from.equals(to) ? Conditions.PERFECT : requireNonNull(links.get(List.of(from, to)));
  }

  private String regionOf(Host host) {
    return requireNonNull(regionOf.get(host));
  }

  private static boolean crosses(String from, String to, List<String> cutOff) {
    return !from.equals(to) && (cutOff.contains(from) || cutOff.contains(to));
  }

  private static long halfInUs(double ms) {
    return Math.round(ms * 1_000 / 2);
  }
}
