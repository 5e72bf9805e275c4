package io.leeway.coordinator.evidence;

import static java.util.Comparator.comparingLong;

import io.leeway.coordinator.evidence.Partial.Entry;
import io.leeway.link.Frame;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps an instant's keys within one frame. Each zone's keys have a limit, but a coordinator may
 * own any number of zones.
 */
final class PartialRoom {
  /** The other half of a frame is for the small entries and the zones. */
  private static final int MAX_BYTES = Frame.MAX_BYTES / 2;

  private static final int MOST_BYTES_PER_CHARACTER = 3;
  private static final int MOST_BYTES_PER_VALUE = 40;

  /** An entry whose keys surely take no more than this is small, and always has room. */
  private static final int SMALL_BYTES = 400;

  private record Large(ResolvedTerm term, Entry entry, long mostBytes) {}

  private final Map<Long, Large> byTerm = new LinkedHashMap<>();
  private long mostBytesInAll;

  /** Notes an entry, in place of any earlier one of its term. */
  void put(ResolvedTerm term, Entry entry) {
    long mostBytes = 0;
    for (KeyedValue value : entry.summary().values().listed()) {
      mostBytes += MOST_BYTES_PER_VALUE + (long) MOST_BYTES_PER_CHARACTER * value.key().length();
    }
    Large earlier = byTerm.isEmpty() ? null : byTerm.remove(entry.term());
    mostBytesInAll -= earlier == null ? 0 : earlier.mostBytes();
    if (mostBytes > SMALL_BYTES) {
      byTerm.put(entry.term(), new Large(term, entry, mostBytes));
      mostBytesInAll += mostBytes;
    }
  }

  /** Returns the terms that do not fit beside those with smaller entries. */
  List<ResolvedTerm> overflow() {
    if (mostBytesInAll <= MAX_BYTES) {
      return List.of();
    }
    List<ResolvedTerm> overflow = new ArrayList<>();
    WireWriter out = new WireWriter();
    for (Large large : byTerm.values().stream().sorted(comparingLong(Large::mostBytes)).toList()) {
      if (out.size() > MAX_BYTES) {
        overflow.add(large.term());
      } else {
        large.entry().write(out);
      }
    }
    return overflow;
  }
}
