package io.leeway.catalog.state;

import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the totals of the zones' loads, by owner and by successor. After a failure in a large fleet
 * thousands of commands each move one zone, and none of them may add all the zones up again.
 */
final class Loads {
  /** A zone costs a connection and a digest whatever its size: about as much as so many sources. */
  private static final int ZONE_OVERHEAD = 10;

  private record Holders(String owner, String successor) {}

  private record Counted(Holders holders, int load) {}

  private final List<Counted> byZone = new ArrayList<>();
  private final Map<String, Integer> byOwner = new HashMap<>();
  private final Map<Holders, Integer> byHolders = new HashMap<>();
  private List<Zone> followed = List.of();
  private int total;

  static int of(Zone zone) {
    return zone.size() + ZONE_OVERHEAD;
  }

  /** Takes in the zones that are new, or whose sizes have changed. */
  void follow(List<Zone> zones, List<ZonePlacement> placements) {
    for (int number = 0; number < zones.size(); number++) {
      Zone zone = zones.get(number);
      boolean isSame = number < followed.size() && followed.get(number) == zone;
      if (!isSame && (number == byZone.size() || byZone.get(number).load() != of(zone))) {
        recount(zone, placements.get(number));
      }
    }
    followed = zones;
  }

  /** Call this after every change of a zone's owner or successor. */
  void recount(Zone zone, ZonePlacement placed) {
    Counted counted = new Counted(new Holders(placed.owner(), placed.successor()), of(zone));
    add(counted.holders(), counted.load());
    if (zone.number() == byZone.size()) {
      byZone.add(counted);
    } else {
      Counted former = byZone.set(zone.number(), counted);
      add(former.holders(), -former.load());
    }
  }

  int total() {
    return total;
  }

  /** Returns a copy, which the caller may change. */
  Map<String, Integer> byOwner() {
    return new HashMap<>(byOwner);
  }

  /** Returns the load that a successor would take over from an owner. */
  int inherited(String owner, String successor) {
    return byHolders.getOrDefault(new Holders(owner, successor), 0);
  }

  private void add(Holders holders, int load) {
    total += load;
    byOwner.merge(holders.owner(), load, Integer::sum);
    byHolders.merge(holders, load, Integer::sum);
  }
}
