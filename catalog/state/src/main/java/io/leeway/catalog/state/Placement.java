package io.leeway.catalog.state;

import io.leeway.catalog.state.Command.Adopt;
import io.leeway.catalog.state.Command.Announce;
import io.leeway.catalog.state.Command.Evict;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.wire.Versions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The coordinators, and which owns each zone. Few zones move, since a move costs a full digest. */
public final class Placement {
  private static final String NOBODY = "";
  private static final int MAX_COORDINATORS = 128;

  /** A zone costs a connection and a digest whatever its size: about as much as so many sources. */
  private static final int ZONE_OVERHEAD = 10;

  /** Zones are moved for balance while one coordinator has this much more than another. */
  private static final double TOLERABLE_IMBALANCE = 1.15;

  /**
   * Only about one zone in this many is moved for balance at a time. A coordinator that has just
   * started runs uncompiled code, and would miss its first deadline with a full share.
   */
  private static final int EVENING_STEPS = 24;

  private final SortedMap<String, CoordinatorEntry> coordinators = new TreeMap<>();
  private final List<String> owners = new ArrayList<>();

  private final SortedMap<String, Long> avoidedUntilUs = new TreeMap<>();
  private final SortedMap<String, Long> heapBytes = new TreeMap<>();

  /** By coordinator, for those that have declared it, whether or not they are active. */
  public SortedMap<String, Long> heapBytes() {
    return Collections.unmodifiableSortedMap(heapBytes);
  }

  public Collection<CoordinatorEntry> coordinators() {
    return Collections.unmodifiableCollection(coordinators.values());
  }

  public @Nullable CoordinatorEntry coordinator(String id) {
    return coordinators.get(id);
  }

  public @Nullable CoordinatorEntry ownerOf(int zone) {
    return zone < owners.size() ? coordinators.get(owners.get(zone)) : null;
  }

  public boolean owns(String id, int zone) {
    return zone < owners.size() && owners.get(zone).equals(id);
  }

  public boolean isActive(String id) {
    CoordinatorEntry entry = coordinators.get(id);
    return entry != null && entry.active();
  }

  /** Whether it is active and not draining. */
  public boolean isServing(String id) {
    return serving().contains(id);
  }

  Outcome announce(Announce announce, long revision) {
    CoordinatorEntry old = coordinators.get(announce.coordinator());
    if (old == null && coordinators.size() >= MAX_COORDINATORS) {
      return Outcome.failed(Kind.INVALID, "too many coordinators; forget those that are gone");
    }
    return put(
        new CoordinatorEntry(
            announce.coordinator(),
            announce.address(),
            announce.httpAddress(),
            old != null && old.active(),
            old != null && old.draining(),
            revision,
            announce.newestVersion()),
        revision);
  }

  Outcome declareHeap(String id, long bytes, long revision) {
    if (!coordinators.containsKey(id)) {
      return unknown(id);
    }
    heapBytes.put(id, bytes);
    return Outcome.done(revision);
  }

  Outcome activate(String id, long revision) {
    CoordinatorEntry entry = coordinators.get(id);
    return entry == null
        ? unknown(id)
        : put(entry.with(true, entry.draining(), revision), revision);
  }

  Outcome evict(Evict evict, long revision) {
    CoordinatorEntry entry = coordinators.get(evict.target());
    if (entry == null
        || !entry.active()
        || entry.seenAt() != evict.ifSeenAt()
        || !(evict.takeover() || isActive(evict.by()))) {
      return Outcome.failed(Kind.CONFLICT, "the eviction was overtaken");
    }
    // The coordinator had failed, and not the path to it, so it may have zones when it returns.
    avoidedUntilUs.remove(entry.id());
    return put(entry.with(false, entry.draining(), entry.seenAt()), revision);
  }

  Outcome adopt(Adopt adopt, long revision, long stampUs) {
    if (!owns(adopt.from(), adopt.zone()) || !isServing(adopt.by())) {
      return Outcome.failed(Kind.CONFLICT, "the adoption was overtaken");
    }
    owners.set(adopt.zone(), adopt.by());
    avoidedUntilUs.put(adopt.from(), stampUs + CatalogTimes.AVOIDED_US);
    return Outcome.done(revision);
  }

  Outcome drain(String id, boolean draining, long revision) {
    CoordinatorEntry entry = coordinators.get(id);
    if (entry == null) {
      return unknown(id);
    }
    if (draining && serving().stream().allMatch(id::equals)) {
      return Outcome.failed(Kind.CONFLICT, "no other coordinator could take over; add one first");
    }
    return put(entry.with(entry.active(), draining, entry.seenAt()), revision);
  }

  Outcome forget(String id, long revision) {
    if (isActive(id)) {
      return Outcome.failed(Kind.CONFLICT, id + " is active; drain it and stop it first");
    }
    avoidedUntilUs.remove(id);
    heapBytes.remove(id);
    return coordinators.remove(id) == null ? unknown(id) : Outcome.done(revision);
  }

