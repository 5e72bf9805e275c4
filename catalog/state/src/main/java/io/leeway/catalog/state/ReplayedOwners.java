package io.leeway.catalog.state;

import io.leeway.catalog.state.RosterHistory.Effect;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Follows the zones' owners through a log of version 6, which placed zones as {@link Placement}
 * does. That depends on nothing of a zone but its size, so the zones here have numbered members.
 */
public final class ReplayedOwners {
  private final Placement placement = new Placement();
  private List<Zone> zones = List.of();

  /** Takes a snapshot's coordinators, and reads the rest of its placement. */
  public void read(List<CoordinatorEntry> coordinators, WireReader in) {
    coordinators.forEach(placement::restore);
    placement.readAfterCoordinators(in);
  }

  /** Applies a command that is about coordinators or the owners of zones. */
  public void apply(Command command, long revision, long stampUs) {
    placement.apply(command, zones, new Effect(revision, stampUs, stampUs), stampUs);
  }

  /** Takes the zones' sizes, by their numbers, and places the zones that are new. */
  public void follow(List<Integer> sizes, long stampUs) {
    List<Zone> next = new ArrayList<>();
    for (int number = 0; number < sizes.size(); number++) {
      Zone zone = number < zones.size() ? zones.get(number) : Zone.empty(number, "z" + number);
      next.add(zone.size() == sizes.get(number) ? zone : resized(zone, sizes.get(number)));
    }
    zones = next;
    placement.placeNew(zones, stampUs);
  }

  /** Returns how many times each zone has changed owner. */
  public List<Long> tenures() {
    return placement.tenures();
  }

  private static Zone resized(Zone zone, int size) {
    SortedMap<String, @Nullable Member> changes = new TreeMap<>();
    for (int n = Math.min(size, zone.size()); n < Math.max(size, zone.size()); n++) {
      changes.put("s" + n, n < size ? new Member("s" + n, new TreeMap<>()) : null);
    }
    return zone.next(zone.version() + 1, changes, new BitSet(), Map.of());
  }
}
