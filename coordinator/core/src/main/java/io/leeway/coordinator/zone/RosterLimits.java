package io.leeway.coordinator.zone;

import io.leeway.catalog.state.Catalog;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the heap that relays can take at every coordinator by enrolling sources, in one zone and
 * in all together. It goes by the roster, so neither a restart nor a move of the zone gives a relay
 * any more.
 */
final class RosterLimits {
  /** The largest zone needs under half of this if its servers share their names and values. */
  private static final long MAX_ZONE_BYTES = 64 << 20;

  /** No member that fits a hello takes more than this. */
  private static final long MAX_MEMBER_BYTES = 12 << 10;

  /** The roster is crowded once it takes one part in so many of the smallest coordinator's heap. */
  private static final int PARTS_OF_THE_HEAP = 6;

  private final Supplier<Catalog> catalog;

  /* These are the version of each zone that was last measured, and what it takes. */
  private @Nullable Zone[] measured = {};
  private long[] bytesByZone = {};
  private @Nullable Roster summed;
  private long summedBytes;

  RosterLimits(Supplier<Catalog> catalog) {
    this.catalog = catalog;
  }

  /** Returns whether an agent's hello could have described this member. */
  static boolean fitsAHello(Member member) {
    WireWriter encoded = new WireWriter();
    member.write(encoded);
    return member.metrics().declared().size() <= Datagram.MAX_GAUGES
        && member.metrics().former().isEmpty()
        && encoded.toBytes().length <= Datagram.MAX_BYTES;
  }

  /**
   * In a crowded roster, zones have equal shares of half as much again, so small ones still grow.
   */
  boolean isFull(Zone zone) {
    Roster roster = catalog.get().rosters().latest();
    long crowdedBytes = crowdedBytes();
    return takesMoreThan(zone, MAX_ZONE_BYTES)
        || (takesMoreThan(zone, crowdedBytes / 2 / roster.zones().size())
            && bytesOf(roster) > crowdedBytes);
  }

  private long crowdedBytes() {
    return catalog.get().placement().heapBytes().values().stream().reduce(Long.MAX_VALUE, Math::min)
        / PARTS_OF_THE_HEAP;
  }

  private boolean takesMoreThan(Zone zone, long bytes) {
    return zone.size() * MAX_MEMBER_BYTES > bytes && zone.heapBytes() > bytes;
  }

  /** The largest zone is left out, so that no one zone can make the roster crowded. */
  private long bytesOf(Roster roster) {
    if (roster != summed) {
      summed = roster;
      summedBytes = sum(roster);
    }
    return summedBytes;
  }

  private long sum(Roster roster) {
    int count = roster.zones().size();
    if (measured.length != count) {
      measured = Arrays.copyOf(measured, count);
      bytesByZone = Arrays.copyOf(bytesByZone, count);
    }
    long all = 0;
    long largest = 0;
    for (int number = 0; number < count; number++) {
      if (measured[number] != roster.zone(number)) {
        measured[number] = roster.zone(number);
        bytesByZone[number] = roster.zones().get(number).heapBytes();
      }
      all += bytesByZone[number];
      largest = Math.max(largest, bytesByZone[number]);
    }
    return all - largest;
  }
}
