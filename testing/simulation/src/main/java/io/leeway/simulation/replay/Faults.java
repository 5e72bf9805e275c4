package io.leeway.simulation.replay;

import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.World;
import io.leeway.workload.Fault;
import io.leeway.workload.Workload;
import io.leeway.workload.Zone;
import io.leeway.workload.record.FaultRow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Carries out the workload's faults. */
final class Faults {
  /** How long the catalog takes no writes after losing a member, if that member led it. */
  private static final long ELECTION_US = 500_000;

  private final World world;
  private final Workload workload;
  private final Deployment deployment;
  private final SortedMap<Integer, FaultRow> rows = new TreeMap<>();

  /** What ends a fault, and the sources held by the process that it struck, if it struck one. */
  private record ActiveFault(Runnable end, @Nullable List<Integer> held) {}

  Faults(World world, Workload workload, Deployment deployment) {
    this.world = world;
    this.workload = workload;
    this.deployment = deployment;
  }

  void schedule(long startUs) {
    long stepUs = workload.outline().stepUs();
    for (int i = 0; i < workload.faults().size(); i++) {
      int line = i;
      Fault fault = workload.faults().get(line);
      long fromUs = startUs + fault.step() * stepUs;
      long untilUs = startUs + fault.endStep() * stepUs;
      world
          .timeline()
          .at(
              fromUs,
              () -> {
                String leader =
                    fault.kind() == Fault.Kind.CUT_REGION ? regions().catalogLeader() : null;
                ActiveFault blow = strike(fault);
                rows.put(line, new FaultRow(line, fromUs, untilUs, blow.held(), leader));
                world.timeline().at(untilUs, blow.end());
              });
    }
  }

  Collection<FaultRow> rows() {
    return rows.values();
  }

  private ActiveFault strike(Fault fault) {
    return switch (fault.kind()) {
      case SURGE -> new ActiveFault(() -> {}, null);
      case CUT_SOURCES -> impair(fault, Conditions.CUT);
      case CUT_REGION -> cutRegion(fault);
      case LOSS -> impair(fault, Conditions.lossy(fault.percent() / 100));
      case RESTART_SOURCES -> restart(fault);
      case SKEW_SOURCES -> skew(fault, Math.round(fault.ms() * 1_000));
      case KILL_COORDINATOR -> strikeCoordinator(Faults::kill);
      case PAUSE_COORDINATOR -> strikeCoordinator(Host::pause);
      case KILL_RELAY -> strikeRelay(Faults::kill);
      case PAUSE_RELAY -> strikeRelay(Host::pause);
      case KILL_CATALOG -> holdElection();
    };
  }

  private ActiveFault impair(Fault fault, Conditions conditions) {
    Set<Host> struck =
        serversOf(fault).stream().map(ReplayedServer::host).collect(Collectors.toSet());
    return new ActiveFault(
        world
            .network()
            .impair((from, to) -> struck.contains(from) || struck.contains(to), conditions),
        null);
  }

  private ActiveFault cutRegion(Fault fault) {
    return new ActiveFault(regions().cut(fault.regions()), null);
  }

  private Regions regions() {
    return deployment
        .regions()
        .orElseThrow(() -> new IllegalArgumentException("a cut_region needs a network.json"));
  }

  private ActiveFault skew(Fault fault, long byUs) {
    List<SourceHost> struck = serversOf(fault).stream().map(ReplayedServer::host).toList();
    struck.forEach(host -> host.clock().stepWall(byUs));
    return new ActiveFault(() -> struck.forEach(host -> host.clock().stepWall(-byUs)), null);
  }

  private ActiveFault restart(Fault fault) {
    List<ReplayedServer> struck = serversOf(fault);
    struck.forEach(ReplayedServer::beginRestart);
    return new ActiveFault(() -> struck.forEach(ReplayedServer::endRestart), null);
  }

  private ActiveFault strikeCoordinator(Function<Host, Runnable> strike) {
    CoordinatorHost busiest =
        Collections.max(
            world.coordinators(), Comparator.comparingInt(host -> deployment.heldBy(host).size()));
    return new ActiveFault(strike.apply(busiest), deployment.heldBy(busiest));
  }

  /**
   * Strikes the first relay of every zone, as when one of two processes that host them all dies.
   */
  private ActiveFault strikeRelay(Function<Host, Runnable> strike) {
    List<Runnable> ends = new ArrayList<>();
    List<Integer> held = new ArrayList<>();
    for (Zone zone : deployment.zones()) {
      ends.add(strike.apply(world.relaysOf(zone.name()).get(0)));
      held.addAll(zone.sources());
    }
    return new ActiveFault(() -> ends.forEach(Runnable::run), held);
  }

  private ActiveFault holdElection() {
    world.timeline().after(ELECTION_US, world.log().impair((host, way) -> true, Conditions.CUT));
    return new ActiveFault(() -> {}, IntStream.range(0, workload.fleet().size()).boxed().toList());
  }

  private List<ReplayedServer> serversOf(Fault fault) {
    return workload.fleet().select(fault.sources()).stream().mapToObj(deployment::server).toList();
  }

  private static Runnable kill(Host host) {
    host.kill();
    return host::start;
  }
}
