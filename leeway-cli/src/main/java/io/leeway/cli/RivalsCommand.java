package io.leeway.cli;

import io.leeway.simulation.rivals.Rivals;
import io.leeway.simulation.rivals.RivalsText;
import io.leeway.workload.WorkloadFolder;
import io.leeway.workload.files.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "rivals",
    description = {
      "Count what a workload would cost with streaming, sampling, classic filters or hindsight.",
      "They run offline on a perfect network, so the workload's faults are left out."
    })
final class RivalsCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--workload",
      required = true,
      paramLabel = "DIR",
      description = "The workload's folder.")
  Path workloadDir;

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    Rivals.Result result = Rivals.run(WorkloadFolder.read(workloadDir));
    spec.commandLine().getOut().println(json ? Json.text(result) : RivalsText.of(result));
    return Exit.OK.code();
  }
}
