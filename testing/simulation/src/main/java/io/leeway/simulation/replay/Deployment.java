package io.leeway.simulation.replay;

import static java.util.Objects.requireNonNull;

import io.leeway.agent.SourceConfig;
import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.answer.AnswerListener;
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
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A workload's fleet, with two relays for each zone. With a network.json, only coordinators declare
 * a clock error.
 */
final class Deployment {

  private static final int RELAYS_PER_ZONE = 2;

  /** Enough for an agent to keep each step's value apart for as long as it keeps any. */
  private static final long HISTORY_US = 3_200_000;

  private final World world;
  private final List<Zone> zones;
  private final ReplayedServer[] servers;
  private final int[] byPhase;
  private final Optional<Regions> regions;

  Deployment(
      World world,
      Workload workload,
      Replay.Setup setup,
      Function<CoordinatorHost, AnswerListener> clients) {
    this.world = world;
    this.zones = workload.zones(Zone.DEFAULT_LEAST_SOURCES);
    this.servers = new ReplayedServer[workload.fleet().size()];
    this.byPhase =
        IntStream.range(0, servers.length)
            .boxed()
            .sorted(Comparator.comparingLong(source -> workload.dueUs(0, source)))
            .mapToInt(Integer::intValue)
            .toArray();
    long clockErrorUs = setup.clockErrorUs();
    int coordinators =
        workload.network().map(n -> n.coordinators().size()).orElse(setup.coordinators());
    for (int i = 0; i < coordinators; i++) {
      world.addCoordinator(clockErrorUs, setup.allocator(), clients);
    }
    this.regions = workload.network().map(network -> new Regions(world, network));
    OptionalLong declaredUs =
        regions.isPresent() ? OptionalLong.empty() : OptionalLong.of(clockErrorUs);
    OptionalLong ofRelaysUs =
        setup.relayClockErrorUs().isPresent() ? setup.relayClockErrorUs() : declaredUs;
    Map<Integer, List<RelayHost>> relaysBySource = new HashMap<>();
    for (Zone zone : zones) {
      List<RelayHost> relays =
          Stream.generate(() -> world.addRelay(zone.name(), ofRelaysUs))
              .limit(RELAYS_PER_ZONE)
              .toList();
      relays.forEach(
          relay -> regions.ifPresent(r -> r.place(relay, zone.region(workload.fleet()))));
      zone.sources().forEach(source -> relaysBySource.put(source, relays));
    }
    for (int source : byPhase) {
      List<RelayHost> relays = requireNonNull(relaysBySource.get(source));
      Function<Server, SourceConfig> configure =
          server -> configure(workload, source, server, relays, declaredUs);
      Server first = workload.fleet().server(source);
      servers[source] =
          new ReplayedServer(addHost(workload, first, configure.apply(first)), configure);
    }
  }

  /**
   * Sources are made and started in this order too, so that a step walks memory from end to end.
   */
  int[] sourcesByPhase() {
    return byPhase;
  }

  SourceHost source(int index) {
    return servers[index].host();
  }

  ReplayedServer server(int index) {
    return servers[index];
  }

  Optional<Regions> regions() {
    return regions;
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

  private SourceHost addHost(Workload workload, Server server, SourceConfig config) {
    SourceHost host = world.addSource(config.id(), config);
    if (workload.rowsAreSeries() || workload.outline().seriesSeed() != null) {
      host.addInput();
    }
    regions.ifPresent(all -> all.place(host, server.region()));
    return host;
  }

  private static SourceConfig configure(
      Workload workload,
      int source,
      Server server,
      List<RelayHost> relays,
      OptionalLong clockErrorUs) {

    SourceConfig.Builder config =
        SourceConfig.builder(server.id())
            .historySlots((int) Math.max(4, HISTORY_US / workload.outline().stepUs()));
    clockErrorUs.ifPresent(us -> config.clockError(Duration.ofNanos(us * 1_000)));
    server.labels().forEach(config::label);
    relays.forEach(relay -> config.relay(relay.address()));
    workload.gauges().forEach(metric -> config.gauges(metric.name()));
    workload.limitsOf(source).forEach(config::limit);
    return config.build();
  }
}
