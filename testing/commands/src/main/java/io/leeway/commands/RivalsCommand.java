package io.leeway.commands;

import io.leeway.cli.Exit;
import io.leeway.simulation.rivals.Rivals;
import io.leeway.simulation.rivals.RivalsText;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "rivals",
    description = {
      "Count what a workload would cost with streaming, sampling, classic filters or hindsight.",
      "They run offline on a perfect network, so the workload's faults are left out."
    })
public final class RivalsCommand implements Callable<Integer> {
  @Mixin WorkloadOption workloadOption;

  @Mixin OutputOption output;

  @Override
  public Integer call() throws IOException {
    Rivals.Result result = Rivals.run(workloadOption.read());
    output.print(result, RivalsText::of);
    return Exit.OK.code();
  }
}
