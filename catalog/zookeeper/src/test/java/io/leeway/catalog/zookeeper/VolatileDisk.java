package io.leeway.catalog.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;

/**
 * A member's folder that, when the power fails, keeps only the names and bytes that were synced.
 */
final class VolatileDisk {
  private final Path folder;
  private final Path library;
  private Path synced;

  /** Skips the test if there is no C compiler. */
  VolatileDisk(Path folder) throws IOException, InterruptedException {
    this.folder = Files.createDirectories(folder);
    this.synced = newSibling();
    this.library = newSibling().resolve("record-syncs.so");
    compile(library);
  }

  /** Returns the environment that the member's process needs. */
  Map<String, String> environment() {
    return Map.of("LD_PRELOAD", library.toString(), "SYNCED", synced.toString());
  }

  Map<String, String> environmentWithoutSyncs() {
    return Map.of("LD_PRELOAD", library.toString());
  }

  /** Leaves a file's bytes in the cache alone, as syncs that fail do. */
  void undoSyncsOf(Path file) throws IOException {
    Files.delete(recordOf(file));
  }

  /** The member must have been killed. */
  void losePower() throws IOException {
    Path record = recordOf(folder);
    Files.move(folder, newSibling().resolve("lost"));
    synced = newSibling();
    rebuild(folder, record);
  }

  /** Makes a folder from its record, and records the result as synced. */
  private void rebuild(Path target, Path record) throws IOException {
    Files.createDirectory(target);
    StringBuilder listing = new StringBuilder();
    for (String line : new String(contentOf(record), UTF_8).lines().toList()) {
      String[] fields = line.split(" ", 2);
      Path entry = target.resolve(fields[1]);
      if (fields[1].endsWith("/")) {
        rebuild(entry, record.resolveSibling(fields[0]));
      } else {
        Files.write(entry, contentOf(record.resolveSibling(fields[0])));
        Files.copy(entry, recordOf(entry));
      }
      listing.append(recordOf(entry).getFileName()).append(' ').append(fields[1]).append('\n');
    }
    Files.writeString(recordOf(target), listing);
  }

  private Path recordOf(Path file) throws IOException {
    return synced.resolve(Files.getAttribute(file, "unix:ino").toString());
  }

  private Path newSibling() throws IOException {
    return Files.createTempDirectory(folder.getParent(), "disk");
  }

  private static byte[] contentOf(Path record) throws IOException {
    return Files.exists(record) ? Files.readAllBytes(record) : new byte[0];
  }

  private static void compile(Path library) throws IOException, InterruptedException {
    Process compiler;
    try {
      compiler =
          new ProcessBuilder("cc", "-shared", "-fPIC", "-o", library.toString(), "-xc", "-")
              .redirectErrorStream(true)
              .start();
    } catch (IOException e) {
      compiler = abort("there is no C compiler");
    }
    try (InputStream source =
            Objects.requireNonNull(VolatileDisk.class.getResourceAsStream("/record-syncs.c"));
        OutputStream input = compiler.getOutputStream()) {
      source.transferTo(input);
    }
    String output = new String(compiler.getInputStream().readAllBytes(), UTF_8);
    assertThat(compiler.waitFor()).as(output).isZero();
  }
}
