package io.leeway.daemon;

import io.leeway.agent.series.SeriesStore;
import io.leeway.protocol.time.Clock;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * The file in which a daemon keeps its store for its next run. It is believed only by the same
 * server. Samples are dated by the monotonic clock, so that must have run on, or else the file must
 * hold the cluster's time, against which the next boot's clock is then checked.
 *
 * <p>It has a mark, a version, the server's id, the boot's id, both clocks, its kind, the store's
 * parts with their lengths, a seal, and a CRC-32C of all that. The seal is the time at which the
 * file system saw the file change, which no copy has.
 */
record CheckpointFile(Path path, String id, String boot, Clock clock) {
  private static final int MARK = 0x4c57_4350;
  private static final int VERSION = 1;
  // These are the kinds. A file of kind 0 does not say whether its run went on after writing it.
  private static final int OF_AN_UNSEALED_STOP = 1;
  private static final int OF_NOTES = 2;
  private static final int OF_A_CLEAN_STOP = 3;
  private static final int OF_A_DATED_STOP = 4;

  /** A file is put in place within this long of being sealed. */
  private static final long SEALING_MS = 2_000;

  private static final long OLDEST_US = 15 * 60_000_000L;

  /** The two clocks must agree this well on the file's age, or else the host has slept. */
  private static final long AGREEMENT_US = 1_000_000;

  /** Saves a store whose inputs have all stopped. */
  void save(SeriesStore store) throws IOException {
    write(store.slips().knowsTheTime() ? OF_A_DATED_STOP : OF_A_CLEAN_STOP, store.save());
  }

  /** Saves what the next run may use if this one crashes. */
  void saveNotes(SeriesStore store) throws IOException {
    write(OF_NOTES, List.of(store.saveNotes()));
  }

  /** Replaces the file. It is not forced to disk, since a file that is torn is not believed. */
  private void write(int kind, List<byte[]> parts) throws IOException {
    Path draft = path.resolveSibling(path.getFileName() + ".new");
    Files.createDirectories(path.resolveSibling(""));
    Files.deleteIfExists(draft);
    if (draft.getFileSystem().supportedFileAttributeViews().contains("posix")) {
      Files.createFile(
          draft,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
    CRC32C checksum = new CRC32C();
    try (DataOutputStream out =
        new DataOutputStream(
            new CheckedOutputStream(
                new BufferedOutputStream(Files.newOutputStream(draft)), checksum))) {
      out.writeInt(MARK);
      out.writeInt(VERSION);
      out.writeUTF(id);
      out.writeUTF(boot);
      out.writeLong(clock.monotonicUs());
      out.writeLong(clock.wallUs());
      out.writeByte(kind);
      out.writeInt(parts.size());
      for (byte[] part : parts) {
        out.writeInt(part.length);
        out.write(part);
      }
      out.flush();
      out.writeLong(changedAtMs(draft));
      out.writeLong(checksum.getValue());
    }
    Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE);
  }

  /**
   * Hands the file's contents to a store that has had no scrape, and deletes the file.
   *
   * @return whether windows go on, as they do only after a clean stop
   * @throws IOException to say why it is not believed, in which case the store is as it was
   */
  boolean restore(SeriesStore store) throws IOException {
    int kind;
    OptionalLong shiftUs;
    long changedAtMs = changedAtMs(path);
    long sealedAtMs;
    CRC32C checksum = new CRC32C();
    List<byte[]> parts = new ArrayList<>();
    try (DataInputStream in =
        new DataInputStream(
            new CheckedInputStream(
                new BufferedInputStream(Files.newInputStream(path)), checksum))) {
      shiftUs = checkHeader(in);
      kind = in.readByte();
      require(shiftUs.isEmpty() || kind == OF_A_DATED_STOP, "it is from another boot");
      for (int left = in.readInt(); left > 0; left--) {
        parts.add(in.readNBytes(Math.max(0, in.readInt())));
      }
      sealedAtMs = kind > OF_AN_UNSEALED_STOP ? in.readLong() : changedAtMs;
      require(checksum.getValue() == in.readLong(), "it is damaged");
    } catch (EOFException e) {
      throw new IOException("it is cut short", e);
    }
    require(
        OF_AN_UNSEALED_STOP <= kind && kind <= OF_A_DATED_STOP, "it does not show a clean stop");
    require(
        kind == OF_NOTES || Math.abs(changedAtMs - sealedAtMs) <= SEALING_MS,
        "it has been copied or changed, so another run may have followed it");
    deleteForGood();
    if (kind == OF_NOTES) {
      store.restoreNotes(parts.get(0));
      return false;
    }
    shiftUs.ifPresentOrElse(
        byUs -> store.restoreOfEarlierBoot(parts, byUs), () -> store.restore(parts));
    return true;
  }

  /** A loss of power must not bring back a file that this run has followed. */
  private void deleteForGood() throws IOException {
    Files.delete(path);
    LastingFile.syncFolderOf(path);
  }

  /**
   * Returns what the wall clock says must be added to the file's times, if it is another boot's.
   */
  private OptionalLong checkHeader(DataInputStream in) throws IOException {
    require(in.readInt() == MARK, "it is no checkpoint");
    require(in.readInt() == VERSION, "it is of another version of Leeway");
    require(in.readUTF().equals(id), "it is another server's");
    boolean isOfThisBoot = in.readUTF().equals(boot);
    long ageUs = clock.monotonicUs() - in.readLong();
    long wallAgeUs = clock.wallUs() - in.readLong();
    require(
        isOfThisBoot ? ageUs >= 0 && Math.abs(ageUs - wallAgeUs) <= AGREEMENT_US : wallAgeUs >= 0,
        "the host has slept or its clock has been set, so its age is unknown");
    require((isOfThisBoot ? ageUs : wallAgeUs) <= OLDEST_US, "it is over 15 minutes old");
    return isOfThisBoot ? OptionalLong.empty() : OptionalLong.of(ageUs - wallAgeUs);
  }

  private static long changedAtMs(Path file) throws IOException {
    boolean isUnix = file.getFileSystem().supportedFileAttributeViews().contains("unix");
    return ((FileTime) Files.getAttribute(file, isUnix ? "unix:ctime" : "lastModifiedTime"))
        .toMillis();
  }

  private static void require(boolean condition, String problem) throws IOException {
    if (!condition) {
      throw new IOException(problem);
    }
  }
}
