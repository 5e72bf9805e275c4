package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.AsOwner.Tenure;
import io.leeway.catalog.state.Command.Activate;
import io.leeway.catalog.state.Command.Adopt;
import io.leeway.catalog.state.Command.Announce;
import io.leeway.catalog.state.Command.Avoid;
import io.leeway.catalog.state.Command.DeclareHeap;
import io.leeway.catalog.state.Command.Drain;
import io.leeway.catalog.state.Command.Evict;
import io.leeway.catalog.state.Command.Forget;
import io.leeway.catalog.state.Command.Measure;
import io.leeway.catalog.state.Command.Move;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.catalog.state.RosterHistory.Effect;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.Backoff;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The coordinators, and which of them owns each zone. A zone changes owner in three ways: an {@link
 * Evict} gives it to its successor, an {@link Adopt} takes it from an owner that it cannot reach,
 * and a {@link Move} takes it to a coordinator that the {@link Balancer} finds better.
 */
public final class Placement {
  private static final int MAX_COORDINATORS = 128;

  /** A zone's relays hold at most this many links in order to measure distances. */
  private static final int MEASURED_AT_ONCE = 3;

  private final SortedMap<String, CoordinatorEntry> coordinators = new TreeMap<>();

  /** By zone number. */
  private final List<ZonePlacement> placements = new ArrayList<>();

  /** This is derived from the placements, and so is not stored. */
  private final Loads loads = new Loads();

  /** A coordinator that keeps being evicted waits longer each time before it is given zones. */
  private final SortedMap<String, Backoff> evictions = new TreeMap<>();

  private final SortedMap<String, Long> heapBytes = new TreeMap<>();

  private final Newcomers newcomers = new Newcomers();

  /** By zone number. Only this copy has them: they are not stored, and no command reads them. */
  private Map<Integer, String> standIns = Map.of();

  public Newcomers newcomers() {
    return newcomers;
  }

  /** Returns whether a coordinator is listed, and is no {@linkplain Newcomers newcomer}. */
  public boolean isEstablished(String id) {
    return coordinators.containsKey(id) && !newcomers.includes(id);
  }

  /** Takes a coordinator that has just been listed, and the entry that it has replaced. */
  void addNewcomer(String id, @Nullable CoordinatorEntry replaced, long revision) {
    newcomers.add(id, revision);
    if (replaced != null) {
      newcomers.remove(requireNonNull(coordinators.get(id)).nameOfProcess());
      newcomers.add(replaced.nameOfProcess(), revision);
    }
    newcomers.admitIfAlone(coordinators.keySet());
  }

  /** Returns the names of the replaced processes that may still be answering by themselves. */
  public List<String> formerProcesses() {
    return newcomers.formerProcesses(coordinators.keySet());
  }

  /** Returns whether the name was that of a replaced process for which newcomers waited. */
  boolean forgetProcess(String name) {
    boolean wasAwaited = formerProcesses().contains(name);
    if (wasAwaited) {
      newcomers.remove(name);
      newcomers.admitIfAlone(coordinators.keySet());
    }
    return wasAwaited;
  }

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

  /** The zone must be on the latest roster. */
  public ZonePlacement of(Zone zone) {
    return placements.get(zone.number());
  }

  public @Nullable CoordinatorEntry ownerOf(int zone) {
    return zone < placements.size() ? coordinators.get(placements.get(zone).owner()) : null;
  }

  public boolean owns(String id, int zone) {
    return zone < placements.size() && placements.get(zone).owner().equals(id);
  }

  /** Names the coordinators that serve some zones for owners that are out of reach. */
  public void setStandIns(Map<Integer, String> byZone) {
    standIns = byZone;
  }

  /** Returns the coordinator that a zone's relays report to, which is its stand-in or its owner. */
  public @Nullable CoordinatorEntry serverOf(int zone) {
    String standIn = standIns.isEmpty() ? null : standIns.get(zone);
    return standIn == null ? ownerOf(zone) : coordinators.get(standIn);
  }

