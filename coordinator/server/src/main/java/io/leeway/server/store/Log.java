package io.leeway.server.store;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import io.leeway.server.store.CheckedFile.Place;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A file of entries in order of arrival, one to a record. Its index is in memory, under a lock that
 * is never held while waiting for the disk.
 */
final class Log implements Segment {
  private static final int NUMBERS_PER_ENTRY = 3;

  private record Found(Place place, long fromUs) {}

  private final CheckedFile file;

  /** For each entry: its offset and length in one number, its start, and its end. */
  private final Map<String, LongArrayList> index = new HashMap<>();

  private int entries;
  private long fromUs = Long.MAX_VALUE;
  private long untilUs = Long.MIN_VALUE;

  Log(CheckedFile file) {
    this.file = file;
  }

  static Log recover(CheckedFile file, Consumer<String> onDamage) throws IOException {
    Log log = new Log(file);
    if (file.recover((place, bytes) -> log.note(WireReader.decode(bytes, Entry::read), place))) {
      onDamage.accept(file.path().toString());
    }
    return log;
  }

  void append(List<Entry> added) throws IOException {
    List<Place> places = new ArrayList<>(added.size());
    WireWriter out = new WireWriter();
    for (Entry entry : added) {
      entry.write(out.clear());
      places.add(file.add(out.toBytes()));
    }
    file.flush();
    for (int i = 0; i < added.size(); i++) {
      note(added.get(i), places.get(i));
    }
  }

  synchronized int entries() {
    return entries;
  }

  @Override
  public CheckedFile file() {
    return file;
  }

  @Override
  public synchronized boolean isWantedBy(Entry.Visitor visitor) {
    return entries > 0 && visitor.wants(fromUs, untilUs);
  }

  @Override
  public synchronized List<String> keys(Entry.Visitor visitor) {
    return List.copyOf(index.keySet());
  }

  @Override
  public void read(String key, Entry.Visitor visitor) throws IOException {
    long[] numbers = numbersOf(key);
    List<Found> wanted = new ArrayList<>();
    for (int at = 0; at < numbers.length; at += NUMBERS_PER_ENTRY) {
      if (visitor.wants(numbers[at + 1], numbers[at + 2])) {
        wanted.add(new Found(new Place(numbers[at] >>> 32, (int) numbers[at]), numbers[at + 1]));
      }
    }
    wanted.sort(Comparator.comparingLong(Found::fromUs));
    for (Found found : wanted) {
      ByteBuffer bytes = file.read(found.place);
      if (bytes == null) {
        visitor.onDamage(file.path().toString());
      } else {
        visitor.visit(WireReader.decode(bytes, Entry::read));
      }
    }
  }

  private synchronized long[] numbersOf(String key) {
    LongArrayList numbers = index.get(key);
    return numbers == null ? new long[0] : numbers.toLongArray();
  }

  private synchronized void note(Entry entry, Place place) {
    LongArrayList numbers = index.computeIfAbsent(entry.key(), first -> new LongArrayList(0));
    numbers.add(place.offset() << 32 | place.length());
    numbers.add(entry.fromUs());
    numbers.add(entry.untilUs());
    entries++;
    fromUs = Math.min(fromUs, entry.fromUs());
    untilUs = Math.max(untilUs, entry.untilUs());
  }
}
