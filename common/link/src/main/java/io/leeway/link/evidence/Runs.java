package io.leeway.link.evidence;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Encodes a set of small numbers as the lengths of its gaps and runs, or as a bitmap if that is
 * shorter.
 */
final class Runs {
  private Runs() {}

  static void write(BitSet set, WireWriter out) {
    List<Integer> lengths = new ArrayList<>();
    for (int from = 0; from < set.length(); ) {
      int start = set.nextSetBit(from);
      int end = set.nextClearBit(start);
      lengths.add(start - from);
      lengths.add(end - start);
      from = end;
    }
    if (lengths.size() <= set.length() / Byte.SIZE) {
      out.flag(true).list(lengths, (length, to) -> to.unsigned(length));
    } else {
      out.flag(false).bits(set);
    }
  }

  /** Refuses a set that has a number at or above the limit. */
  static BitSet read(WireReader in, int limit) {
    BitSet set = in.flag() ? readRuns(in, limit) : in.bits();
    require(set.length() <= limit, "a set has too large a number");
    return set;
  }

  private static BitSet readRuns(WireReader in, int limit) {
    BitSet set = new BitSet();
    int from = 0;
    boolean isRun = false;
    for (int length : in.list(WireReader::index)) {
      require(length <= limit - from, "a set has too large a number");
      set.set(from, from + length, isRun);
      from += length;
      isRun = !isRun;
    }
    return set;
  }
}
