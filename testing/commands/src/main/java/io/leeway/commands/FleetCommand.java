package io.leeway.commands;

import io.leeway.bench.fleet.SimulatedFleet;
import io.leeway.bench.role.FleetRole;
import io.leeway.cli.Exit;
import io.leeway.workload.Workload;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "fleet", description = "Play a shard of the workload's servers, with their faults.")
final class FleetCommand implements Callable<Integer> {
  @Mixin RoleOptions role;
  @Mixin AsSeriesOption asSeries;
  @Mixin ShardOption shard;
  @Mixin LayoutOptions layout;
  @Mixin KeysOption keys;

  @Option(
      names = "--time-from",
      paramLabel = "HOST:PORT",
      description = "The clients' --time-listen. Needed unless they are on this machine.")
  @Nullable InetSocketAddress timeReference;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = asSeries.applyTo(role.workload.read());
    SimulatedFleet.Options options =
        new SimulatedFleet.Options(
            layout.relays(workload),
            shard.get(),
            layout.threads,
            layout.fleet.clockErrors(workload.network()).agents(),
            keys.secrets(layout.hosts));
    new FleetRole(workload, role.timeline(), options, timeReference, role.parts()).run();
    return Exit.OK.code();
  }
}
