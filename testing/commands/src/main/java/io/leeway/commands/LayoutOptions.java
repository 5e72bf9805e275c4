package io.leeway.commands;

import io.leeway.bench.fleet.RelayLayout;
import io.leeway.workload.Workload;
import io.leeway.workload.Zone;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How a process of servers or of relays finds its place. */
@Command
final class LayoutOptions {
  @Option(
      names = "--relays",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Every process of relays, in the same order everywhere. Each uses consecutive UDP ports"
              + " from the one given: one for each of its zones. They work in pairs.")
  List<InetSocketAddress> hosts;

  @Option(
      names = "--relay-regions",
      split = ",",
      paramLabel = "REGION",
      description = "The region of each of --relays, for a workload with a network.json.")
  List<String> regions = new ArrayList<>();

  @Option(names = "--threads", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  int threads = 1;

  @Mixin FleetOptions fleet;

  RelayLayout relays(Workload workload) {
    List<Zone> zones = workload.zones(fleet.zoneSize);
    return workload.network().isPresent()
        ? RelayLayout.inRegions(workload.fleet(), zones, hosts, regions)
        : new RelayLayout(zones, hosts);
  }
}
