package io.leeway.coordinator.zone;

import io.leeway.link.Link;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The relays that are connected to a coordinator, by link and by zone. */
final class RelayConnections {
  private final Map<Link, RelayConnection> byLink = new LinkedHashMap<>();
  private final Map<String, List<RelayConnection>> byZone = new LinkedHashMap<>();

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
    byLink.put(connection.link(), connection);
    byZone.computeIfAbsent(connection.hello().zone(), first -> new ArrayList<>()).add(connection);
  }

  void remove(RelayConnection connection) {
    byLink.remove(connection.link());
    byZone.computeIfPresent(
        connection.hello().zone(),
        (zone, relays) -> {
          relays.remove(connection);
          return relays.isEmpty() ? null : relays;
        });
  }
}
