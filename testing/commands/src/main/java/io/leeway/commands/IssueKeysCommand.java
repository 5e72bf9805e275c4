package io.leeway.commands;

import io.leeway.bench.fleet.Secrets;
import io.leeway.cli.Exit;
import io.leeway.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "keys", description = "Make a cluster's keys, with those of a workload's zones.")
final class IssueKeysCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "The folder to write: every role's --keys.")
  Path folder;

  @Mixin WorkloadOption workload;
  @Mixin FleetOptions fleet;

  @Option(
      names = "--hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "Every machine that runs a catalog member or a coordinator.")
  List<String> hosts;

  @Override
  public Integer call() throws IOException {
    Workload played = workload.read();
    Secrets.in(folder).issue(hosts, played.fleet(), played.zones(fleet.zoneSize));
    return Exit.OK.code();
  }
}
