package io.leeway.catalog.state;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Says when to replace the log by a snapshot: when it has grown by so many entries or bytes.
 * ZooKeeper holds the whole log in memory.
 *
 * <p>Every coordinator counts from the same snapshots, so they find the same entries to be due. The
 * snapshot is left to that entry's proposer, so that they do not all write it.
 */
final class Compaction {
  private static final int MIN_ENTRIES = 500;
  private static final int MAX_ENTRIES = 20_000;

  /**
   * A coordinator that starts takes about as long to read one entry as so many of a snapshot's
   * sources, queries and writes.
   */
  private static final int ITEMS_PER_ENTRY = 10;

  private static final long MAX_BYTES = 8 << 20;

  /** A large fleet has a large snapshot, which is not worth writing as often. */
  private static final long MORE_BYTES_PER_SOURCE = 32;

  /** An entry may come back more than once, or after its writes were given up on. */
  private static final int TICKETS_KEPT = 64;

  private final Deque<Long> ownTickets = new ArrayDeque<>();
  private int entries;
  private long bytes;

  void onProposed(long ticket) {
    ownTickets.addLast(ticket);
    if (ownTickets.size() > TICKETS_KEPT) {
      ownTickets.removeFirst();
    }
  }

  void onSnapshot() {
    entries = 0;
    bytes = 0;
  }

  /** Returns whether this coordinator is to offer a snapshot as of this entry. */
  boolean onEntry(long ticket, int entryBytes, Catalog catalog) {
    entries++;
    bytes += entryBytes;
    long items = catalog.rosters().sources() + catalog.queries().size() + catalog.writeSequence();
    long dueEntries = Math.max(MIN_ENTRIES, Math.min(MAX_ENTRIES, items / ITEMS_PER_ENTRY));
    long dueBytes = MAX_BYTES + MORE_BYTES_PER_SOURCE * catalog.rosters().sources();
    if (entries < dueEntries && bytes < dueBytes) {
      return false;
    }
    onSnapshot();
    return ownTickets.contains(ticket);
  }
}
