package io.leeway.bench.local;

import io.leeway.bench.network.Host;
import io.leeway.bench.network.Router;
import io.leeway.workload.Fault;
import io.leeway.workload.Network;
import io.leeway.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Where each process of a run goes: to its region if the workload has a network, or loopback. */
public final class Placement implements AutoCloseable {
  /**
   * Sources that run in one place, with their relays.
   *
   * @param region null for a whole fleet on loopback
   */
  public record Group(@Nullable String region, Host host, Sizing sizing) {}

  private record Regions(Network network, Router router) {}

  private final Optional<Regions> regions;
  private final List<Group> groups;

  /** Sets up the workload's network, if it has one, with the router's files in the folder. */
  public Placement(Workload workload, Sizing sizing, Path folder) throws IOException {
    checkCuts(workload);
    if (workload.network().isEmpty()) {
      regions = Optional.empty();
      groups = List.of(new Group(null, Host.LOOPBACK, sizing));
      return;
    }
    Router router = new Router(workload.network().get(), folder);
    regions = Optional.of(new Regions(workload.network().get(), router));
    groups =
        workload.fleet().regions().stream()
            .map(
                region ->
                    new Group(
                        region,
                        router.host(region),
                        sizing.forSources(workload.fleet().inRegion(region).length)))
            .toList();
  }

  public Optional<Router> router() {
    return regions.map(Regions::router);
  }

  public List<Group> groups() {
    return groups;
  }

  /** One for each process of clients. */
  public List<Host> clients() {
    return regions
        .map(r -> r.network.clients().stream().map(r.router::host).toList())
        .orElse(List.of(Host.LOOPBACK));
  }

  /** The group that each process of relays serves. */
  List<Group> relayProcesses() {
    return groups.stream()
        .flatMap(group -> Collections.nCopies(group.sizing.relayProcesses(), group).stream())
        .toList();
  }

  /** The region of each process of relays, or an empty list without a network. */
  List<String> relayRegions() {
    return relayProcesses().stream().map(Group::region).filter(Objects::nonNull).toList();
  }

  Host coordinator(int index) {
    return regions
        .map(r -> r.router.host(r.network.coordinators().get(index)))
        .orElse(Host.LOOPBACK);
  }

  Host catalogMember(int member) {
    return regions.map(r -> r.router.host(r.network.catalog().get(member))).orElse(Host.LOOPBACK);
  }

  Optional<String> regionOfCatalogMember(int member) {
    return regions.map(r -> r.network.catalog().get(member));
  }

  /** Lets this process reach a coordinator's port on loopback. */
  void expose(int coordinator, int port) throws IOException {
    if (regions.isPresent()) {
      regions.get().router.forward(regions.get().network.coordinators().get(coordinator), port);
    }
  }

  @Override
  public void close() {
    router().ifPresent(Router::close);
  }

  private static void checkCuts(Workload workload) {
    List<String> known = workload.network().map(Network::regions).orElse(List.of());
    for (Fault fault : workload.faults()) {
      if (fault.kind() == Fault.Kind.CUT_REGION
          && (fault.regions().isEmpty() || !known.containsAll(fault.regions()))) {
        throw new IllegalArgumentException(
            "a cut_region must name regions of the workload's network.json");
      }
    }
  }
}
