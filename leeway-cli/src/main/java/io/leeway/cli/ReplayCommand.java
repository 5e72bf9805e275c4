package io.leeway.cli;

import io.leeway.core.allocation.Allocator;
import io.leeway.protocol.time.Rhythm;
import io.leeway.simulation.replay.Replay;
import io.leeway.simulation.replay.ReplayText;
import io.leeway.workload.Workload;
import io.leeway.workload.WorkloadFolder;
import io.leeway.workload.files.Json;
import io.leeway.workload.record.RecordFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "replay",
    description = {
      "Run a workload on a simulated cluster, faster than real time, and count its messages.",
      "Computing is free there, so use `bench` for CPU, memory and the real age of answers."
    })
final class ReplayCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--workload",
      required = true,
      paramLabel = "DIR",
      description = "The workload's folder.")
  Path workloadDir;

  @Option(
      names = "--allocator",
      defaultValue = "pooled",
      paramLabel = "NAME",
      description = "pooled, priced, uniform or olston (default: ${DEFAULT-VALUE}).")
  Allocator allocator;

  @Option(
      names = "--clock-error",
      defaultValue = "0.1ms",
      paramLabel = "DURATION",
      description = "The error that every host declares (default: ${DEFAULT-VALUE}).")
  Duration clockError;

  @Option(
      names = "--lease",
      defaultValue = "2s",
      paramLabel = "DURATION",
      description = "How long a source may be silent (default: ${DEFAULT-VALUE}).")
  Duration lease;

  @Option(
      names = "--rtt",
      defaultValue = "0ms",
      paramLabel = "DURATION",
      description =
          "Added to the round trip of relays to coordinators (default: ${DEFAULT-VALUE}).")
  Duration roundTrip;

  @Option(names = "--record", paramLabel = "DIR", description = "Keep the run's record here.")
  @Nullable Path recordDir;

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    Replay.Setup setup =
        new Replay.Setup(
            allocator, micros(clockError), new Rhythm(micros(lease)), micros(roundTrip));
    Workload workload = WorkloadFolder.read(workloadDir);
    Replay.Result result =
        recordDir == null
            ? Replay.run(workload, setup)
            : Replay.run(workload, setup, RecordFolder.create(recordDir));
    spec.commandLine().getOut().println(json ? Json.text(result) : ReplayText.of(result));
    return (result.verdict().offences().isEmpty() ? Exit.OK : Exit.FAILED).code();
  }

  private static long micros(Duration duration) {
    return duration.toNanos() / 1_000;
  }
}
