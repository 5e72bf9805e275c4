package io.leeway.protocol.seal;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.nio.file.attribute.UserPrincipal;

/**
 * Writes files that their owner alone can read, and of which a reader sees all or nothing. Each is
 * written as a temporary file beside its place, and then renamed.
 */
public final class WholeFiles {
  /** Fills the temporary file, which exists and is empty. */
  public interface Filling {
    void fill(Path draft) throws IOException;
  }

  private WholeFiles() {}

  /** For what can be made again, and so need not wait for the disk. */
  public static void write(Path file, String text) throws IOException {
    replace(file, draft -> Files.writeString(draft, text), false);
  }

  /** Once this returns, the file outlasts a loss of power. */
  public static void writeDurably(Path file, String text) throws IOException {
    writeDurably(file, draft -> Files.writeString(draft, text));
  }

  /** Does the same for contents that may not fit in memory. */
  public static void writeDurably(Path file, Filling filling) throws IOException {
    replace(file, filling, true);
    sync(folderOf(file));
  }

  /** Makes the folders above a file durably, or the file could be lost along with one of them. */
  public static void createParents(Path file) throws IOException {
    Path folder = folderOf(file);
    if (!Files.isDirectory(folder)) {
      createParents(folder);
      Files.createDirectories(folder);
      sync(folderOf(folder));
    }
  }

  private static void replace(Path file, Filling filling, boolean durably) throws IOException {
    Path draft = Files.createTempFile(folderOf(file), ".leeway-", ".tmp");
    try {
      filling.fill(draft);
      keepOwner(file, draft);
      if (durably) {
        sync(draft);
      }
      Files.move(draft, file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /**
   * Keeps a service's file readable by that service when root replaces it, as when a token is
   * revoked. The owner must own the folder too, so that a file planted in a shared one gains
   * nothing.
   */
  private static void keepOwner(Path file, Path draft) throws IOException {
    try {
      UserPrincipal owner = Files.getOwner(file, NOFOLLOW_LINKS);
      if (owner.equals(Files.getOwner(draft.getParent()))) {
        Files.getFileAttributeView(draft, FileOwnerAttributeView.class, NOFOLLOW_LINKS)
            .setOwner(owner);
      }
    } catch (FileSystemException e) {
      // The file is new, or this user may not give files away, so the draft stays this user's.
    }
  }

  /** Makes what a file holds, or the names that a folder holds, outlast a loss of power. */
  public static void sync(Path fileOrFolder) throws IOException {
    try (FileChannel channel = FileChannel.open(fileOrFolder, READ)) {
      channel.force(true);
    }
  }

  private static Path folderOf(Path file) {
    return file.toAbsolutePath().resolveSibling("");
  }
}
