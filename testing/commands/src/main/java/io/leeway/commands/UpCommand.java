package io.leeway.commands;

import io.leeway.bench.DemoCluster;
import io.leeway.bench.local.Launcher;
import io.leeway.cli.Exit;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "up",
    description = "Run a local cluster with a simulated fleet and example queries, until Ctrl-C.")
public final class UpCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--port",
      paramLabel = "N",
      description = "The first of the three coordinators' HTTP ports. Default: ${DEFAULT-VALUE}.")
  int port = DemoCluster.USUAL_PORT;

  @Option(
      names = "--sources",
      paramLabel = "N",
      description = "How many servers to simulate. Default: ${DEFAULT-VALUE}.")
  int sources = 600;

  @Override
  public Integer call() throws IOException, InterruptedException {
    new DemoCluster(port, sources, spec.commandLine().getOut()::println)
        .run(new Launcher.Program(spec.root().userObject().getClass(), List.of()));
    return Exit.OK.code();
  }
}
