package io.leeway.model.keyed;

import io.leeway.protocol.keyed.FloatGrid;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes the totals that a {@link Listing} asks for, and bounds the others together. */
final class Lister {
  private final Totals totals;

  /** Holds first the slots that may be listed, and then those that are, the foremost first. */
  private final IntArrayList slots = new IntArrayList();

  /** The slots that are listed besides the leaders, wherever they are placed. */
  private final BitSet wanted = new BitSet();

  private final BitSet steady = new BitSet();
  private final BitSet listed = new BitSet();
  private final Set<String> servers = new ObjectOpenHashSet<>();
  private final IntComparator byPlace = this::comparePlaces;
  private final IntComparator byKey = this::compareKeys;
  private long[] packed = {};

  Lister(Totals totals) {
    this.totals = totals;
  }

  /** Writes a row whose keys have no more than this weight. */
  void write(Listing listing, int @Nullable [] wantedKeys, int room, Rows into, int row) {
    boolean namesServers =
        totals.combination().keepsServersApart() && listing.leaders() >= Listing.LONG;
    findWanted(listing, wantedKeys);
    slots.clear();
    steady.clear();
    if (namesServers) {
      gatherAll(listing.leaders() >= Listing.STEADY ? Listing.LONG : 0);
    } else {
      gatherLeadersAndWanted(listing);
    }
    sortByPlace();
    choose(listing, namesServers, room);
    writeListed(listing.valueBits(), into);
    closeWithOthers(into, row);
  }

  /**
   * Where servers are kept apart, a new key would be listed as absent although the rest may have
   * it.
   */
  private void findWanted(Listing listing, int @Nullable [] wantedKeys) {
    wanted.clear();
    KeyTable keys = totals.keys();
    boolean mayOpen = !totals.combination().keepsServersApart();
    if (wantedKeys == null) {
      listing
          .wanted()
          .forEach(
              key ->
                  wanted.set(
                      mayOpen ? totals.slotOf(keys.numberOf(key)) : totals.find(keys.find(key))));
    } else {
      for (int key : wantedKeys) {
        wanted.set(mayOpen ? totals.slotOf(key) : totals.find(key));
      }
    }
    wanted.clear(Totals.REST);
  }

  private void gatherAll(int firstKeys) {
    for (int slot = 1; slot <= totals.size(); slot++) {
      if (totals.possibly(slot) > 0) {
        slots.add(slot);
      }
    }
    for (int index = Foremost.moveToFront(slots, firstKeys, byKey) - 1; index >= 0; index--) {
      steady.set(slots.getInt(index));
    }
  }

  private void gatherLeadersAndWanted(Listing listing) {
    for (int slot = 1; slot <= totals.size(); slot++) {
      if (!wanted.get(slot) && isInWindow(slot, listing)) {
        slots.add(slot);
      }
    }
    slots.size(Foremost.moveToFront(slots, listing.leaders(), byPlace));
    for (int slot = wanted.nextSetBit(0); slot >= 0; slot = wanted.nextSetBit(slot + 1)) {
      slots.add(slot);
    }
  }

  /**
   * Sorts plain numbers that have a place in their upper half and a slot in their lower, which is
   * several times as quick as asking a comparator. That settles only the places that are too close.
   */
  private void sortByPlace() {
    int count = slots.size();
    int[] all = slots.elements();
    packed = LongArrays.grow(packed, count, 0);
    for (int index = 0; index < count; index++) {
      int bits = Float.floatToRawIntBits((float) placeOf(all[index]) + 0f);
      packed[index] =
          (long) (bits < 0 ? bits ^ Integer.MAX_VALUE : bits) << Integer.SIZE | all[index];
    }
    Arrays.sort(packed, 0, count);
    for (int index = 0, tiedFrom = 0; index < count; index++) {
      all[index] = (int) packed[index];
      if (index + 1 == count || (packed[index] ^ packed[index + 1]) >> Integer.SIZE != 0) {
        if (index > tiedFrom) {
          IntArrays.quickSort(all, tiedFrom, index + 1, byPlace);
        }
        tiedFrom = index + 1;
      }
    }
  }

  /** Returns whether a key is the first of its server, which is among the first so many. */
  private boolean addServer(Key key, int most) {
    return !key.values().isEmpty() && servers.size() < most && servers.add(key.values().get(0));
  }

  private void choose(Listing listing, boolean namesServers, int room) {
    listed.clear();
    servers.clear();
    int leadersLeft = listing.leaders();
    long weight = 0;
    int count = 0;
    for (int index = 0; index < slots.size(); index++) {
      int slot = slots.getInt(index);
      boolean isServersFirst = namesServers && addServer(totals.keyOf(slot), listing.leaders());
      boolean isChosen =
          wanted.get(slot)
              || (isInWindow(slot, listing) && (leadersLeft-- > 0 || isServersFirst))
              || steady.get(slot);
      long withKey = weight + KeyedSummary.weightOf(totals.keys(), totals.key(slot));
      if (isChosen && withKey <= room && KeyedSummary.canList(count + 1, withKey)) {
        weight = withKey;
        listed.set(slot);
        slots.set(count++, slot);
      }
    }
    slots.size(count);
  }

  /**
   * Below a double's precision the values are rounded outwards, and given like numbers of holders,
   * which halves their size on the wire.
   */
  private void writeListed(int bits, Rows into) {
    FloatGrid grid = FloatGrid.of(bits);
    int mostHolders = 0;
    for (int index = 0; index < slots.size(); index++) {
      mostHolders = Math.max(mostHolders, totals.possibly(slots.getInt(index)));
    }
    for (int index = 0; index < slots.size(); index++) {
      int slot = slots.getInt(index);
      if (bits == FloatGrid.BITS_OF_A_DOUBLE || totals.possibly(slot) == 0) {
        totals.write(slot, into);
      } else {
        into.add(
            into.keys().numberOf(totals.keys(), totals.key(slot)),
            grid.valueAt(grid.floor(totals.lo(slot))),
            grid.valueAt(grid.ceiling(totals.hi(slot))),
            Math.min(1, totals.surely(slot)),
            mostHolders);
      }
    }
  }

  private void closeWithOthers(Rows into, int row) {
    double lo = Double.POSITIVE_INFINITY;
    double hi = Double.NEGATIVE_INFINITY;
    int holders = 0;
    for (int slot = Totals.REST; slot <= totals.size(); slot++) {
      if (!listed.get(slot) && totals.possibly(slot) > 0) {
        lo = Math.min(lo, totals.lo(slot));
        hi = Math.max(hi, totals.hi(slot));
        holders = Math.max(holders, totals.possibly(slot));
      }
    }
    into.close(row, lo, hi, holders);
  }

  private boolean isInWindow(int slot, Listing listing) {
    return totals.combination() == Combination.DISTRIBUTION
        || listing.reaches(totals.lo(slot), totals.hi(slot));
  }

  private double placeOf(int slot) {
    return totals.combination().placeOf(totals.lo(slot), totals.hi(slot));
  }

  private int comparePlaces(int one, int other) {
    return Foremost.compare(placeOf(one), one, placeOf(other), other);
  }

  private int compareKeys(int one, int other) {
    return totals.keyOf(one).compareTo(totals.keyOf(other));
  }
}
