package io.leeway.catalog.zookeeper;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32;

/** The format of a small text file whose first line is the checksum of the rest. */
final class Checksummed {
  private Checksummed() {}

  static String text(String lines) {
    CRC32 checksum = new CRC32();
    checksum.update(lines.getBytes(ISO_8859_1));
    return checksum.getValue() + "\n" + lines;
  }

  /** Returns nothing if the file is missing or damaged. */
  static Optional<String> read(Path file) throws IOException {
    String text = Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
    return Optional.of(text.substring(text.indexOf('\n') + 1))
        .filter(lines -> text.equals(text(lines)));
  }
}