  /** Returns whether a coordinator is the {@link #serverOf server} of a zone. */
  public boolean serves(String id, int zone) {
    String standIn = standIns.isEmpty() ? null : standIns.get(zone);
    return standIn == null ? owns(id, zone) : standIn.equals(id);
  }

  /** The zone must be on the latest roster. */
  public Tenure tenureOf(Zone zone) {
    return new Tenure(zone.number(), of(zone).tenure());
  }

  /** By zone number. */
  List<Long> tenures() {
    return placements.stream().map(ZonePlacement::tenure).toList();
  }

  boolean areCurrent(List<Tenure> tenures) {
    return tenures.stream()
        .allMatch(
            one ->
                one.zone() < placements.size()
                    && placements.get(one.zone()).tenure() == one.number());
  }

  public boolean isActive(String id) {
    CoordinatorEntry entry = coordinators.get(id);
    return entry != null && entry.active();
  }

  /** Returns whether a coordinator is draining, and has another to hand its clients to. */
  public boolean isRelieved(String id) {
    CoordinatorEntry entry = coordinators.get(id);
    return entry != null && entry.draining() && !ids(this::isServing).isEmpty();
  }

  /** Whether it is active and not draining. */
  public boolean isServing(String id) {
    CoordinatorEntry entry = coordinators.get(id);
    return entry != null && entry.active() && !entry.draining();
  }

  /** Returns whether a zone has no successor, although its owner is not the only one serving. */
  public boolean hasRunOutOfSuccessors(Zone zone) {
    return of(zone).successor().isEmpty() && !othersServing(zone).isEmpty();
  }

  /** Returns whether a zone with no successor has avoided some coordinator for long enough. */
  public boolean mayHaveSuccessorAgain(Zone zone, long nowUs) {
    return of(zone).successor().isEmpty()
        && othersServing(zone).stream().anyMatch(id -> !of(zone).avoids(id, nowUs));
  }

  private List<String> othersServing(Zone zone) {
    return ids(id -> isServing(id) && !id.equals(of(zone).owner()));
  }

  /** The moves that are worth making, best first, as targets by zone number. */
  public Map<Integer, String> plannedMoves(List<Zone> zones, long nowUs) {
    return balancer(zones, nowUs)
        .plan(ids(id -> isServing(id) && evictions.getOrDefault(id, Backoff.UNUSED).allows(nowUs)));
  }

  /** Those of some zones that are worth moving to a coordinator now, whatever else moves. */
  public List<Zone> worthMoving(List<Zone> some, String target, List<Zone> zones, long nowUs) {
    Balancer balancer = balancer(zones, nowUs);
    return some.stream().filter(zone -> balancer.isWorthMoving(zone, target)).toList();
  }

  /** The coordinators whose distance from a zone should be measured now. */
  public List<String> toMeasure(Zone zone, long nowUs) {
    ZonePlacement placed = of(zone);
    return ids(id -> isServing(id) && !id.equals(placed.owner())).stream()
        .filter(id -> placed.shouldMeasure(id, nowUs))
        .limit(MEASURED_AT_ONCE)
        .toList();
  }

  /** Applies any command that is about coordinators or the owners of zones. */
  Outcome apply(Command command, List<Zone> zones, Effect effect, long stampUs) {
    long revision = effect.revision();
    Outcome outcome;
    if (command instanceof Announce announce) {
      outcome = announce(announce, revision);
    } else if (command instanceof DeclareHeap heap) {
      outcome = declareHeap(heap.coordinator(), heap.bytes(), revision);
    } else if (command instanceof Command.Admit admit) {
      newcomers.admitUpTo(admit.revision());
      outcome = Outcome.done(revision);
    } else if (command instanceof Activate activate) {
      outcome = activate(activate.coordinator(), revision);
    } else if (command instanceof Evict evict) {
      outcome = evict(evict, zones, revision, stampUs);
    } else if (command instanceof Drain drain) {
      outcome = drain(drain.coordinator(), drain.draining(), revision);
    } else if (command instanceof Adopt adopt) {
      outcome = adopt(adopt, zones, revision, stampUs);
    } else if (command instanceof Avoid avoid) {
      outcome = avoid(avoid, revision, stampUs);
    } else if (command instanceof Measure measure) {
      outcome = measure(measure, revision, stampUs);
    } else if (command instanceof Move move) {
      outcome = move(move, zones, revision, stampUs);
    } else {
      outcome = forget(((Forget) command).coordinator(), revision);
    }
    if (outcome.kind() == Kind.DONE) {
      settle(concerned(command, zones), zones, stampUs);
    }
    return outcome;
  }

