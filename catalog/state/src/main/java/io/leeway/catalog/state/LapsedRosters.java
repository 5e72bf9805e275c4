package io.leeway.catalog.state;

import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Ends the maintenance windows whose ends the catalog has been unable to record. The result and its
 * version follow from a roster and an instant alone, so every coordinator comes to the same.
 */
final class LapsedRosters {
  private static final int KEPT = 6;

  /** The result for the instants from one until another. */
  private record Lapsed(Roster recorded, long fromUs, long untilUs, Roster roster) {}

  private final Deque<Lapsed> latest = new ArrayDeque<>();

  /** Returns the roster itself if none of its windows has ended by the instant. */
  Roster at(Roster recorded, long instantUs) {
    for (Lapsed known : latest) {
      if (known.recorded == recorded && known.fromUs <= instantUs && instantUs < known.untilUs) {
        return known.roster;
      }
    }
    latest.addFirst(find(recorded, instantUs));
    if (latest.size() > KEPT) {
      latest.removeLast();
    }
    return latest.getFirst().roster;
  }

  private static Lapsed find(Roster recorded, long instantUs) {
    Set<Long> endsUs = new HashSet<>();
    List<Zone> zones = new ArrayList<>();
    long untilUs = Long.MAX_VALUE;
    for (Zone zone : recorded.zones()) {
      Set<Long> ownEndsUs = new HashSet<>();
      for (long endUs : zone.maintenance().values()) {
        if (endUs <= instantUs) {
          ownEndsUs.add(endUs);
        } else {
          untilUs = Math.min(untilUs, endUs);
        }
      }
      if (!ownEndsUs.isEmpty()) {
        Map<String, Long> rest = new HashMap<>(zone.maintenance());
        rest.values().removeAll(ownEndsUs);
        long version = Roster.lapsedVersion(zone.version(), ownEndsUs.size());
        zones.add(zone.next(version, Collections.emptySortedMap(), new BitSet(), rest));
        endsUs.addAll(ownEndsUs);
      }
    }
    return zones.isEmpty()
        ? new Lapsed(recorded, Long.MIN_VALUE, untilUs, recorded)
        : new Lapsed(
            recorded,
            Collections.max(endsUs),
            untilUs,
            recorded.withZones(Roster.lapsedVersion(recorded.version(), endsUs.size()), zones));
  }
}
