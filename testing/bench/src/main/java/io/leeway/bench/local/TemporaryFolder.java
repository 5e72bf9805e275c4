package io.leeway.bench.local;

import io.leeway.workload.files.Folders;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;

/** A folder for the children's files, which goes when it is closed, or on Ctrl-C. */
public final class TemporaryFolder implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(TemporaryFolder.class.getName());

  private final Path path;

  public TemporaryFolder() throws IOException {
    path = Files.createTempDirectory("leeway-");
    Runtime.getRuntime().addShutdownHook(new Thread(this::closeOnShutdown));
  }

  public Path path() {
    return path;
  }

  @Override
  public synchronized void close() throws IOException {
    Folders.delete(path);
  }

  /** The children would be killed a moment later anyway, but might write more files meanwhile. */
  private void closeOnShutdown() {
    for (ProcessHandle child : ProcessHandle.current().children().toList()) {
      child.destroyForcibly();
      child.onExit().join();
    }
    try {
      close();
    } catch (IOException e) {
      LOG.log(Level.WARNING, "could not delete {0}: {1}", path, e.getMessage());
    }
  }
}
