package io.leeway.server.store;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file of records that each have a checksum. Numbers are big-endian.
 *
 * <pre>
 * file:   | "LEEWAY" (6) | version (2) | record | record | ...
 * record: | mark (2) | length (4) | CRC-32C of the contents (4) | contents |
 * </pre>
 *
 * <p>One thread at a time may append, and any may read. None may be interrupted while it does,
 * since that closes the file. The file is never mapped, because a thread that waits for a page
 * holds up the collector, and with it every other thread.
 */
final class CheckedFile {
  /** Raise it for any change to these files, or to what is stored in their entries. */
  static final int VERSION = 1;

  static final int RECORD_HEAD_BYTES = 10;

  private static final long HEADER = 0x4c45_4557_4159_0000L | VERSION;
  private static final short MARK = (short) 0xb7e1;
  private static final int SCAN_BYTES = 1 << 20;

  /** Where a record is, with its head. */
  record Place(long offset, int length) {}

  private final FileChannel channel;
  private ByteArrayOutputStream unwritten = new ByteArrayOutputStream();
  private volatile Path path;
  private volatile long size;

  private CheckedFile(Path path, FileChannel channel) throws IOException {
    this.path = path;
    this.channel = channel;
    this.size = channel.size();
  }

  static CheckedFile create(Path path) throws IOException {
    CheckedFile file = new CheckedFile(path, FileChannel.open(path, CREATE_NEW, READ, WRITE));
    try {
      file.unwritten.writeBytes(ByteBuffer.allocate(Long.BYTES).putLong(HEADER).array());
      file.flush();
    } catch (IOException e) {
      file.delete();
      throw e;
    }
    return file;
  }

  static CheckedFile open(Path path) throws IOException {
    return new CheckedFile(path, FileChannel.open(path, READ, WRITE));
  }

  /** Returns false if it is of another version, or its first bytes are damaged. */
  boolean isOfThisVersion() throws IOException {
    return size >= Long.BYTES && bytesAt(0, Long.BYTES).getLong() == HEADER;
  }

  Path path() {
    return path;
  }

  long size() {
    return size;
  }

  /** Adds a record to what {@link #flush} will write. */
  Place add(byte[] contents) {
    long offset = size + unwritten.size();
    ByteBuffer head = ByteBuffer.allocate(RECORD_HEAD_BYTES).putShort(MARK);
    unwritten.writeBytes(
        head.putInt(contents.length).putInt(checksumOf(ByteBuffer.wrap(contents))).array());
    unwritten.writeBytes(contents);
    return new Place(offset, RECORD_HEAD_BYTES + contents.length);
  }

  int unwrittenBytes() {
    return unwritten.size();
  }

  /** If this fails, the records that were added are lost, and the next ones take their place. */
  void flush() throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(unwritten.toByteArray());
    // A table stays open for weeks, and must not keep the buffer that it was written with.
    unwritten = new ByteArrayOutputStream();
    while (bytes.hasRemaining()) {
      channel.write(bytes, size + bytes.position());
    }
    size += bytes.position();
  }

  void sync() throws IOException {
    channel.force(false);
  }

  /** Returns a record's contents, or null if it is damaged. */
  @Nullable ByteBuffer read(Place place) throws IOException {
    return place.offset < 0 ? null : contentsAt(bytesAt(place.offset, place.length), 0);
  }

  /**
   * Shows every sound record in order, and cuts off what follows the last, which is what a crash
   * leaves. Returns whether there was damage before that.
   */
  boolean recover(BiConsumer<Place, ByteBuffer> action) throws IOException {
    boolean isDamaged = false;
    long soundUntil = Long.BYTES;
    long windowOffset = soundUntil;
    ByteBuffer window = ByteBuffer.allocate(0);
    for (long offset = soundUntil; offset + RECORD_HEAD_BYTES <= size; ) {
      int at = (int) (offset - windowOffset);
      long needed = RECORD_HEAD_BYTES;
      if (at + needed <= window.limit() && window.getShort(at) == MARK) {
        needed += Math.max(0, window.getInt(at + Short.BYTES));
      }
      if (at + needed > window.limit() && offset + needed <= size) {
        windowOffset = offset;
        window = bytesAt(offset, (int) Math.max(SCAN_BYTES, needed));
        continue;
      }
      ByteBuffer contents = contentsAt(window, at);
      if (contents == null) {
        offset++;
      } else {
        isDamaged |= offset != soundUntil;
        action.accept(new Place(offset, (int) needed), contents);
        offset += needed;
        soundUntil = offset;
      }
    }
    channel.truncate(soundUntil);
    size = soundUntil;
    return isDamaged;
  }

  void moveTo(Path other) throws IOException {
    path = Files.move(path, other, ATOMIC_MOVE);
  }

  void close() throws IOException {
    channel.close();
  }

  void delete() throws IOException {
    close();
    Files.deleteIfExists(path);
  }

  private ByteBuffer bytesAt(long offset, int most) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate((int) Math.max(0, Math.min(most, size - offset)));
    while (bytes.hasRemaining()) {
      if (channel.read(bytes, offset + bytes.position()) < 0) {
        size = Math.min(size, offset + bytes.position());
        break;
      }
    }
    return bytes.flip();
  }

  private static @Nullable ByteBuffer contentsAt(ByteBuffer bytes, int at) {
    int room = bytes.limit() - at - RECORD_HEAD_BYTES;
    int length = room < 0 || bytes.getShort(at) != MARK ? -1 : bytes.getInt(at + Short.BYTES);
    if (length <= 0 || length > room) {
      return null;
    }
    ByteBuffer contents = bytes.slice(at + RECORD_HEAD_BYTES, length);
    int checksum = bytes.getInt(at + Short.BYTES + Integer.BYTES);
    return checksumOf(contents.duplicate()) == checksum ? contents : null;
  }

  private static int checksumOf(ByteBuffer contents) {
    CRC32C checksum = new CRC32C();
    checksum.update(contents);
    return (int) checksum.getValue();
  }
}
