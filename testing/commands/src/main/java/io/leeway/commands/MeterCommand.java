package io.leeway.commands;

import io.leeway.bench.role.MeterRole;
import io.leeway.cli.Exit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "meter",
    description = "Record the traffic of this machine's coordinators and relays.")
final class MeterCommand implements Callable<Integer> {
  @Mixin RoleOptions role;

  @Option(names = "--name", required = true, description = "A name that no other meter has.")
  String name;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "Each one's --traffic-file.")
  List<Path> trafficFiles;

  @Override
  public Integer call() throws IOException, InterruptedException {
    new MeterRole(role.timeline(), trafficFiles, role.parts(), name).run();
    return Exit.OK.code();
  }
}
