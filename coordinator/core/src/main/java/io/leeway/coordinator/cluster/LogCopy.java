package io.leeway.coordinator.cluster;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.Fingerprints;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Merges the entries that come from the log with those that come from peers, so that each is
 * applied once and in order. It keeps the latest ones for peers that lack them.
 */
final class LogCopy {
  /** A peer that is further behind must read the log itself, since no snapshot is passed on. */
  private static final long MAX_KEPT_BYTES = 16 << 20;

  /** An entry takes about this much memory besides its own bytes. */
  private static final int BYTES_PER_ENTRY = 80;

  /** A peer that is further behind cannot be told from one that has read another history. */
  private static final int MAX_FINGERPRINTS = 16_384;

  private final NavigableMap<Long, byte[]> kept = new TreeMap<>();

  /** The latest entries' fingerprints, by index. */
  private final NavigableMap<Long, Long> fingerprints = new TreeMap<>();

  /** The fingerprints of the entries that came from peers, and that the log has yet to deliver. */
  private final Deque<Long> unchecked = new ArrayDeque<>();

  private long keptBytes;
  private long index;

  /** Returns the index of the last entry that has been applied. */
  long index() {
    return index;
  }

  /** Returns whether some entry has come only from a peer. */
  boolean isAheadOfTheLog() {
    return !unchecked.isEmpty();
  }

  /** Returns the index of the last entry that the log itself has delivered. */
  long checkedIndex() {
    return index - unchecked.size();
  }

  long fingerprintAt(long entryIndex) {
    return fingerprints.getOrDefault(entryIndex, Fingerprints.UNKNOWN);
  }

  /** Returns whether this copy is sure to have all of another that ends with this entry. */
  boolean includes(long entryIndex, long fingerprint) {
    return entryIndex == 0
        || (fingerprint != Fingerprints.UNKNOWN && fingerprint == fingerprintAt(entryIndex));
  }

  /** Returns whether this copy is sure to have another entry at an index. */
  boolean contradicts(long entryIndex, long fingerprint) {
    long own =
        entryIndex > checkedIndex() && entryIndex <= index
            ? unchecked.stream().skip(entryIndex - checkedIndex() - 1).findFirst().orElseThrow()
            : fingerprintAt(entryIndex);
    return own != Fingerprints.UNKNOWN && fingerprint != Fingerprints.UNKNOWN && own != fingerprint;
  }

  /** Takes an entry that a peer has sent, and returns whether it is to be applied. */
  boolean takeFromPeer(long entryIndex, byte[] entry) {
    if (entryIndex != index + 1) {
      return false;
    }
    append(entry);
    unchecked.add(fingerprintAt(index));
    return true;
  }

  /** Takes the log's next entry, which must not have been applied. */
  void append(byte[] entry) {
    kept.put(++index, entry);
    remember(Fingerprints.of(entry));
    keptBytes += entry.length + BYTES_PER_ENTRY;
    while (keptBytes > MAX_KEPT_BYTES) {
      forgetUpTo(kept.firstKey());
    }
  }

  /** Takes the log's next entry, and returns whether it is the one that a peer has sent. */
  boolean check(byte[] entry) {
    return unchecked.remove() == Fingerprints.of(entry);
  }

  /** Takes the index of the log's snapshot, and returns whether that is to be applied. */
  boolean takeSnapshot(long snapshotIndex, long fingerprint) {
    while (unchecked.size() > Math.max(0, index - snapshotIndex)) {
      unchecked.remove();
    }
    if (snapshotIndex <= index) {
      return false;
    }
    forgetUpTo(index);
    index = snapshotIndex;
    remember(fingerprint);
    return true;
  }

  private void remember(long fingerprintOfLast) {
    fingerprints.put(index, fingerprintOfLast);
    if (fingerprints.size() > MAX_FINGERPRINTS) {
      fingerprints.pollFirstEntry();
    }
  }

  /** Returns some of the entries that follow an index, or none if the first is not kept. */
  List<byte[]> after(long afterIndex) {
    List<byte[]> entries = new ArrayList<>();
    long bytes = 0;
    for (byte[] entry = kept.get(afterIndex + 1);
        entry != null && bytes + entry.length <= CatalogLog.MAX_ENTRY_BYTES;
        entry = kept.get(afterIndex + 1 + entries.size())) {
      entries.add(entry);
      bytes += entry.length;
    }
    return entries;
  }

  void forgetUpTo(long lastIndex) {
    while (!kept.isEmpty() && kept.firstKey() <= lastIndex) {
      keptBytes -= requireNonNull(kept.pollFirstEntry()).getValue().length + BYTES_PER_ENTRY;
    }
  }
}
