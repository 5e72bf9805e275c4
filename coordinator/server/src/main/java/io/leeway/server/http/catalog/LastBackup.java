package io.leeway.server.http.catalog;

import io.leeway.catalog.state.Catalog;
import io.leeway.protocol.seal.WholeFiles;
import io.leeway.protocol.time.Clock;
import io.leeway.server.http.request.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The copy of a coordinator whose catalog has lost writes. It may be the only one that is left. */
public final class LastBackup {
  private static final Logger LOG = LoggerFactory.getLogger(LastBackup.class);
  private static final long RETRY_MS = 5_000;

  private final Supplier<Backup> backup;
  private final Path file;

  /** Call it on the coordinator's thread. */
  public LastBackup(Catalog catalog, long cluster, Path folder) {
    this.backup = Backup.of(catalog, cluster, Clock.SYSTEM.wallUs());
    this.file =
        folder.resolve("leeway-backup-%s-%s.json".formatted(catalog.revision(), UUID.randomUUID()));
  }

  /** Tries until the copy is on disk, and returns its file. */
  public Path save() throws InterruptedException {
    Backup contents = backup.get();
    while (true) {
      try {
        WholeFiles.createParents(file);
        WholeFiles.writeDurably(
            file,
            draft -> {
              try (OutputStream out = Files.newOutputStream(draft)) {
                Json.write(contents, out);
              }
            });
        return file;
      } catch (IOException e) {
        LOG.error(
            "This process may have the last copy of the catalog, and waits until it can write {}: {}",
            file,
            e.toString());
        Thread.sleep(RETRY_MS);
      }
    }
  }
}
