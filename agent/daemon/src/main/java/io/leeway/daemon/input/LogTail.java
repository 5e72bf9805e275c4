package io.leeway.daemon.input;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows a log from its end, through rotation by renaming or by truncation. A renamed file is
 * followed beside the new one for a while, because its writer keeps to it until told to reopen.
 */
final class LogTail implements AutoCloseable {
  /** After this long a renamed file is closed, so that deleting it frees its space. */
  private static final long ABANDONED_AFTER_US = 60_000_000;

  /** So many bytes are compared with what was read. They hold lines, and so their times. */
  private static final int REMEMBERED_BYTES = 4 << 10;

  private final Path path;
  private final ByteBuffer buffer = ByteBuffer.allocate(64 << 10);
  private @Nullable OpenFile current;
  private @Nullable OpenFile renamed;
  private long truncations;
  private long replacements;

  LogTail(Path path) {
    this.path = path;
  }

  /** Passes on the lines that were completed since the last call. */
  void read(long nowUs, Consumer<String> lines) throws IOException {
    if (renamed != null) {
      renamed.read(nowUs, lines);
      if (nowUs - renamed.grewAtUs > ABANDONED_AFTER_US) {
        close(renamed);
        renamed = null;
      }
    }
    if (current != null) {
      current.read(nowUs, lines);
    }
    try {
      openIfNew(nowUs, lines);
    } catch (NoSuchFileException e) {
      // Between the renaming and the reopening there may be no such file, and nothing is wrong.
      if (current == null) {
        throw new IOException(path + " does not exist", e);
      }
    } catch (AccessDeniedException e) {
      throw new IOException("cannot read " + path + ": put the agent's user in its group", e);
    }
  }

  /** Counts the truncations so far. Each may have removed lines that had not been read. */
  long truncations() {
    return truncations;
  }

  /** Counts the times that another file has taken the log's name. It is read from its start. */
  long replacements() {
    return replacements;
  }

  /**
   * Whether the log was empty at the last read, so that a truncation since would leave no trace. A
   * log that has just replaced another is taken not to be truncated so soon.
   */
  boolean mayHideATruncation() {
    return current != null && current.position == 0 && renamed == null;
  }

  @Override
  public void close() {
    close(current);
    close(renamed);
  }

  private void openIfNew(long nowUs, Consumer<String> lines) throws IOException {
    BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
    if (!file.isRegularFile()) {
      throw new IOException(path + " is not a regular file");
    }
    if (current == null) {
      current = new OpenFile(file.fileKey(), file.size(), nowUs);
    } else if (!Objects.equals(current.key, file.fileKey())) {
      OpenFile fresh = new OpenFile(file.fileKey(), 0, nowUs);
      close(renamed);
      renamed = current;
      renamed.grewAtUs = nowUs;
      current = fresh;
      replacements++;
      fresh.read(nowUs, lines);
    }
  }

  private static void close(@Nullable OpenFile file) {
    try {
      if (file != null) {
        file.channel.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private final class OpenFile {
    final @Nullable Object key;
    final FileChannel channel;
    LineSplitter splitter = new LineSplitter();
    long position;
    long grewAtUs;

    /** What came just before the position when it was reached. */
    ByteBuffer lastRead;

    OpenFile(@Nullable Object key, long position, long nowUs) throws IOException {
      this.key = key;
      this.channel = FileChannel.open(path);
      this.position = position;
      this.grewAtUs = nowUs;
      this.lastRead = bytesBeforePosition();
    }

    void read(long nowUs, Consumer<String> lines) throws IOException {
      long size = channel.size();
      // A file that was truncated may have grown past the position again.
      if (size < position || !bytesBeforePosition().equals(lastRead)) {
        truncations++;
        position = 0;
        splitter = new LineSplitter();
      }
      while (position < size && channel.read(buffer.clear(), position) > 0) {
        position += buffer.position();
        grewAtUs = nowUs;
        splitter.feed(buffer.array(), buffer.position(), lines);
      }
      lastRead = bytesBeforePosition();
    }

    private ByteBuffer bytesBeforePosition() throws IOException {
      ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(position, REMEMBERED_BYTES));
      channel.read(bytes, position - bytes.capacity());
      return bytes.flip();
    }
  }
}
