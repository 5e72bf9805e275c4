package io.leeway.simulation.replay;

import static java.util.Objects.requireNonNull;

import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.Catalog;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.World;
import io.leeway.workload.Server;
import io.leeway.workload.Workload;
import io.leeway.workload.Zone;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A workload's fleet, with four coordinators and two relays for each zone. */
final class Deployment {
  private static final int COORDINATORS = 4;
  private static final int RELAYS_PER_ZONE = 2;

  /** Enough for an agent to keep each step's value apart for as long as it keeps any. */
  private static final long HISTORY_US = 3_200_000;

  private final World world;
  private final List<Zone> zones;
  private final SourceHost[] sources;
  private final int[] byPhase;

  Deployment(World world, Workload workload, Replay.Setup setup, Clients clients) {
    this.world = world;
    this.zones = Zone.group(workload.fleet(), Zone.DEFAULT_LEAST_SOURCES);
    this.sources = new SourceHost[workload.fleet().size()];
    this.byPhase =
        IntStream.range(0, sources.length)
            .boxed()
            .sorted(Comparator.comparingLong(source -> workload.dueUs(0, source)))
            .mapToInt(Integer::intValue)
            .toArray();
    long clockErrorUs = setup.clockErrorUs();
    for (int i = 0; i < COORDINATORS; i++) {
      world.addCoordinator(clockErrorUs, setup.allocator(), clients::answerListenerOf);
    }
    Map<Integer, List<RelayHost>> relaysBySource = new HashMap<>();
    for (Zone zone : zones) {
      List<RelayHost> relays =
          Stream.generate(() -> world.addRelay(zone.name(), OptionalLong.of(clockErrorUs)))
              .limit(RELAYS_PER_ZONE)
              .toList();
      zone.sources().forEach(source -> relaysBySource.put(source, relays));
    }
    for (int source : byPhase) {
      List<RelayHost> relays = requireNonNull(relaysBySource.get(source));
      SourceConfig config = configure(workload, source, relays, clockErrorUs);
      sources[source] = world.addSource(config.id(), config);
    }
  }

  /**
   * Sources are made and started in this order too, so that a step walks memory from end to end.
   */
  int[] sourcesByPhase() {
    return byPhase;
  }

  SourceHost source(int index) {
    return sources[index];
  }

  List<Zone> zones() {
    return zones;
  }

  /** The catalog as the best informed of the living coordinators has it. */
  Catalog catalog() {
    return world.coordinators().stream()
        .map(host -> host.coordinatorApi().catalog())
        .max(Comparator.comparingLong(Catalog::revision))
        .orElseThrow();
  }

  /** The indexes of the sources in the zones that a coordinator owns. */
  List<Integer> heldBy(CoordinatorHost host) {
    Catalog catalog = catalog();
    List<Integer> held = new ArrayList<>();
    for (Zone zone : zones) {
      var enrolled = catalog.rosters().zoneNamed(zone.name());
      if (enrolled != null && catalog.placement().owns(host.config().id(), enrolled.number())) {
        held.addAll(zone.sources());
      }
    }
    return held;
  }

  private static SourceConfig configure(
      Workload workload, int source, List<RelayHost> relays, long clockErrorUs) {
    Server server = workload.fleet().server(source);
    SourceConfig.Builder config =
        SourceConfig.builder(server.id())
            .clockError(Duration.ofNanos(clockErrorUs * 1_000))
            .historySlots((int) Math.max(4, HISTORY_US / workload.outline().stepUs()));
    server.labels().forEach(config::label);
    relays.forEach(relay -> config.relay(relay.address()));
    workload.outline().metrics().forEach(metric -> config.gauges(metric.name()));
    return config.build();
  }
}
