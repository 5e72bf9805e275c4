package io.leeway.cli.client;

import io.leeway.cli.Exit;
import io.leeway.protocol.seal.WholeFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = "Save the queries, metrics, sources and settings to a file, while all runs on.")
public final class BackupCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "Replaced only once the new backup is whole.")
  Path file;

  @Mixin ClientOptions options;

  @Override
  public Integer call() throws IOException {
    WholeFiles.writeDurably(file, options.patientClient()::backup);
    options.print(Map.of("file", file.toString()), () -> "Saved the catalog to " + file + ".");
    return Exit.OK.code();
  }
}
