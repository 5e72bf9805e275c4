package io.leeway.coordinator.zone;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.Placement;
import io.leeway.catalog.state.ZonePlacement;
import io.leeway.coordinator.cluster.Decisions;
import io.leeway.coordinator.cluster.Health;
import io.leeway.model.roster.Zone;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Finds who serves the zones whose owners are out of reach, while the catalog cannot give them to
 * others. A stand-in holds a zone's session as an owner would, and writes nothing for it.
 *
 * <p>The coordinators that hear each other choose alike, so no two of them cover one zone. Each
 * takes a zone only once its relays have lost their owner. No answer's truth rests on any of this.
 */
final class StandIns {
  private final String self;
  private final CatalogReplica replica;
  private final Health health;
  private final Decisions decisions;
  private final RelayConnections connections;
  private final Predicate<Zone> wasHeard;

  /** The coordinators that could serve a zone, or none unless this one is cut off. */
  private List<String> atHand = List.of();

  private Map<Integer, String> byZone = Map.of();

  StandIns(
      String self,
      CatalogReplica replica,
      Health health,
      Decisions decisions,
      RelayConnections connections,
      Predicate<Zone> wasHeard) {
    this.self = self;
    this.replica = replica;
    this.health = health;
    this.decisions = decisions;
    this.connections = connections;
    this.wasHeard = wasHeard;
  }

  /** Returns the stand-ins that are at work, by zone number. The map never changes. */
  Map<Integer, String> byZone() {
    return byZone;
  }

  /**
   * Returns who should serve a zone whose relays lose their owner, or empty if the catalog says.
   */
  String choiceFor(Zone zone) {
    if (atHand.isEmpty()) {
      return "";
    }
    ZonePlacement placed = placement().of(zone);
    for (String linked : List.of(placed.owner(), placed.successor())) {
      if (atHand.contains(linked)) {
        return linked;
      }
    }
    return atHand.stream().min(Comparator.comparingInt(placed::distanceMs)).orElseThrow();
  }

  /** Looks afresh at who is in touch, and returns whether the choices may have changed. */
  boolean followPeers(long nowUs) {
    List<String> before = atHand;
    atHand =
        health.isCutOff()
            ? placement().coordinators().stream()
                .map(CoordinatorEntry::id)
                .filter(id -> health.isAtHand(id, nowUs))
                .toList()
            : List.of();
    return !atHand.equals(before);
  }

  /** Finds the stand-ins again, and has the catalog's copy name them. */
  void update() {
    Map<Integer, String> found = atHand.isEmpty() ? Map.of() : find();
    if (!found.equals(byZone)) {
      if (found.containsValue(self) && !byZone.containsValue(self)) {
        decisions.note("stands in for owners", "their relays and the catalog cannot reach them");
      }
      byZone = Map.copyOf(found);
    }
    placement().setStandIns(byZone);
  }

  private Map<Integer, String> find() {
    Map<Integer, String> found = new HashMap<>();
    for (Zone zone : replica.catalog().rosters().latest().zones()) {
      String choice = choiceFor(zone);
      if (!placement().owns(choice, zone.number())
          && (choice.equals(self)
              ? connections.of(zone.name()).stream().anyMatch(RelayConnection::hasLostItsOwner)
              : wasHeard.test(zone))) {
        found.put(zone.number(), choice);
      }
    }
    return found;
  }

  private Placement placement() {
    return replica.catalog().placement();
  }
}