  /** Places the zones that a command has opened. Nearly all commands open none. */
  void placeNew(List<Zone> zones, long stampUs) {
    List<Zone> opened = zones.subList(placements.size(), zones.size());
    if (!opened.isEmpty()) {
      opened.forEach(zone -> placements.add(new ZonePlacement()));
      settle(opened, zones, stampUs);
    }
  }

  /** Commands about one zone can come by the thousand, and so must not each review all. */
  private static List<Zone> concerned(Command command, List<Zone> zones) {
    if (command instanceof Adopt adopt && adopt.zone() < zones.size()) {
      return List.of(zones.get(adopt.zone()));
    } else if (command instanceof Avoid avoid && avoid.zone() < zones.size()) {
      return List.of(zones.get(avoid.zone()));
    }
    return zones;
  }

  /** Gives each of some zones an active owner and the best successor. */
  private void settle(List<Zone> some, List<Zone> zones, long stampUs) {
    Balancer balancer = balancer(zones, stampUs);
    some.stream().filter(zone -> !isActive(of(zone).owner())).forEach(balancer::placeOrphan);
    balancer.chooseSuccessors(some);
  }

  private Outcome announce(Announce announce, long revision) {
    String id = announce.coordinator();
    CoordinatorEntry old = coordinators.get(id);
    if (old == null && coordinators.size() >= MAX_COORDINATORS) {
      return Outcome.failed(Kind.INVALID, "too many coordinators; forget those that are gone");
    }
    if (old == null || !old.address().equals(announce.address())) {
      placements.forEach(zone -> zone.forgetDistance(id));
    }
    boolean draining = old != null && old.draining();
    return put(
        new CoordinatorEntry(
            id, announce.address(), announce.httpAddress(), isActive(id), draining, revision),
        revision);
  }

  private Outcome declareHeap(String id, long bytes, long revision) {
    if (!coordinators.containsKey(id)) {
      return unknown(id);
    }
    heapBytes.put(id, bytes);
    return Outcome.done(revision);
  }

  private Outcome activate(String id, long revision) {
    CoordinatorEntry entry = coordinators.get(id);
    return entry == null
        ? unknown(id)
        : put(entry.with(true, entry.draining(), revision), revision);
  }

  private Outcome evict(Evict evict, List<Zone> zones, long revision, long stampUs) {
    CoordinatorEntry entry = coordinators.get(evict.target());
    if (entry == null
        || !entry.active()
        || entry.seenAt() != evict.ifSeenAt()
        || !(evict.takeover() || isActive(evict.by()))) {
      return Outcome.failed(Kind.CONFLICT, "the eviction was overtaken");
    }
    evictions.put(entry.id(), evictions.getOrDefault(entry.id(), Backoff.UNUSED).usedAt(stampUs));
    placements.forEach(zone -> zone.stopAvoiding(entry.id()));
    coordinators.put(entry.id(), entry.with(false, entry.draining(), entry.seenAt()));
    balancer(zones, stampUs).failOver(entry.id());
    return Outcome.done(revision);
  }

  private Outcome drain(String id, boolean draining, long revision) {
    CoordinatorEntry entry = coordinators.get(id);
    if (entry == null) {
      return unknown(id);
    }
    if (draining && ids(this::isServing).stream().allMatch(id::equals)) {
      return Outcome.failed(Kind.CONFLICT, "no other coordinator could take over; add one first");
    }
    return put(entry.with(entry.active(), draining, entry.seenAt()), revision);
  }

