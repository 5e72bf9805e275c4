package io.leeway.commands;

import io.leeway.bench.role.RelaysRole;
import io.leeway.cli.Exit;
import io.leeway.network.TrafficMeter;
import io.leeway.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "relays", description = "Run one process's share of the relays, until it is ended.")
final class RelaysCommand implements Callable<Integer> {
  @Mixin WorkloadOption workload;
  @Mixin LayoutOptions layout;
  @Mixin KeysOption keys;

  @Option(
      names = "--index",
      required = true,
      paramLabel = "I",
      description = "This process's place in --relays, counting from 0.")
  int index;

  @Option(
      names = "--coordinators",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Where the coordinators listen for relays.")
  List<String> coordinators;

  @Option(
      names = "--traffic-file",
      required = true,
      paramLabel = "FILE",
      description = "Where to keep totals for 'leeway bench meter'.")
  Path trafficFile;

  @Option(
      names = "--without-zone",
      paramLabel = "NAME",
      description = "Leave this zone's relays to 'leeway relay', on the same ports.")
  @Nullable String withoutZone;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (index < 0 || index >= layout.hosts.size()) {
      throw new IllegalArgumentException("--index must be from 0 to " + (layout.hosts.size() - 1));
    }
    Workload played = workload.read();
    new RelaysRole(
            layout.relays(played).seatsOfHost(index).stream()
                .filter(seat -> !seat.zone().name().equals(withoutZone))
                .toList(),
            coordinators,
            layout.fleet.clockErrors(played.network()).relays(),
            layout.threads,
            keys.secrets(layout.hosts),
            TrafficMeter.inFile(trafficFile))
        .run();
    return Exit.OK.code();
  }
}
