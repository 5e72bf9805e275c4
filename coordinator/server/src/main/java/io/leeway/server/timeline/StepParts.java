package io.leeway.server.timeline;

import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.server.store.Blocks;
import io.leeway.server.store.Entry;
import io.leeway.server.store.Shelf;
import io.leeway.server.timeline.StepBackup.Part;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a folder's steps into the parts of a backup, by shelf, sequence and time. Every coordinator
 * has the same steps, so any of them can go on from another's part. Only one thread may call.
 *
 * <pre>
 * part: | is brief (1) | a block of entries | CRC-32C of those (4) |
 * </pre>
 */
final class StepParts {
  private static final int PART_BYTES = 2 << 20;

  /** To list a shelf's sequences reads the index of every file, so the parts share one list. */
  private static final long LISTING_US = 60_000_000;

  /** Where a part begins. */
  private record Place(boolean isBrief, long fromUs, String sequence) {
    static Place first(boolean isBrief) {
      return new Place(isBrief, 0, "");
    }

    static Place parse(String text) {
      if (!text.matches("(brief|lasting),\\d{1,18},.{0,100}")) {
        throw new IllegalArgumentException("give \"from\" as the \"next\" of the part before");
      }
      String[] fields = text.split(",", 3);
      return new Place(fields[0].equals("brief"), Long.parseLong(fields[1]), fields[2]);
    }

    String text() {
      return (isBrief ? "brief," : "lasting,") + fromUs + "," + sequence;
    }
  }

  private record Listing(boolean isBrief, long atUs, NavigableSet<String> sequences) {}

  /** The entries of a part that has been read back. */
  record Contents(boolean isBrief, List<Entry> entries) {
    static Contents of(byte[] part) {
      int length = part.length - Integer.BYTES;
      try {
        if (length > 0 && ByteBuffer.wrap(part).getInt(length) == checksumOf(part, length)) {
          return new Contents(part[0] != 0, Blocks.unpack(ByteBuffer.wrap(part, 1, length - 1)));
        }
      } catch (MalformedMessageException e) {
        throw new IllegalArgumentException("these steps cannot be read: " + e.getMessage(), e);
      }
      throw new IllegalArgumentException("these steps are damaged");
    }

    byte[] toBytes() {
      byte[] block = Blocks.pack(entries);
      ByteBuffer part = ByteBuffer.allocate(1 + block.length + Integer.BYTES);
      part.put((byte) (isBrief ? 1 : 0)).put(block);
      return part.putInt(checksumOf(part.array(), part.position())).array();
    }

    private static int checksumOf(byte[] bytes, int length) {
      CRC32C checksum = new CRC32C();
      checksum.update(bytes, 0, length);
      return (int) checksum.getValue();
    }
  }

  /** Keeps the earliest of a sequence's entries from an instant on, as far as there is room. */
  private final class Earliest implements Entry.Visitor {
    private final NavigableMap<Long, Set<Entry>> byTime = new TreeMap<>();
    private final long sinceUs;
    private long cutUs = Long.MAX_VALUE;
    private long room;

    Earliest(long sinceUs, long room) {
      this.sinceUs = sinceUs;
      this.room = room;
    }

    @Override
    public boolean wants(long fromUs, long untilUs) {
      return untilUs > sinceUs && fromUs < cutUs;
    }

    @Override
    public void visit(Entry entry) {
      if (wants(entry.fromUs(), entry.untilUs())
          && byTime.computeIfAbsent(entry.fromUs(), first -> new LinkedHashSet<>()).add(entry)) {
        room -= entry.bytes();
      }
      while (room < 0 && byTime.size() > 1) {
        Map.Entry<Long, Set<Entry>> latest = byTime.pollLastEntry();
        cutUs = latest.getKey();
        room += latest.getValue().stream().mapToLong(Entry::bytes).sum();
      }
    }

    @Override
    public void onDamage(String file) {
      onDamage.accept(file);
    }
  }

  private final Consumer<String> onDamage;
  private @Nullable Listing listing;

  StepParts(Consumer<String> onDamage) {
    this.onDamage = onDamage;
  }

  /** Returns the part that begins at a place, or the first for null. */
  Part read(StepArchive archive, @Nullable String from) throws IOException {
    Place place = from == null ? Place.first(/* isBrief= */ false) : Place.parse(from);
    Shelf shelf = archive.shelf(place.isBrief);
    listing = from == null ? null : listing;
    List<Entry> found = new ArrayList<>();
    long room = PART_BYTES;
    for (String sequence : sequencesOf(shelf, place.isBrief).tailSet(place.sequence, true)) {
      if (room <= 0) {
        return partOf(place, found, new Place(place.isBrief, 0, sequence));
      }
      Earliest some = new Earliest(sequence.equals(place.sequence) ? place.fromUs : 0, room);
      shelf.read(sequence, some);
      some.byTime.values().forEach(found::addAll);
      room = some.room;
      if (some.cutUs != Long.MAX_VALUE) {
        return partOf(place, found, new Place(place.isBrief, some.cutUs, sequence));
      }
    }
    return partOf(place, found, place.isBrief ? null : Place.first(/* isBrief= */ true));
  }

  /** Stores the entries that the folder lacks, so that a repeated restore takes no more room. */
  void store(StepArchive archive, Contents part, long nowUs) throws IOException {
    archive.restore(
        part.isBrief, Archive.newAmong(archive.shelf(part.isBrief), part.entries, onDamage), nowUs);
  }

  private static Part partOf(Place place, List<Entry> found, @Nullable Place next) {
    return new Part(
        found.isEmpty() ? null : new Contents(place.isBrief, found).toBytes(),
        next == null ? null : next.text(),
        /* lacksSome= */ false,
        /* lostSteps= */ 0);
  }

  private NavigableSet<String> sequencesOf(Shelf shelf, boolean isBrief) throws IOException {
    long nowUs = Clock.SYSTEM.monotonicUs();
    if (listing == null || listing.isBrief != isBrief || nowUs - listing.atUs > LISTING_US) {
      NavigableSet<String> sequences = new TreeSet<>(shelf.keys(new Earliest(0, 0)));
      // The filler of each period has no name.
      sequences.remove("");
      listing = new Listing(isBrief, nowUs, sequences);
    }
    return listing.sequences;
  }
}