  private Outcome adopt(Adopt adopt, List<Zone> zones, long revision, long stampUs) {
    if (!owns(adopt.from(), adopt.zone())
        || !isServing(adopt.by())
        || !placements.get(adopt.zone()).mayBeAdopted(stampUs)) {
      return Outcome.failed(Kind.CONFLICT, "the adoption was overtaken");
    }
    placements.get(adopt.zone()).adopt(adopt.by(), stampUs);
    loads.follow(zones, placements);
    loads.recount(zones.get(adopt.zone()), placements.get(adopt.zone()));
    return Outcome.done(revision);
  }

  private Outcome avoid(Avoid avoid, long revision, long stampUs) {
    if (avoid.zone() >= placements.size()
        || !placements.get(avoid.zone()).successor().equals(avoid.successor())) {
      return Outcome.failed(Kind.CONFLICT, "the zone has another successor already");
    }
    // One that names nobody only has a successor chosen afresh.
    if (!avoid.successor().isEmpty()) {
      placements.get(avoid.zone()).avoid(avoid.successor(), stampUs);
    }
    return Outcome.done(revision);
  }

  private Outcome measure(Measure measure, long revision, long stampUs) {
    if (!coordinators.containsKey(measure.by())) {
      return unknown(measure.by());
    }
    for (Measure.Distance distance : measure.distances()) {
      if (distance.zone() < placements.size()) {
        placements.get(distance.zone()).measure(measure.by(), distance.roundTripMs(), stampUs);
      }
    }
    return Outcome.done(revision);
  }

  private Outcome move(Move move, List<Zone> zones, long revision, long stampUs) {
    Balancer balancer = balancer(zones, stampUs);
    Outcome outcome = Outcome.failed(Kind.CONFLICT, "the move was overtaken");
    for (int number : move.zones()) {
      if (number < zones.size() && balancer.isWorthMoving(zones.get(number), move.by())) {
        balancer.move(zones.get(number), move.by());
        outcome = Outcome.done(revision);
      }
    }
    return outcome;
  }

  private Outcome forget(String id, long revision) {
    if (isActive(id)) {
      return Outcome.failed(Kind.CONFLICT, id + " is active; drain it and stop it first");
    }
    evictions.remove(id);
    heapBytes.remove(id);
    placements.forEach(zone -> zone.forgetDistance(id));
    if (coordinators.remove(id) == null) {
      return unknown(id);
    }
    newcomers.remove(id);
    newcomers.admitIfAlone(coordinators.keySet());
    return Outcome.done(revision);
  }

  /** Draining coordinators get zones only if there are no others. */
  private Balancer balancer(List<Zone> zones, long nowUs) {
    List<String> serving = ids(this::isServing);
    return new Balancer(
        zones, placements, loads, serving.isEmpty() ? ids(this::isActive) : serving, nowUs);
  }

  private List<String> ids(Predicate<String> wanted) {
    return coordinators.keySet().stream().filter(wanted).toList();
  }

  /** Takes over a coordinator that an earlier version of the catalog knew. */
  void restore(CoordinatorEntry entry) {
    coordinators.put(entry.id(), entry);
  }

  private Outcome put(CoordinatorEntry entry, long revision) {
    coordinators.put(entry.id(), entry);
    return Outcome.done(revision);
  }

  private static Outcome unknown(String id) {
    return Outcome.failed(Kind.NOT_FOUND, "no coordinator is named " + id + "; status lists them");
  }

  void write(WireWriter out) {
    out.list(coordinators.values(), CoordinatorEntry::write).list(placements, ZonePlacement::write);
    out.list(evictions.entrySet(), (one, o) -> one.getValue().write(o.text(one.getKey())));
    out.list(heapBytes.entrySet(), (heap, o) -> o.text(heap.getKey()).unsigned(heap.getValue()));
  }

  static Placement read(WireReader in) {
    Placement placement = new Placement();
    in.list(CoordinatorEntry::read).forEach(entry -> placement.coordinators.put(entry.id(), entry));
    placement.readAfterCoordinators(in);
    return placement;
  }

  void readAfterCoordinators(WireReader in) {
    placements.addAll(in.list(ZonePlacement::read));
    for (int left = in.length(); left > 0; left--) {
      evictions.put(in.text(), Backoff.read(in));
    }
    for (int left = in.length(); left > 0; left--) {
      heapBytes.put(in.text(), in.unsigned());
    }
  }
}
