package io.leeway.coordinator.zone;

import io.leeway.catalog.state.RosterHistory;
import io.leeway.link.Link;
import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The relays that are connected to a coordinator, by link and by zone. */
final class RelayConnections {
  private final Map<Link, RelayConnection> byLink = new LinkedHashMap<>();
  private final Map<String, List<RelayConnection>> byZone = new LinkedHashMap<>();

  /* These are the numbers of their zones, or null once those change, and the zones that there were. */
  private @Nullable BitSet numbers;
  private int zonesInRoster;

  /** Returns the numbers of the zones that have any, as a new set. */
  BitSet numbersIn(RosterHistory rosters) {
    if (numbers == null || zonesInRoster != rosters.latest().zones().size()) {
      zonesInRoster = rosters.latest().zones().size();
      numbers = new BitSet();
      for (String name : byZone.keySet()) {
        Zone zone = rosters.zoneNamed(name);
        if (zone != null) {
          numbers.set(zone.number());
        }
      }
    }
    return (BitSet) numbers.clone();
  }

  @Nullable RelayConnection on(Link link) {
    return byLink.get(link);
  }

  List<RelayConnection> all() {
    return List.copyOf(byLink.values());
  }

  /** The names of the zones that have any. */
  List<String> zones() {
    return List.copyOf(byZone.keySet());
  }

  List<RelayConnection> of(String zone) {
    return Collections.unmodifiableList(byZone.getOrDefault(zone, List.of()));
  }

  void add(RelayConnection connection) {
    numbers = null;
    byLink.put(connection.link(), connection);
    byZone.computeIfAbsent(connection.hello().zone(), first -> new ArrayList<>()).add(connection);
  }

  void remove(RelayConnection connection) {
    numbers = null;
    byLink.remove(connection.link());
    byZone.computeIfPresent(
        connection.hello().zone(),
        (zone, relays) -> {
          relays.remove(connection);
          return relays.isEmpty() ? null : relays;
        });
  }
}
