package io.leeway.commands;

import io.leeway.bench.role.ClientsRole;
import io.leeway.cli.Exit;
import io.leeway.workload.Workload;
import io.leeway.workload.Zone;
import io.leeway.workload.ZoneSites;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "clients", description = "Put and watch the workload's queries, as 400 clients.")
final class ClientsCommand implements Callable<Integer> {
  @Mixin RoleOptions role;
  @Mixin AsSeriesOption asSeries;
  @Mixin KeysOption keys;

  @Option(
      names = "--server",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "The HTTP address of every coordinator.")
  List<URI> coordinators;

  @Option(
      names = "--processes",
      paramLabel = "N",
      description = "Over how many processes the clients are dealt. Default: ${DEFAULT-VALUE}.")
  int processes = 1;

  @Option(
      names = "--index",
      paramLabel = "I",
      description = "Which of them this is, counting from 0. Default: ${DEFAULT-VALUE}.")
  int index;

  @Option(
      names = "--time-listen",
      paramLabel = "HOST:PORT",
      description =
          "Where to tell the time, by UDP, so that the fleet can measure the clock slack.")
  @Nullable InetSocketAddress timeListen;

  @Option(
      names = "--put-at-start",
      description =
          "Put no query before the first step. Until then every member is missing, which swells a large record.")
  boolean putsAtStart;

  @Option(
      names = "--zone-size",
      paramLabel = "N",
      description = "That of the fleet. Default: ${DEFAULT-VALUE}.")
  int zoneSize = Zone.DEFAULT_LEAST_SOURCES;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = asSeries.applyTo(role.workload.read());
    new ClientsRole(
            workload,
            new ZoneSites(workload.fleet(), workload.zones(zoneSize)),
            role.timeline(),
            coordinators,
            new ClientsRole.Share(index, processes),
            keys.secrets(List.of()),
            timeListen,
            putsAtStart,
            role.parts())
        .run();
    return Exit.OK.code();
  }
}
