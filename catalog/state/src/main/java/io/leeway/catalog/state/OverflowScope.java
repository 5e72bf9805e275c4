package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * Says which groups a query's overflow stands for, in a room that does not grow with their number.
 * The server labels of each group are hashed to a slot, and the overflow stands for every group of
 * a slot that is open. The sets never change.
 *
 * @param by the names of those labels
 * @param open the slots in which a group has fired and found no room
 * @param ended the slots that were closed at the overflow's {@link Episode#lastEndUs}, and have not
 *     been opened since
 */
public record OverflowScope(List<String> by, BitSet open, BitSet ended) {
  public static final OverflowScope NONE = new OverflowScope(List.of(), new BitSet(), new BitSet());

  /** There are about twice as many slots as a query can have groups of members. */
  private static final int SLOT_BITS = 11;

  static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  public static OverflowScope of(List<String> by, BitSet open) {
    return new OverflowScope(by, open, new BitSet());
  }

  /**
   * Returns the scope for a query that divides its members by these labels. The roster can change
   * them, and then the slots no longer say which groups have fired.
   */
  public OverflowScope dividedBy(List<String> names) {
    if (names.equals(by)) {
      return this;
    }
    BitSet all = new BitSet();
    all.set(0, 1 << SLOT_BITS, !open.isEmpty());
    return new OverflowScope(names, all, new BitSet());
  }

  /** Catalogs keep the result, so it must be the same in every release. */
  public int slotOf(Map<String, String> group) {
    long hash = 0;
    for (String name : by) {
      hash = (hash + group.getOrDefault(name, "").hashCode()) * GOLDEN_RATIO;
    }
    return (int) (hash >>> (Long.SIZE - SLOT_BITS));
  }

  /** What it adds to a write, in bytes. */
  long size() {
    return (open.length() + ended.length()) / Byte.SIZE
        + by.stream().mapToLong(String::length).sum();
  }

  void write(WireWriter out) {
    out.texts(by).bits(open).bits(ended);
  }

  static OverflowScope read(WireReader in) {
    return new OverflowScope(in.texts(), in.bits(), in.bits());
  }
}
