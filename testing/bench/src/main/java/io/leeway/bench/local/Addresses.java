package io.leeway.bench.local;

import io.leeway.bench.fleet.RelayLayout;
import io.leeway.bench.network.Host;
import io.leeway.workload.Workload;
import io.leeway.workload.Zone;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Where each process of a cluster listens.
 *
 * @param coordinators for relays and for each other
 * @param http the coordinators' addresses for clients
 */
record Addresses(
    List<InetSocketAddress> catalog,
    List<InetSocketAddress> coordinators,
    List<InetSocketAddress> http,
    RelayLayout relays) {
  private static final int PORTS_PER_CATALOG_MEMBER = 4;

  static Addresses choose(LocalCluster.Shape shape, Workload workload, Placement placement)
      throws IOException {
    Ports ports = new Ports();
    List<InetSocketAddress> http =
        shape.firstHttpPort().isPresent()
            ? ports.exactly(shape.firstHttpPort().getAsInt(), shape.coordinators())
            : ports.blocks(shape.coordinators(), 1);
    List<InetSocketAddress> catalog =
        ports.blocks(shape.catalogMembers(), PORTS_PER_CATALOG_MEMBER);
    return new Addresses(
        moveTo(placement::catalogMember, catalog),
        moveTo(placement::coordinator, ports.blocks(shape.coordinators(), 1)),
        moveTo(placement::coordinator, http),
        layOutRelays(workload, workload.zones(shape.zoneSize()), placement, ports));
  }

  /** The hosts that the certificates of coordinators and catalog members must name. */
  List<String> certifiedHosts() {
    Stream<String> hosts =
        Stream.concat(http.stream(), catalog.stream()).map(InetSocketAddress::getHostString);
    return Stream.concat(Stream.of(Host.LOOPBACK.address()), hosts).distinct().toList();
  }

  private static RelayLayout layOutRelays(
      Workload workload, List<Zone> zones, Placement placement, Ports ports) throws IOException {
    List<Placement.Group> groups = placement.relayProcesses();
    int hosts = groups.size();
    if (workload.network().isEmpty()) {
      return new RelayLayout(zones, ports.blocks(hosts, RelayLayout.portsPerHost(zones, hosts)));
    }
    List<InetSocketAddress> firsts =
        moveTo(host -> groups.get(host).host(), ports.blocks(hosts, zones.size()));
    return RelayLayout.inRegions(workload.fleet(), zones, firsts, placement.relayRegions());
  }

  /** The same ports, each on the host of its index. */
  private static List<InetSocketAddress> moveTo(
      IntFunction<Host> hosts, List<InetSocketAddress> ports) {
    return IntStream.range(0, ports.size())
        .mapToObj(index -> hosts.apply(index).at(ports.get(index).getPort()))
        .toList();
  }
}
