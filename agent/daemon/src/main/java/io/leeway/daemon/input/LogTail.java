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
 * Follows a log from its end. It passes on only bytes that follow a verified tail: the bytes that
 * ended the same file at the last read, and are still there. Anything else is a gap, after which it
 * goes on from the file's new end. A renamed file is followed beside the new one for a while,
 * because its writer keeps to it until told to reopen.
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
  private long gaps;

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
      openIfNew(nowUs);
    } catch (NoSuchFileException e) {
      // Between the renaming and the reopening there may be no such file, and nothing is wrong.
      if (current == null) {
        throw new IOException(path + " does not exist", e);
      }
    } catch (AccessDeniedException e) {
      throw new IOException("cannot read " + path + ": put the agent's user in its group", e);
    }
  }

  /** Counts the times that lines may have been missed, as at a truncation or in a new file. */
  long gaps() {
    return gaps;
  }

  /** Whether the log is empty, so that a truncation would leave no trace. */
  boolean isEmpty() {
    return current != null && current.position == 0;
  }

  @Override
  public void close() {
    close(current);
    close(renamed);
  }

  private void openIfNew(long nowUs) throws IOException {
    BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
    if (!file.isRegularFile()) {
      throw new IOException(path + " is not a regular file");
    }
    if (current == null) {
      current = new OpenFile(file.fileKey(), nowUs);
    } else if (!Objects.equals(current.key, file.fileKey())) {
      OpenFile fresh = new OpenFile(file.fileKey(), nowUs);
      close(renamed);
      renamed = current;
      renamed.grewAtUs = nowUs;
      current = fresh;
      gaps++;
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
    ByteBuffer tail;

    OpenFile(@Nullable Object key, long nowUs) throws IOException {
      this.key = key;
      this.channel = FileChannel.open(path);
      this.position = channel.size();
      this.grewAtUs = nowUs;
      this.tail = bytesBefore(position);
    }

    /** The tail is verified again at the end, since the file may be truncated during the read. */
    void read(long nowUs, Consumer<String> lines) throws IOException {
      long end = channel.size();
      if (end == 0 && position == 0) {
        return;
      }
      ByteBuffer nextTail = bytesBefore(end);
      if (!hasItsTail() || !passOn(end, lines) || !hasItsTail()) {
        gaps++;
        splitter = new LineSplitter();
      }
      grewAtUs = end == position ? grewAtUs : nowUs;
      position = end;
      tail = nextTail;
    }

    private boolean hasItsTail() throws IOException {
      return tail.hasRemaining() && bytesBefore(position).equals(tail);
    }

    /** Returns whether all the bytes from the position to the end were there. */
    private boolean passOn(long end, Consumer<String> lines) throws IOException {
      long at = position;
      while (at < end) {
        buffer.clear().limit((int) Math.min(end - at, buffer.capacity()));
        if (channel.read(buffer, at) <= 0) {
          return false;
        }
        splitter.feed(buffer.array(), buffer.position(), lines);
        at += buffer.position();
      }
      return at == end;
    }

    private ByteBuffer bytesBefore(long end) throws IOException {
      ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(end, REMEMBERED_BYTES));
      channel.read(bytes, end - bytes.capacity());
      return bytes.flip();
    }
  }
}
