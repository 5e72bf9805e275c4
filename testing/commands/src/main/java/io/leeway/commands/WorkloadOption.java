package io.leeway.commands;

import io.leeway.workload.Workload;
import io.leeway.workload.WorkloadFolder;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The workload that a command works on. */
@Command
final class WorkloadOption {
  @Option(
      names = "--workload",
      required = true,
      paramLabel = "DIR",
      description = "The workload's folder.")
  Path folder;

  Workload read() throws IOException {
    return WorkloadFolder.read(folder);
  }
}
