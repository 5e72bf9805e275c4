package io.leeway.coordinator.evidence;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Some rows of a partial, on their way to another thread. That thread keeps a mirror of each
 * sender's table of keys, and a parcel brings only the keys that are new. So the rows keep their
 * numbers, and neither thread looks a key up at each beat.
 */
public final class SummaryParcel {
  /** Packs the parcels for one thread, which must unpack every one, in order. */
  public static final class Packer {
    private record Mirrored(KeyTable table, int keys) {}

    private final Map<String, Mirrored> bySender = new HashMap<>();
    private long packed;

    public SummaryParcel pack(String sender, Summaries summaries, IntPredicate wanted) {
      // Coordinators come and go, so the tables of those that have gone are dropped in the end.
      boolean isFirst = ++packed % PARCELS_PER_START == 0;
      if (isFirst) {
        bySender.clear();
      }
      KeyTable table = summaries.values().keys();
      Mirrored before = bySender.put(sender, new Mirrored(table, table.size()));
      int known = before == null || before.table() != table ? 1 : before.keys();
      Key[] added = new Key[table.size() - known];
      Arrays.setAll(added, index -> table.key(known + index));
      Summaries rows = summaries.only(wanted);
      rows.values().nameKeysBy(new KeyTable());
      return new SummaryParcel(sender, isFirst, known, added, rows);
    }
  }

  /** Keeps the mirrors of the thread that receives the parcels. */
  public static final class Unpacker {
    private final Map<String, KeyTable> bySender = new HashMap<>();

    public Summaries unpack(SummaryParcel parcel) {
      if (parcel.isFirst) {
        bySender.clear();
      }
      KeyTable mirror = parcel.known == 1 ? new KeyTable() : bySender.get(parcel.sender);
      if (mirror == null || mirror.size() != parcel.known) {
        throw new IllegalStateException("a parcel from " + parcel.sender + " was lost");
      }
      for (Key key : parcel.added) {
        mirror.numberOf(key);
      }
      bySender.put(parcel.sender, mirror);
      parcel.rows.values().nameKeysBy(mirror);
      return parcel.rows;
    }
  }

  private static final int PARCELS_PER_START = 10_000;

  private final String sender;
  private final boolean isFirst;

  /** How many keys the mirror has already. Every table begins with one. */
  private final int known;

  private final Key[] added;
  private final Summaries rows;

  private SummaryParcel(String sender, boolean isFirst, int known, Key[] added, Summaries rows) {
    this.sender = sender;
    this.isFirst = isFirst;
    this.known = known;
    this.added = added;
    this.rows = rows;
  }
}
