package io.leeway.server.timeline;

import io.leeway.coordinator.keeper.StepDisk;
import io.leeway.coordinator.keeper.StepRecord;
import io.leeway.protocol.time.StepTimes;
import io.leeway.server.store.Entry;
import io.leeway.server.store.Shelf;
import io.leeway.server.store.SmallFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The folder of steps. It has a shelf for those of short windows, one for the rest, and the {@link
 * StepDisk}'s mark. Nothing is ever evicted from it, since admission limits what it is given.
 *
 * <p>Every call may wait for the disk. One thread appends and reads, and another tidies.
 */
final class StepArchive {
  /** A block of minutes is then mostly in one file. */
  private static final long PERIOD_US = StepTimes.DAY_US / 6;

  /** This is written once a period, since a shelf's files expire by the periods that follow. */
  private static final Entry FILLER = new Entry("", "", 0, 0, new byte[0]);

  private static final Shelf.Sealing UNSUMMED =
      new Shelf.Sealing() {
        @Override
        public void add(Entry entry) {}

        @Override
        public void finish(long periodFromUs) {}
      };

  private final FileChannel lock;
  private final FileStore disk;
  private final SmallFile mark;
  private final long firstMarkUs;
  private final Consumer<String> onDamage;
  private final List<Shelf> briefAndLasting = new ArrayList<>();
  private long tidiedPeriod;

  /** Opens a folder, or makes it. */
  StepArchive(Path folder, Consumer<String> onDamage) throws IOException {
    this.lock = Archive.claim(folder);
    this.mark = new SmallFile(folder.resolve("mark"));
    this.onDamage = onDamage;
    try {
      disk = Files.getFileStore(folder);
      ByteBuffer stored = mark.read();
      firstMarkUs = stored == null ? StepDisk.NO_MARK : stored.getLong();
      briefAndLasting.add(openShelf(folder.resolve("brief"), StepDisk.BRIEF_DAYS));
      briefAndLasting.add(openShelf(folder.resolve("lasting"), StepDisk.MOST_DAYS));
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Returns the mark that it had when it was opened. */
  long firstMarkUs() {
    return firstMarkUs;
  }

  /** Erases the mark if it fails, which takes no room on the disk. */
  void append(List<StepRecord> brief, List<StepRecord> lasting, long nowUs) throws IOException {
    try {
      requireRoom();
      append(briefAndLasting.get(0), brief, nowUs);
      append(briefAndLasting.get(1), lasting, nowUs);
    } catch (IOException | RuntimeException e) {
      mark.withdraw();
      throw e;
    }
  }

  /** Stores steps of a backup durably. It seals them too, so the thread that tidies must call. */
  void restore(boolean isBrief, List<Entry> steps, long nowUs) throws IOException {
    requireRoom();
    shelf(isBrief).advanceTo(nowUs);
    shelf(isBrief).append(steps);
    shelf(isBrief).sync();
    tidy(nowUs);
  }

  Shelf shelf(boolean isBrief) {
    return briefAndLasting.get(isBrief ? 0 : 1);
  }

  /** Stores the mark, once all that has been appended would outlast a loss of power. */
  void setMark(long atUs) throws IOException {
    try {
      for (Shelf shelf : briefAndLasting) {
        shelf.sync();
      }
      writeMark(atUs);
    } catch (IOException e) {
      mark.withdraw();
      throw e;
    }
  }

  /** Stores a mark if there is none. No step may be from that time or later. */
  void replaceErasedMark(long atUs) throws IOException {
    if (!Files.exists(mark.path())) {
      writeMark(atUs);
    }
  }

  private void writeMark(long atUs) throws IOException {
    mark.write(ByteBuffer.allocate(Long.BYTES).putLong(atUs).array());
  }

  /** Reads one shelf. */
  List<StepRecord> read(boolean isBrief, String sequence, long fromUs, long untilUs)
      throws IOException {
    List<StepRecord> found = new ArrayList<>();
    Consumer<Entry> add =
        entry -> found.add(new StepRecord(sequence, entry.fromUs(), entry.body()));
    briefAndLasting
        .get(isBrief ? 0 : 1)
        .read(sequence, Archive.startingIn(fromUs, untilUs, add, onDamage));
    return found;
  }

  /** Seals the logs of earlier periods, and deletes what is too old. */
  void tidy(long nowUs) throws IOException {
    for (Shelf shelf : briefAndLasting) {
      if (nowUs / PERIOD_US != tidiedPeriod) {
        shelf.advanceTo(nowUs);
        shelf.append(List.of(FILLER));
      }
      do {
        shelf.expire();
      } while (shelf.sealNext(UNSUMMED));
    }
    tidiedPeriod = nowUs / PERIOD_US;
  }

  long bytes() {
    return briefAndLasting.stream().mapToLong(Shelf::bytes).sum();
  }

  void close() throws IOException {
    try (lock) {
      for (Shelf shelf : briefAndLasting) {
        shelf.close();
      }
    }
  }

  /** The timeline stops at twice this, so steps are the last history to be given up. */
  private void requireRoom() throws IOException {
    if (disk.getUsableSpace() < Archive.reserveOf(disk.getTotalSpace()) / 4) {
      throw new IOException("it is full");
    }
  }

  private Shelf openShelf(Path path, int daysOfWindows) throws IOException {
    return Shelf.open(
        path,
        PERIOD_US,
        (daysOfWindows + 1) * StepTimes.DAY_US,
        Archive.maxLogBytes(Timeline.DEFAULT_MAX_BYTES, disk.getTotalSpace()) / 2,
        Runtime.getRuntime().maxMemory(),
        onDamage);
  }

  private static void append(Shelf shelf, List<StepRecord> records, long nowUs) throws IOException {
    if (shelf.isBehind()) {
      throw new IOException("it is too slow");
    }
    shelf.advanceTo(nowUs);
    shelf.append(
        records.stream()
            .map(one -> new Entry(one.sequence(), "", one.timeUs(), one.timeUs() + 1, one.body()))
            .toList());
  }
}