  /**
   * Gives an owner to each zone that has none able to own it, and evens the loads a little if
   * asked.
   */
  void place(List<Zone> zones, boolean evenOut, long nowUs) {
    avoidedUntilUs.values().removeIf(untilUs -> untilUs <= nowUs);
    while (owners.size() < zones.size()) {
      owners.add(NOBODY);
    }
    Map<String, Integer> loads = new TreeMap<>();
    (serving().isEmpty() ? active() : serving()).forEach(id -> loads.put(id, 0));
    if (!evenOut && new HashSet<>(loads.keySet()).containsAll(owners)) {
      // The usual case, which must be cheap: a new fleet makes thousands of enrolments.
      return;
    }
    List<Zone> orphans = new ArrayList<>();
    for (Zone zone : zones) {
      if (loads.computeIfPresent(owners.get(zone.number()), (id, n) -> n + load(zone)) == null) {
        orphans.add(zone);
      }
    }
    orphans.sort(Comparator.comparingInt(Zone::size).reversed());
    for (Zone zone : orphans) {
      String owner = loads.isEmpty() ? NOBODY : lightest(loads).getKey();
      owners.set(zone.number(), owner);
      loads.computeIfPresent(owner, (id, n) -> n + load(zone));
    }
    int moves = evenOut && !loads.isEmpty() ? 1 + zones.size() / EVENING_STEPS : 0;
    while (moves > 0 && moveOneZone(zones, loads)) {
      moves--;
    }
  }

  /** Whether evening out would move anything. */
  public boolean isUneven(List<Zone> zones, long nowUs) {
    Placement trial = new Placement();
    trial.coordinators.putAll(coordinators);
    trial.owners.addAll(owners);
    trial.avoidedUntilUs.putAll(avoidedUntilUs);
    trial.place(zones, true, nowUs);
    return !trial.owners.equals(owners);
  }

  /** Each move narrows the gap between two loads, so no zone is moved back and forth. */
  private boolean moveOneZone(List<Zone> zones, Map<String, Integer> loads) {
    Map.Entry<String, Integer> from =
        Collections.max(loads.entrySet(), Map.Entry.comparingByValue());
    Map.Entry<String, Integer> to = lightest(loads);
    if (from.getValue() <= TOLERABLE_IMBALANCE * to.getValue()) {
      return false;
    }
    int gap = from.getValue() - to.getValue();
    Zone best =
        IntStream.range(0, zones.size())
            .filter(number -> owns(from.getKey(), number))
            .mapToObj(zones::get)
            .filter(zone -> load(zone) < gap)
            .min(Comparator.comparingInt(zone -> Math.abs(2 * load(zone) - gap)))
            .orElse(null);
    if (best == null) {
      return false;
    }
    owners.set(best.number(), to.getKey());
    from.setValue(from.getValue() - load(best));
    to.setValue(to.getValue() + load(best));
    return true;
  }

  /** The least loaded coordinator. One that is being avoided is chosen only if all are. */
  private Map.Entry<String, Integer> lightest(Map<String, Integer> loads) {
    Comparator<Map.Entry<String, Integer>> avoidedLast =
        Comparator.comparing(load -> avoidedUntilUs.containsKey(load.getKey()));
    return Collections.min(loads.entrySet(), avoidedLast.thenComparing(Map.Entry::getValue));
  }

  private static int load(Zone zone) {
    return zone.size() + ZONE_OVERHEAD;
  }

  private List<String> active() {
    return coordinators.values().stream()
        .filter(CoordinatorEntry::active)
        .map(CoordinatorEntry::id)
        .toList();
  }

  private List<String> serving() {
    return coordinators.values().stream()
        .filter(entry -> entry.active() && !entry.draining())
        .map(CoordinatorEntry::id)
        .toList();
  }

  private Outcome put(CoordinatorEntry entry, long revision) {
    coordinators.put(entry.id(), entry);
    return Outcome.done(revision);
  }

  private static Outcome unknown(String id) {
    return Outcome.failed(Kind.NOT_FOUND, "no coordinator is named " + id + "; status lists them");
  }

  void write(WireWriter out) {
    out.list(coordinators.values(), CoordinatorEntry::write).texts(owners);
    out.list(
        avoidedUntilUs.entrySet(), (until, o) -> o.text(until.getKey()).signed(until.getValue()));
    out.list(heapBytes.entrySet(), (heap, o) -> o.text(heap.getKey()).unsigned(heap.getValue()));
  }

  static Placement read(WireReader in) {
    Placement placement = new Placement();
    in.list(CoordinatorEntry::read).forEach(entry -> placement.coordinators.put(entry.id(), entry));
    placement.owners.addAll(in.texts());
    for (int left = in.version() > 1 ? in.length() : 0; left > 0; left--) {
      placement.avoidedUntilUs.put(in.text(), in.signed());
    }
    for (int left = in.version() >= Versions.BASELINE ? in.length() : 0; left > 0; left--) {
      placement.heapBytes.put(in.text(), in.unsigned());
    }
    return placement;
  }
}
