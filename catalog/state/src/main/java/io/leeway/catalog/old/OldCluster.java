package io.leeway.catalog.old;

import static io.leeway.catalog.old.Fields.BYTES;
import static io.leeway.catalog.old.Fields.NUMBER;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.ReplayedOwners;
import io.leeway.protocol.wire.WireReader;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The coordinators and relays that an old catalog knew. The owners of zones are chosen anew. */
public final class OldCluster {
  private static final int RELAYS_OF_A_ZONE = 2;

  /** One coordinator, with the addresses that it announced. */
  public record Coordinator(String id, String address, String httpAddress) {
    static Coordinator read(WireReader in) {
      return new Coordinator(in.text(), in.text(), in.text());
    }
  }

  /** An owner's claim that a zone had changed owner so many times. */
  record Tenure(int zone, long number) {}

  private final Map<String, Coordinator> coordinators = new TreeMap<>();

  /** The revision of each active coordinator's last sign of life. */
  private final Map<String, Long> activeAt = new HashMap<>();

  private final Map<String, Integer> versionById = new HashMap<>();
  private final Set<String> draining = new HashSet<>();
  private final Map<String, List<String>> relaysByZone = new TreeMap<>();
  private final Map<Integer, Long> tenureByZone = new HashMap<>();

  /** Null once anything that they depend on has not been replayed exactly. */
  private @Nullable ReplayedOwners owners = new ReplayedOwners();

  OldCluster() {}

  /** Returns how many times each zone has changed owner, if that is known. */
  public Optional<List<Long>> tenures() {
    return Optional.ofNullable(owners).map(ReplayedOwners::tenures);
  }

  public Collection<Coordinator> coordinators() {
    return coordinators.values();
  }

  public boolean isDraining(String coordinator) {
    return draining.contains(coordinator);
  }

  public Map<String, List<String>> relaysByZone() {
    return relaysByZone;
  }

  void readPlacement(WireReader in, int version) {
    List<CoordinatorEntry> entries = in.list(each -> readCoordinator(each, version));
    if (version >= 6 && owners != null) {
      owners.read(entries, in);
      return;
    }
    owners = null;
    if (version < 5) {
      // These are the zones' owners, and the coordinators that all zones avoided.
      in.texts();
      if (version > 1) {
        Fields.skipList(in, BYTES, NUMBER);
      }
      return;
    }
    int zones = in.length();
    for (int zone = 0; zone < zones; zone++) {
      // These are its owner, successor and adoptions, whom it cannot reach, and its distances.
      Fields.skip(in, BYTES, BYTES, NUMBER, NUMBER);
      Fields.skipList(in, BYTES, NUMBER);
      Fields.skipList(in, BYTES, NUMBER, NUMBER);
    }
    // These are the coordinators' evictions, and the sizes of their heaps.
    Fields.skipList(in, BYTES, NUMBER, NUMBER);
    Fields.skipList(in, BYTES, NUMBER);
  }

  private CoordinatorEntry readCoordinator(WireReader in, int version) {
    Coordinator coordinator = Coordinator.read(in);
    coordinators.put(coordinator.id, coordinator);
    boolean isActive = in.flag();
    if (in.flag()) {
      draining.add(coordinator.id);
    }
    long seenAt = in.unsigned();
    if (isActive) {
      activeAt.put(coordinator.id, seenAt);
    }
    versionById.put(coordinator.id, version >= 5 ? in.index() : version);
    return new CoordinatorEntry(
        coordinator.id,
        coordinator.address,
        coordinator.httpAddress,
        isActive,
        isDraining(coordinator.id),
        seenAt);
  }

  /** Returns the newest version that every coordinator could read, or 0 if there is none. */
  int versionOfAll() {
    return versionById.values().stream().min(Integer::compare).orElse(0);
  }

  /** Takes a command that may change the owners of zones. */
  void place(Command command, Occasion now) {
    if (owners != null) {
      owners.apply(command, now.revision(), now.stampUs());
    }
  }

  /** Call this after each command. Earlier versions than 6 placed zones by other rules. */
  void follow(OldFleet fleet, int version, long stampUs) {
    if (owners == null) {
      return;
    }
    List<Integer> sizes = fleet.sizes();
    if (version < 6 && !sizes.isEmpty()) {
      loseTrackOfOwners();
    } else {
      owners.follow(sizes, stampUs);
    }
  }

  private void loseTrackOfOwners() {
    List<Long> known = tenures().orElse(List.of());
    for (int zone = 0; zone < known.size(); zone++) {
      tenureByZone.put(zone, known.get(zone));
    }
    owners = null;
  }

  /**
   * Returns whether the tenures are the zones' own. If those are not known, it returns false only
   * once a later owner has written. A command that was void before that is taken as if it had come
   * just before the change of owner, which undoes nothing.
   */
  boolean admit(List<Tenure> tenures) {
    if (owners != null) {
      List<Long> known = owners.tenures();
      return tenures.stream()
          .allMatch(one -> one.zone < known.size() && known.get(one.zone) == one.number);
    }
    tenures.forEach(tenure -> tenureByZone.merge(tenure.zone, tenure.number, Math::max));
    return tenures.stream()
        .allMatch(tenure -> tenure.number == tenureByZone.getOrDefault(tenure.zone, 0L));
  }

  void announce(Coordinator coordinator, int version, Occasion now) {
    place(new Command.Announce(coordinator.id, coordinator.address, coordinator.httpAddress), now);
    coordinators.put(coordinator.id, coordinator);
    versionById.put(coordinator.id, version);
    activeAt.replace(coordinator.id, now.revision());
  }

  void activate(String id, Occasion now) {
    place(new Command.Activate(id), now);
    if (coordinators.containsKey(id)) {
      activeAt.put(id, now.revision());
    }
  }

  void evict(String by, String target, long ifSeenAt, boolean isTakeover, Occasion now) {
    place(new Command.Evict(by, target, ifSeenAt, isTakeover), now);
    if (isTakeover || activeAt.containsKey(by)) {
      activeAt.remove(target, ifSeenAt);
    }
  }

  boolean drain(String id, boolean isDraining, Occasion now) {
    place(new Command.Drain(id, isDraining), now);
    boolean hasDeputy =
        activeAt.keySet().stream().anyMatch(other -> !other.equals(id) && !isDraining(other));
    if (!coordinators.containsKey(id) || (isDraining && !hasDeputy)) {
      return false;
    } else if (isDraining) {
      draining.add(id);
    } else {
      draining.remove(id);
    }
    return true;
  }

  boolean forget(String id, Occasion now) {
    place(new Command.Forget(id), now);
    if (activeAt.containsKey(id)) {
      return false;
    }
    draining.remove(id);
    versionById.remove(id);
    return coordinators.remove(id) != null;
  }

  void recordRelays(String zone, List<String> connected) {
    List<String> known = relaysByZone.getOrDefault(zone, List.of());
    int count = Math.min(RELAYS_OF_A_ZONE, connected.size());
    if (count > known.size() || (count == known.size() && !connected.containsAll(known))) {
      relaysByZone.put(zone, connected.stream().sorted().limit(RELAYS_OF_A_ZONE).toList());
    }
  }

  boolean forgetRelay(String zone, String relay) {
    List<String> known = relaysByZone.getOrDefault(zone, List.of());
    relaysByZone.remove(zone);
    recordRelays(zone, known.stream().filter(id -> !id.equals(relay)).toList());
    return known.contains(relay);
  }
}
