package io.leeway.cli.client;

import io.leeway.cli.Exit;
import io.leeway.client.LeewayClient;
import io.leeway.client.Restored;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = "Load a backup into a new cluster. If it breaks off, run it again.")
public final class RestoreCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      description = "What 'leeway backup' wrote. FILE.steps is restored too, if it is there.")
  Path file;

  @Option(
      names = "--steps-only",
      description =
          "FILE is a file of steps. Give them to a running cluster whose coordinators have all lost their disks.")
  boolean stepsOnly;

  @Mixin ClientOptions options;

  @Override
  public Integer call() throws IOException {
    LeewayClient client = options.clientForRestoring(Files.size(file));
    if (stepsOnly) {
      client.restoreSteps(file);
      options.print(
          Map.of("steps", file.toString()),
          () ->
              "Restored the steps. Restart the coordinators one at a time, so that windows read them.");
      return Exit.OK.code();
    }
    Path steps = BackupFiles.stepsOf(file);
    if (Files.exists(steps)) {
      client.restoreSteps(steps);
    }
    // A pipe can be read only once, and an attempt may have to be repeated.
    Restored restored =
        Files.isRegularFile(file) ? client.restore(file) : client.restore(Files.readString(file));
    options.print(
        restored,
        () ->
            "Restored %,d queries, %,d metrics and %,d sources."
                .formatted(restored.queries(), restored.metrics(), restored.sources()));
    return Exit.OK.code();
  }
}
