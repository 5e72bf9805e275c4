package io.leeway.cli;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = "Save the queries, metrics, sources and settings to a file, while all runs on.")
final class BackupCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "Replaced only once the new backup is whole.")
  Path file;

  @Mixin ClientOptions options;

  @Override
  public Integer call() throws IOException {
    String backup = options.patientClient().backup();
    Path folder = file.toAbsolutePath().resolveSibling("");
    Path draft = Files.createTempFile(folder, ".leeway-backup", ".tmp");
    try {
      Files.move(Files.writeString(draft, backup, WRITE, DSYNC), file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    try (FileChannel entries = FileChannel.open(folder, READ)) {
      entries.force(true);
    }
    options.print(Map.of("file", file.toString()), () -> "Saved the catalog to " + file + ".");
    return Exit.OK.code();
  }
}
