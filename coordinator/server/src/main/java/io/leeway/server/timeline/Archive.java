package io.leeway.server.timeline;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summarizingLong;

import io.leeway.protocol.wire.WireReader;
import io.leeway.server.series.Resolution;
import io.leeway.server.store.Entry;
import io.leeway.server.store.Shelf;
import io.leeway.server.store.SmallFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The timeline's folder. Minutes are made from a log of beats as it is sealed, and hours from one
 * of minutes, so no summary is ever only in memory, and a restart loses none.
 *
 * <p>Every call may wait for the disk. One thread appends, another tidies, and any may read.
 */
final class Archive {
  /** So much of the disk, or a tenth of a small one, is left free, since a catalog may share it. */
  private static final long RESERVE_BYTES = 2L << 30;

  /** A log may take one such part of the limit, since it cannot be evicted until it is sealed. */
  private static final int PARTS_OF_LOG = 16;

  private final FileChannel lock;
  private final FileStore disk;
  private final long maxBytes;
  private final Troubles troubles;
  private final Ledger ledger;
  private final SmallFile ledgerFile;
  private final Consumer<List<Entry>> onHours;
  private final Map<Kind, Shelf> shelves = new EnumMap<>(Kind.class);

  /** The time by which the last entry was filed. It is zero until there is one. */
  private volatile long presentUs;

  private volatile boolean hasRoom = true;
  private byte[] savedLedger = {};

  private Archive(
      FileChannel lock,
      FileStore disk,
      long maxBytes,
      Troubles troubles,
      Ledger ledger,
      SmallFile ledgerFile,
      Consumer<List<Entry>> onHours) {
    this.lock = lock;
    this.disk = disk;
    this.maxBytes = maxBytes;
    this.troubles = troubles;
    this.ledger = ledger;
    this.ledgerFile = ledgerFile;
    this.onHours = onHours;
  }

  /** Opens a folder or makes it. The consumer is given the hours as they are made. */
  static Archive open(
      Path folder,
      long maxBytes,
      long heapBytes,
      Troubles troubles,
      Ledger ledger,
      Consumer<List<Entry>> onHours)
      throws IOException {
    FileStore disk = Files.getFileStore(Files.createDirectories(folder));
    FileChannel lock = claim(folder);
    SmallFile ledgerFile = new SmallFile(folder.resolve("ledger"));
    Archive archive =
        new Archive(
            lock,
            disk,
            sizeOn(disk.getTotalSpace(), maxBytes),
            troubles,
            ledger,
            ledgerFile,
            onHours);
    try {
      ByteBuffer stored = ledgerFile.read();
      if (stored != null) {
        WireReader.decode(stored, ledger::load);
      }
      for (Kind kind : Kind.values()) {
        archive.shelves.put(
            kind,
            Shelf.open(
                folder.resolve(kind.folder()),
                kind.periodUs,
                kind.keptUs,
                maxLogBytes(maxBytes, disk.getTotalSpace()),
                heapBytes,
                file -> troubles.note(Troubles.Kind.DAMAGED, file)));
      }
    } catch (IOException | RuntimeException e) {
      archive.close();
      throw e;
    }
    return archive;
  }

  /** Makes a folder if need be, and keeps other coordinators out until the result is closed. */
  static FileChannel claim(Path folder) throws IOException {
    Files.createDirectories(folder);
    // Reading history takes a token, so the host's other users are kept out too.
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx------"));
    FileChannel lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
    if (!tryLock(lock)) {
      lock.close();
      throw new IOException(folder + " is in use by another coordinator");
    }
    return lock;
  }

  /**
   * A log frees no room until it is sealed, and its table needs room of its own. So it must fit in
   * what is still free when appends stop, which is half of the reserve.
   */
  static long maxLogBytes(long maxBytes, long diskBytes) {
    return Math.min(maxBytes / PARTS_OF_LOG, diskBytes > 0 ? reserveOf(diskBytes) / 4 : maxBytes);
  }

