package io.leeway.security.authority;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.leeway.protocol.seal.WholeFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;

/** Makes those who change a folder of keys take turns, whether they are threads or processes. */
final class FolderLock {
  /** A file's lock belongs to the whole process, so its threads need one of their own. */
  private static final ReentrantLock IN_PROCESS = new ReentrantLock();

  interface Change {
    void make() throws IOException;
  }

  private FolderLock() {}

  /** Waits for its turn, and makes the change. A change must not call this again. */
  static void holding(KeyFolder folder, Change change) throws IOException {
    Path file = folder.lockFile();
    WholeFiles.createParents(file);
    IN_PROCESS.lock();
    try (FileChannel channel = open(file)) {
      // Closing the channel releases the lock, and so does the end of the process.
      channel.lock();
      change.make();
    } finally {
      IN_PROCESS.unlock();
    }
  }

  /** Only its owner may open the file, since whoever can may hold the lock. */
  private static FileChannel open(Path file) throws IOException {
    if (!file.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      return FileChannel.open(file, CREATE, WRITE);
    }
    return FileChannel.open(
        file,
        Set.of(CREATE, WRITE),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }
}
