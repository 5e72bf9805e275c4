package io.leeway.daemon;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** A file of what a daemon knows that outlasts a reboot, followed by its CRC-32C. */
record LastingFile(Path path) {
  static LastingFile ofBootTimes(Path stateDir) {
    return new LastingFile(stateDir.resolve("boot-times"));
  }

  static LastingFile ofSenders(Path stateDir) {
    return new LastingFile(stateDir.resolve("senders"));
  }

  static LastingFile ofPages(Path stateDir) {
    return new LastingFile(stateDir.resolve("pages"));
  }

  /** Replaces the file, so that a loss of power leaves either the old or the new one whole. */
  void save(byte[] contents) throws IOException {
    Path draft = path.resolveSibling(path.getFileName() + ".new");
    Files.write(draft, withChecksum(contents), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
    syncFolderOf(path);
  }

  /** Makes the creation, renaming or deletion of a file outlast a loss of power. */
  static void syncFolderOf(Path file) throws IOException {
    if (file.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      try (FileChannel folder = FileChannel.open(file.toAbsolutePath().resolveSibling(""))) {
        folder.force(true);
      }
    }
  }

  /** Hands over its contents, if there is such a file. */
  void restore(Consumer<byte[]> reader) throws IOException {
    if (Files.isRegularFile(path)) {
      byte[] whole = Files.readAllBytes(path);
      byte[] saved = Arrays.copyOf(whole, Math.max(1, whole.length - Long.BYTES));
      if (!Arrays.equals(whole, withChecksum(saved))) {
        throw new IOException("it is damaged");
      }
      reader.accept(saved);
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
