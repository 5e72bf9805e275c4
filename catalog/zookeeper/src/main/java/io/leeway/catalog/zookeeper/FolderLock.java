package io.leeway.catalog.zookeeper;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.leeway.protocol.seal.WholeFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;

/** Keeps two members from running on one folder. The lock ends with its process. */
final class FolderLock {
  private FolderLock() {}

  /** Makes the folder if need be, and holds it until the result is closed. */
  static Closeable take(Path folder) throws IOException {
    Path file = folder.resolve("lock");
    WholeFiles.createParents(file);
    FileChannel channel = FileChannel.open(file, CREATE, WRITE);
    try {
      if (!tryLock(channel)) {
        throw new IOException(
            "another catalog member is using " + folder + "; give each member its own --data");
      }
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException heldInThisProcess) {
      return false;
    }
  }
}
