package io.leeway.catalog.zookeeper;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.leeway.protocol.seal.WholeFiles;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.Adler32;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.Util;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts off what a loss of power left half written at the end of a member's transaction log. That
 * was never synced, and so never acknowledged. A log file is, in big-endian:
 *
 * <pre>
 * | "ZKLG" (4) | version (4) | database id (8) | records | zeros |
 * a record: | Adler-32 (8) | length (4) | transaction | "B" (1) |
 * a transaction: | session (8) | request (4) | zxid (8) | the rest |
 * </pre>
 *
 * <p>If whole records follow the damage, they may have been acknowledged. A member that has others
 * cuts them too, and catches up as it would with an old disk. A single member refuses to start, as
 * it does if its {@link AcknowledgedFile} covers the damaged record.
 */
final class LogTail {
  private static final Logger LOG = LoggerFactory.getLogger(LogTail.class);
  private static final int FILE_HEADER_BYTES = 16;
  private static final int RECORD_HEADER_BYTES = 12;
  private static final int ZXID_OFFSET = RECORD_HEADER_BYTES + 12;
  private static final byte END_OF_RECORD = 'B';
  private static final int BLOCK_BYTES = 1 << 16;
  private static final int NO_RECORD = -1;

  private LogTail() {}

  static void repair(File folder, boolean isOnlyCopy, AcknowledgedFile acknowledged)
      throws IOException {
    for (Path log : newestFirst(folder)) {
      int sound = cutDamage(log, isOnlyCopy, acknowledged);
      if (sound > FILE_HEADER_BYTES) {
        makeDurable(log, sound);
        return;
      }
      Files.delete(log);
    }
  }

  /** Removes every transaction that follows the given one, which the log itself need not hold. */
  static void cutAfter(long zxid, File folder) throws IOException {
    for (Path log : newestFirst(folder)) {
      try (FileChannel file = FileChannel.open(log, READ, WRITE)) {
        int kept = soundLength(file.map(FileChannel.MapMode.READ_ONLY, 0, file.size()), zxid);
        if (kept > FILE_HEADER_BYTES) {
          file.truncate(kept);
          file.force(true);
          return;
        }
      }
      Files.delete(log);
    }
  }

  /**
   * The last run may have left records in the cache alone, and the next log will follow them. They
   * are written again, since after a failed sync Linux takes their pages for clean.
   */
  private static void makeDurable(Path log, int length) throws IOException {
    try (FileChannel file = FileChannel.open(log, READ, WRITE)) {
      ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
      long at = 0;
      while (at < length && file.read(block.clear(), at) > 0) {
        at += file.write(block.flip(), at);
      }
      file.force(true);
    }
    WholeFiles.sync(log.resolveSibling(""));
  }

  private static List<Path> newestFirst(File folder) {
    File[] logs = folder.listFiles(file -> Util.isLogFileName(file.getName()));
    return Util.sortDataDir(logs, FileTxnLog.LOG_FILE_PREFIX, false).stream()
        .map(File::toPath)
        .toList();
  }

  /** Returns how many bytes of the file are sound. */
  private static int cutDamage(Path log, boolean isOnlyCopy, AcknowledgedFile acknowledged)
      throws IOException {
    try (FileChannel file = FileChannel.open(log, READ, WRITE)) {
      ByteBuffer bytes = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size());
      int sound = soundLength(bytes, Long.MAX_VALUE);
      if (IntStream.range(sound, bytes.limit()).allMatch(at -> bytes.get(at) == 0)) {
        return sound;
      }
      if (isOnlyCopy
          && IntStream.range(sound, bytes.limit()).anyMatch(at -> endOf(at, bytes) != NO_RECORD)) {
        throw new DamagedFolderException(
            "%s is damaged at byte %d, and writes follow. To go on without them, cut it there"
                .formatted(log, sound));
      }
      acknowledged.requireReachedBy(lastSoundZxid(log, bytes, sound));
      LOG.warn("Cutting {} at byte {}, where it is torn or damaged", log, sound);
      file.truncate(sound);
      file.force(true);
      return sound;
    }
  }

  private static long lastSoundZxid(Path log, ByteBuffer bytes, int sound) {
    long zxid = Util.getZxidFromName(log.toFile().getName(), FileTxnLog.LOG_FILE_PREFIX) - 1;
    for (int start = FILE_HEADER_BYTES; start < sound; start = endOf(start, bytes)) {
      zxid = bytes.getLong(start + ZXID_OFFSET);
    }
    return zxid;
  }

  private static int soundLength(ByteBuffer bytes, long lastZxid) {
    if (bytes.limit() < FILE_HEADER_BYTES || bytes.getInt(0) != FileTxnLog.TXNLOG_MAGIC) {
      return 0;
    }
    int sound = FILE_HEADER_BYTES;
    int end = endOf(sound, bytes);
    while (end != NO_RECORD && bytes.getLong(sound + ZXID_OFFSET) <= lastZxid) {
      sound = end;
      end = endOf(sound, bytes);
    }
    return sound;
  }

  /** Returns where the record that starts here ends, or {@link #NO_RECORD} if no whole one does. */
  private static int endOf(int start, ByteBuffer bytes) {
    int body = start + RECORD_HEADER_BYTES;
    int length = body > bytes.limit() ? 0 : bytes.getInt(start + Long.BYTES);
    if (length <= 0
        || length >= bytes.limit() - body
        || bytes.get(body + length) != END_OF_RECORD) {
      return NO_RECORD;
    }
    Adler32 checksum = new Adler32();
    checksum.update(bytes.slice(body, length));
    return checksum.getValue() == bytes.getLong(start) ? body + length + 1 : NO_RECORD;
  }
}