  /** Hours go only at the limit of its size, so a disk that is smaller must lower that limit. */
  static long sizeOn(long diskBytes, long maxBytes) {
    return diskBytes > 0 ? Math.min(maxBytes, diskBytes - 2 * reserveOf(diskBytes)) : maxBytes;
  }

  static long reserveOf(long diskBytes) {
    return Math.min(RESERVE_BYTES, diskBytes / 10);
  }

  Shelf shelf(Kind kind) {
    return requireNonNull(shelves.get(kind));
  }

  /** Files what follows under a time. */
  void advanceTo(long nowUs) {
    shelf(Kind.BEATS).advanceTo(nowUs);
    shelf(Kind.HOURS).advanceTo(nowUs);
    shelf(Kind.TRANSITIONS).advanceTo(nowUs);
    presentUs = nowUs;
  }

  /** Returns false if the entries were dropped, since the disk is nearly full or is behind. */
  boolean append(Kind kind, List<Entry> entries) throws IOException {
    if (!hasRoom) {
      troubles.note(Troubles.Kind.FAILED, "it is full");
      return false;
    } else if (shelf(kind).isBehind()) {
      troubles.note(Troubles.Kind.SLOW, "");
      return false;
    }
    shelf(kind).append(entries);
    if ((kind == Kind.HOURS || kind == Kind.TRANSITIONS) && !entries.isEmpty()) {
      ledger.onAppended();
    }
    return true;
  }

  /** Returns those of some entries that a shelf does not have yet. */
  List<Entry> newAmong(Kind kind, List<Entry> entries) throws IOException {
    return newAmong(shelf(kind), entries, file -> troubles.note(Troubles.Kind.DAMAGED, file));
  }

  static List<Entry> newAmong(Shelf shelf, List<Entry> entries, Consumer<String> onDamage)
      throws IOException {
    Set<Entry> fresh = new LinkedHashSet<>(entries);
    Map<String, LongSummaryStatistics> starts =
        entries.stream().collect(groupingBy(Entry::key, summarizingLong(Entry::fromUs)));
    for (Map.Entry<String, LongSummaryStatistics> ofKey : starts.entrySet()) {
      LongSummaryStatistics span = ofKey.getValue();
      shelf.read(
          ofKey.getKey(), startingIn(span.getMin(), span.getMax() + 1, fresh::remove, onDamage));
    }
    return List.copyOf(fresh);
  }

  /** Returns a visitor that passes on the entries which start in a span. */
  Entry.Visitor startingIn(long spanFromUs, long spanUntilUs, Consumer<Entry> action) {
    return startingIn(
        spanFromUs, spanUntilUs, action, file -> troubles.note(Troubles.Kind.DAMAGED, file));
  }

  static Entry.Visitor startingIn(
      long spanFromUs, long spanUntilUs, Consumer<Entry> action, Consumer<String> onDamage) {
    return new Entry.Visitor() {
      @Override
      public boolean wants(long fromUs, long untilUs) {
        return untilUs > spanFromUs && fromUs < spanUntilUs;
      }

      @Override
      public void visit(Entry entry) {
        if (entry.fromUs() >= spanFromUs && entry.fromUs() < spanUntilUs) {
          action.accept(entry);
        }
      }

      @Override
      public void onDamage(String file) {
        onDamage.accept(file);
      }
    };
  }

  /** Syncs, seals, and deletes what is too old or has no room. */
  void tidy() throws IOException {
    long nowUs = presentUs;
    makeRoom();
    long appends = ledger.appends();
    for (Shelf shelf : shelves.values()) {
      shelf.sync();
    }
    sealAll(Kind.BEATS, Resolution.MINUTE);
    if (nowUs > 0) {
      shelf(Kind.MINUTES).advanceTo(nowUs);
    }
    sealAll(Kind.MINUTES, Resolution.HOUR);
    sealAll(Kind.HOURS, null);
    sealAll(Kind.TRANSITIONS, null);
    for (Shelf shelf : shelves.values()) {
      shelf.expire();
    }
    byte[] present = ledger.toBytes(appends);
    if (!Arrays.equals(present, savedLedger)) {
      ledgerFile.write(present);
      savedLedger = present;
      ledger.onSaved(appends);
    }
  }

