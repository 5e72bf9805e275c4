package io.leeway.bench;

import io.leeway.bench.fleet.Timeline;
import io.leeway.bench.local.Arguments;
import io.leeway.bench.local.Child;
import io.leeway.bench.local.Launcher;
import io.leeway.bench.local.LocalCluster;
import io.leeway.bench.local.Placement;
import io.leeway.bench.local.ProcessRole;
import io.leeway.bench.network.Host;
import io.leeway.bench.role.Parts;
import io.leeway.security.authority.KeyFolder;
import io.leeway.workload.Shard;
import io.leeway.workload.Workload;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts the processes that play the fleet and the clients, each in its place. */
record RoleLauncher(
    LocalCluster cluster,
    Launcher launcher,
    Path workloadFolder,
    Workload workload,
    Timeline timeline,
    Parts parts) {
  private static final int CLIENTS_HEAP_MEGABYTES = 1_024;

  List<Child> startFleet() throws IOException {
    List<Child> roles = new ArrayList<>();
    for (Placement.Group group : cluster.placement().groups()) {
      int processes = group.sizing().fleetProcesses();
      for (int index = 0; index < processes; index++) {
        Shard shard = new Shard(index, processes, group.region());
        Arguments arguments =
            cluster
                .withLayout(arguments("fleet"))
                .with("--shard", shard)
                .with("--threads", group.sizing().threadsPerFleetProcess());
        int heap = group.sizing().fleetHeapMegabytes(shard.sources(workload.fleet()).length);
        String name = "fleet-" + shard.name();
        roles.add(launcher.start(ProcessRole.FLEET, name, group.host(), heap, arguments));
      }
    }
    return roles;
  }

  List<Child> startClients() throws IOException {
    List<Child> roles = new ArrayList<>();
    List<Host> hosts = cluster.placement().clients();
    for (int index = 0; index < hosts.size(); index++) {
      Arguments arguments =
          arguments("clients")
              .with("--server", cluster.urlsForClients())
              .with("--index", index)
              .with("--zone-size", cluster.zoneSize())
              .with("--processes", hosts.size());
      String name = "clients-" + index;
      roles.add(
          launcher.start(
              ProcessRole.CLIENTS, name, hosts.get(index), CLIENTS_HEAP_MEGABYTES, arguments));
    }
    return roles;
  }

  private Arguments arguments(String role) {
    return new Arguments("bench", role)
        .with("--workload", workloadFolder)
        .with("--as-series", workload.rowsAreSeries())
        .with("--start", BigDecimal.valueOf(timeline.startUs(), 6))
        .with("--keys", cluster.secrets().folder().map(KeyFolder::root))
        .with("--parts", parts.folder());
  }
}
