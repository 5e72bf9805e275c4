package io.leeway.daemon;

import io.leeway.agent.series.BootTimes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** The file in which a daemon keeps its {@link BootTimes}, followed by their CRC-32C. */
record BootTimesFile(Path path) {
  static BootTimesFile in(Path stateDir) {
    return new BootTimesFile(stateDir.resolve("boot-times"));
  }

  void save(BootTimes times) throws IOException {
    if (!times.isEmpty()) {
      Path draft = path.resolveSibling(path.getFileName() + ".new");
      Files.write(draft, withChecksum(times.save()));
      Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  void restore(BootTimes times) throws IOException {
    if (Files.isRegularFile(path)) {
      byte[] whole = Files.readAllBytes(path);
      byte[] saved = Arrays.copyOf(whole, Math.max(1, whole.length - Long.BYTES));
      if (!Arrays.equals(whole, withChecksum(saved))) {
        throw new IOException("it is damaged");
      }
      times.restore(saved);
    }
  }

  private static byte[] withChecksum(byte[] saved) {
    CRC32C checksum = new CRC32C();
    checksum.update(saved);
    return ByteBuffer.allocate(saved.length + Long.BYTES)
        .put(saved)
        .putLong(checksum.getValue())
        .array();
  }
}