  long bytes() {
    return shelves.values().stream().mapToLong(Shelf::bytes).sum();
  }

  void close() throws IOException {
    try (lock) {
      for (Shelf shelf : shelves.values()) {
        shelf.close();
      }
    }
  }

  private static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  private void sealAll(Kind kind, @Nullable Resolution summary) throws IOException {
    while (shelf(kind).sealNext(new Summaries(summary))) {
      makeRoom();
    }
  }

  /**
   * The token that has most loses its oldest, from the shelf on which it has most. So beats and
   * minutes go before the hours that sum them up, unless those have grown as large.
   */
  private void makeRoom() throws IOException {
    long reserve = reserveOf(disk.getTotalSpace());
    while (bytes() > maxBytes || disk.getUsableSpace() < reserve) {
      boolean isAtLimit = bytes() > maxBytes;
      troubles.note(
          Troubles.Kind.FULL,
          isAtLimit
              ? "it has reached its history_size, or what its disk can hold"
              : "its disk is nearly full");
      if (!evict(isAtLimit)) {
        break;
      }
    }
    hasRoom = disk.getUsableSpace() >= reserve / 2;
  }

  /**
   * Returns false if nothing could go. Hours and transitions never go because something else has
   * filled the disk, since that may last only a minute.
   */
  private boolean evict(boolean mayTakeAny) throws IOException {
    Map<Shelf, Map<String, Long>> byShelf = new HashMap<>();
    Map<String, Long> byOwner = new HashMap<>();
    for (Kind kind : mayTakeAny ? List.of(Kind.values()) : List.of(Kind.BEATS, Kind.MINUTES)) {
      Map<String, Long> bytes = shelf(kind).sealedBytesByOwner();
      byShelf.put(shelf(kind), bytes);
      bytes.forEach((owner, some) -> byOwner.merge(owner, some, Long::sum));
    }
    if (byOwner.isEmpty()) {
      return false;
    }
    String owner = Collections.max(byOwner.entrySet(), Map.Entry.comparingByValue()).getKey();
    Collections.max(
            byShelf.entrySet(),
            Comparator.comparingLong(shelf -> shelf.getValue().getOrDefault(owner, -1L)))
        .getKey()
        .evictOldestOf(owner);
    return true;
  }

  /** Makes the summaries of a log, if it is to have any, and stores them before it is deleted. */
  private final class Summaries implements Shelf.Sealing {
    private final @Nullable Resolution resolution;
    private final List<Entry> made = new ArrayList<>();
    private @Nullable Summariser summariser;
    private String query = "";
    private String owner = "";

    Summaries(@Nullable Resolution resolution) {
      this.resolution = resolution;
    }

    @Override
    public void add(Entry entry) {
      if (resolution == null) {
        return;
      } else if (summariser == null) {
        summariser = new Summariser(resolution, row -> made.add(RowCodec.encode(row, owner)));
      } else if (!entry.key().equals(query)) {
        summariser.finish();
      }
      query = entry.key();
      owner = entry.owner();
      try {
        summariser.add(RowCodec.decode(entry, track -> true));
      } catch (RuntimeException bug) {
        // Otherwise this log could never be sealed, and nor could any after it.
        troubles.note(Troubles.Kind.BUG, bug.toString());
        summariser = null;
      }
    }

    @Override
    public void finish(long periodFromUs) throws IOException {
      if (resolution == null) {
        return;
      } else if (summariser != null) {
        summariser.finish();
      }
      Shelf shelf = shelf(Kind.of(resolution));
      shelf.advanceTo(resolution == Resolution.MINUTE || presentUs == 0 ? periodFromUs : presentUs);
      shelf.append(made);
      shelf.sync();
      if (resolution == Resolution.HOUR) {
        onHours.accept(made);
      }
    }
  }
}
