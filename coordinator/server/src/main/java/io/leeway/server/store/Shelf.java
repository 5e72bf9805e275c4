package io.leeway.server.store;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A folder of entries that are kept for a number of periods. Entries are appended to a {@link Log},
 * which is closed when its period ends or it is full, and is then sealed as a {@link Table}. A
 * file's name is its serial number, and the number of its period since 1970.
 *
 * <p>Any thread may append or read. Only one may seal, expire and evict.
 */
public final class Shelf {
  private static final Pattern NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})\\.(log|table|tmp)");

  /** A log's index then takes about a hundredth of the heap. */
  private static final long HEAP_BYTES_PER_ENTRY = 3_000;

  private static final int MAX_UNSEALED_LOGS = 3;
  private static final long MAX_LOG_BYTES = 1 << 30;

  /** Is shown the entries of a log that is being sealed, by key and then by time. */
  public interface Sealing {
    void add(Entry entry);

    /** Is called before the log is deleted. If it fails, the log is sealed again later. */
    void finish(long periodFromUs) throws IOException;
  }

  private record Stored(long serial, long period, Segment segment) {}

  private interface Step<T> {
    void accept(T item) throws IOException;
  }

  private final Path folder;
  private final long periodUs;
  private final long keptUs;
  private final long maxLogBytes;
  private final long maxLogEntries;
  private final Consumer<String> onDamage;
  private final NavigableMap<Long, Stored> files = new ConcurrentSkipListMap<>();

  // These change only under this object's lock, which is held while appending.
  private volatile @Nullable Log open;
  private long period;
  private long lastSerial;

  private Shelf(
      Path folder,
      long periodUs,
      long keptUs,
      long maxLogBytes,
      long heapBytes,
      Consumer<String> onDamage) {
    this.maxLogEntries = heapBytes / HEAP_BYTES_PER_ENTRY;
    this.folder = folder;
    this.periodUs = periodUs;
    this.keptUs = keptUs;
    this.maxLogBytes = Math.min(maxLogBytes, MAX_LOG_BYTES);
    this.onDamage = onDamage;
  }

  /**
   * Opens a folder, or makes it.
   *
   * @param onDamage is told the name of each file of which some or all cannot be read
   */
  public static Shelf open(
      Path folder,
      long periodUs,
      long keptUs,
      long maxLogBytes,
      long heapBytes,
      Consumer<String> onDamage)
      throws IOException {
    Shelf shelf = new Shelf(folder, periodUs, keptUs, maxLogBytes, heapBytes, onDamage);
    try (Stream<Path> paths = Files.list(Files.createDirectories(folder))) {
      for (Path path : paths.sorted().toList()) {
        shelf.load(path);
      }
    }
    if (!shelf.files.isEmpty()) {
      Stored last = shelf.files.lastEntry().getValue();
      shelf.period = last.period;
      shelf.open = last.segment instanceof Log log ? log : null;
    }
    return shelf;
  }

  /** Closes the open log if an instant is in a later period, or the clock has been set back. */
  public synchronized void advanceTo(long nowUs) {
    long present = Math.max(0, nowUs / periodUs);
    if (present > period || present < period - 1) {
      period = present;
      open = null;
    }
  }

  public synchronized void append(List<Entry> entries) throws IOException {
    if (entries.isEmpty()) {
      return;
    }
    Log log = open;
    if (log == null) {
      Files.createDirectories(folder);
      log = new Log(CheckedFile.create(pathOf(++lastSerial, period, "log")));
      open = log;
      files.put(lastSerial, new Stored(lastSerial, period, log));
    }
    log.append(entries);
    if (log.file().size() >= maxLogBytes || log.entries() >= maxLogEntries) {
      open = null;
    }
  }

  /** Waits until what has been appended would outlast a loss of power. */
  public void sync() throws IOException {
    for (Stored stored : files.values()) {
      if (stored.segment instanceof Log log) {
        log.file().sync();
      }
    }
  }

  /** Returns the keys that may have entries which the visitor wants. It is shown none of them. */
  public Set<String> keys(Entry.Visitor visitor) throws IOException {
    Set<String> keys = new HashSet<>();
    forEachWanted(visitor, segment -> keys.addAll(segment.keys(visitor)));
    return keys;
  }

  /** Shows a key's entries, the oldest file's first. A few may be shown twice. */
  public void read(String key, Entry.Visitor visitor) throws IOException {
    forEachWanted(visitor, segment -> segment.read(key, visitor));
  }

  /** Seals the oldest closed log, and returns whether there was one. */
  public boolean sealNext(Sealing sealing) throws IOException {
    Stored closed =
        files.values().stream()
            .filter(stored -> stored.segment instanceof Log && stored.segment != open)
            .findFirst()
            .orElse(null);
    if (closed != null) {
      replace(
          closed,
          table -> {
            copy(closed.segment, table, sealing);
            sealing.finish(closed.period * periodUs);
          });
    }
    return closed != null;
  }

  /**
   * Deletes the tables that are too old. It counts the periods that have files, and reads no clock,
   * so a clock that jumps ahead by years costs one period.
   */
  public void expire() throws IOException {
    Set<Long> periods = new HashSet<>();
    for (Stored stored : files.descendingMap().values()) {
      periods.add(stored.period);
      if (periods.size() > keptUs / periodUs + 1 && stored.segment instanceof Table) {
        delete(stored);
      }
    }
  }

  /** Returns whether so many entries wait to be sealed that more would take too much memory. */
  public boolean isBehind() {
    long unsealed = 0;
    for (Stored stored : files.values()) {
      unsealed += stored.segment instanceof Log log ? log.entries() : 0;
    }
    return unsealed > MAX_UNSEALED_LOGS * maxLogEntries;
  }

  public long bytes() {
    return files.values().stream().mapToLong(stored -> stored.segment.file().size()).sum();
  }

  /** Returns what {@link #evictOldestOf} could free of each owner's. */
  public Map<String, Long> sealedBytesByOwner() {
    Map<String, Long> all = new HashMap<>();
    for (Stored stored : files.values()) {
      if (stored.segment instanceof Table table) {
        table.bytesByOwner().forEach((owner, bytes) -> all.merge(owner, bytes, Long::sum));
      }
    }
    return all;
  }

  /** Takes an owner's entries out of the oldest table that has any. */
  public void evictOldestOf(String owner) throws IOException {
    for (Stored stored : files.values()) {
      if (stored.segment instanceof Table table && table.bytesByOwner().containsKey(owner)) {
        // A disk that has no room for the copy can be relieved only of the whole table.
        if (table.bytesByOwner().size() == 1
            || Files.getFileStore(folder).getUsableSpace() < table.file().size()) {
          delete(stored);
        } else {
          replace(stored, copy -> table.copyWithout(owner, copy, onDamage));
        }
        return;
      }
    }
  }

  public void close() throws IOException {
    for (Stored stored : files.values()) {
      stored.segment.file().close();
    }
  }

  private void load(Path path) throws IOException {
    Matcher name = NAME.matcher(path.getFileName().toString());
    if (!name.matches()) {
      return;
    }
    long serial = Long.parseLong(name.group(1));
    long ofPeriod = Long.parseLong(name.group(2));
    boolean isLog = name.group(3).equals("log");
    lastSerial = Math.max(lastSerial, serial);
    try {
      if (name.group(3).equals("tmp")
          || (isLog && Files.exists(pathOf(serial, ofPeriod, "table")))
          || (isLog && Files.size(path) == 0)) {
        Files.delete(path);
        return;
      }
      CheckedFile file = CheckedFile.open(path);
      // An entry may be filed in the period after its own.
      Spans.Span covered = new Spans.Span((ofPeriod - 1) * periodUs, (ofPeriod + 1) * periodUs);
      Segment segment;
      if (!file.isOfThisVersion()) {
        onDamage.accept(path.toString());
        segment = Table.unreadable(file, covered);
      } else {
        segment = isLog ? Log.recover(file, onDamage) : Table.open(file, covered, onDamage);
      }
      files.put(serial, new Stored(serial, ofPeriod, segment));
    } catch (IOException e) {
      onDamage.accept(path.toString());
    }
  }

  private void forEachWanted(Entry.Visitor visitor, Step<Segment> step) throws IOException {
    for (Long serial : files.keySet()) {
      for (Stored stored = files.get(serial); stored != null; ) {
        try {
          if (stored.segment.isWantedBy(visitor)) {
            step.accept(stored.segment);
          }
          break;
        } catch (ClosedChannelException e) {
          // The file has just been replaced or deleted, unless the whole shelf is closed.
          if (stored.equals(files.get(serial))) {
            throw e;
          }
          stored = files.get(serial);
        } catch (IOException e) {
          visitor.onDamage(stored.segment.file().path().toString());
          break;
        }
      }
    }
  }

  private void copy(Segment log, Table.Writer table, Sealing sealing) throws IOException {
    Entry.Visitor copier =
        new Entry.Visitor() {
          @Override
          public boolean wants(long fromUs, long untilUs) {
            return true;
          }

          @Override
          public void visit(Entry entry) {
            try {
              table.add(entry);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            sealing.add(entry);
          }

          @Override
          public void onDamage(String file) {
            onDamage.accept(file);
          }
        };
    try {
      for (String key : new TreeSet<>(log.keys(copier))) {
        log.read(key, copier);
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Puts a new table in a file's place. After a crash there is the one or the other. */
  private void replace(Stored old, Step<Table.Writer> fill) throws IOException {
    Path path = pathOf(old.serial, old.period, "table");
    Files.createDirectories(folder);
    CheckedFile file = CheckedFile.create(pathOf(old.serial, old.period, "tmp"));
    try {
      Table.Writer writer = new Table.Writer(file);
      fill.accept(writer);
      Table table = writer.finish();
      file.moveTo(path);
      files.put(old.serial, new Stored(old.serial, old.period, table));
    } catch (IOException | RuntimeException e) {
      file.delete();
      throw e;
    }
    old.segment.file().close();
    try (FileChannel directory = FileChannel.open(folder, READ)) {
      directory.force(true);
    }
    if (old.segment instanceof Log log) {
      log.file().delete();
    }
  }

  private void delete(Stored stored) throws IOException {
    files.remove(stored.serial);
    stored.segment.file().delete();
  }

  private Path pathOf(long serial, long ofPeriod, String kind) {
    return folder.resolve("%08d-%d.%s".formatted(serial, ofPeriod, kind));
  }
}
