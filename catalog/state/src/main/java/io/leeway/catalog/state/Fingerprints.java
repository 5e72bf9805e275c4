package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Arrays;

/** A set of hashes, which takes a fifth of the heap that a set of boxed numbers would. */
final class Fingerprints {
  private static final long FREE = 0;

  /** An open hash table, which is at most half full. */
  private long[] slots = new long[2];

  private int size;

  int size() {
    return size;
  }

  boolean contains(long hash) {
    return slots[slotOf(fingerprintOf(hash))] != FREE;
  }

  void add(long hash) {
    if (contains(hash)) {
      return;
    }
    if (2 * ++size > slots.length) {
      long[] old = slots;
      slots = new long[2 * old.length];
      Arrays.stream(old).filter(one -> one != FREE).forEach(this::place);
    }
    place(fingerprintOf(hash));
  }

  private void place(long fingerprint) {
    slots[slotOf(fingerprint)] = fingerprint;
  }

  private int slotOf(long fingerprint) {
    int mask = slots.length - 1;
    int slot = (int) fingerprint & mask;
    while (slots[slot] != FREE && slots[slot] != fingerprint) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private static long fingerprintOf(long hash) {
    return hash == FREE ? 1 : hash;
  }

  /** They are sorted, so that replicas write the same bytes. */
  void write(WireWriter out) {
    out.unsigned(size);
    Arrays.stream(slots).filter(one -> one != FREE).sorted().forEach(out::fixed64);
  }

  static Fingerprints read(WireReader in) {
    Fingerprints read = new Fingerprints();
    for (int left = in.length(); left > 0; left--) {
      read.add(in.fixed64());
    }
    return read;
  }
}
