package io.leeway.catalog.zookeeper;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.WRITE;

import io.leeway.protocol.seal.WholeFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * Keeps the last zxid that the only member of a catalog may have acknowledged, as 16 hex digits.
 *
 * <p>The log alone cannot show whether its end was torn before it was synced, or damaged or lost
 * afterwards. This file is synced after the log and before the acknowledgement, so it can. It is
 * overwritten within one sector, which a loss of power leaves either old or new.
 */
final class AcknowledgedFile {
  private final Path file;
  private long recordedZxid = -1;

  AcknowledgedFile(Path folder) {
    this.file = folder.resolve("acknowledged").toAbsolutePath();
  }

  /** Refuses a history that ends before what was acknowledged. Without a file, any will do. */
  void requireReachedBy(long lastZxid) throws IOException {
    if (Files.exists(file) && lastZxid < read()) {
      throw refusal(
          "acknowledged writes after transaction 0x%x are damaged or gone".formatted(lastZxid));
    }
  }

  synchronized void record(long zxid) throws IOException {
    if (zxid == recordedZxid) {
      return;
    }
    String digits = HexFormat.of().toHexDigits(zxid);
    if (Files.exists(file)) {
      try (FileChannel channel = FileChannel.open(file, WRITE)) {
        channel.write(ByteBuffer.wrap(digits.getBytes(US_ASCII)));
        channel.force(false);
      }
    } else {
      WholeFiles.writeDurably(file, digits);
    }
    recordedZxid = zxid;
  }

  void delete() throws IOException {
    Files.deleteIfExists(file);
  }

  private long read() throws IOException {
    try {
      return Long.parseLong(new String(Files.readAllBytes(file), US_ASCII), 16);
    } catch (NumberFormatException e) {
      throw refusal("the record of what was acknowledged is damaged");
    }
  }

  private DamagedFolderException refusal(String problem) {
    return new DamagedFolderException(problem + ". To go on with what is left, delete " + file);
  }
}
