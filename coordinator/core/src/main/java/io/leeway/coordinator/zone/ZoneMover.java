package io.leeway.coordinator.zone;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command.Adopt;
import io.leeway.catalog.state.Command.Avoid;
import io.leeway.catalog.state.Command.Measure;
import io.leeway.catalog.state.Command.Measure.Distance;
import io.leeway.catalog.state.Command.Move;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.Placement;
import io.leeway.catalog.state.ZonePlacement;
import io.leeway.coordinator.cluster.Decisions;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.link.Route;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.TimeFix;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Moves zones between coordinators that are both running. A zone is always taken by a coordinator
 * to which its relays have just shown a working link, and never handed to one.
 *
 * <p>Every coordinator derives the same plan from the catalog. The owner names the target in the
 * zone's route, the relays dial it, and the target takes the zone in the quiet part of a beat.
 */
final class ZoneMover {
  /**
   * A coordinator takes only about one zone in this many at a beat. One that has just started runs
   * uncompiled code, and would miss its first deadline with a full share.
   */
  private static final int STEPS = 24;

  /** A plan weighs every zone against every coordinator, which takes 3 ms for so many. */
  private static final int ZONES_PLANNED_PER_BEAT = 500;

  /** A slow coordinator loses about one of its zones in this many at a beat. */
  private static final int STEPS_OF_RELIEF = 8;

  private final String self;
  private final CatalogReplica replica;
  private final Peers peers;
  private final Decisions decisions;
  private final RelayConnections connections;
  private final Predicate<Zone> wasHeard;
  private final Set<String> adopting = new HashSet<>();
  private Map<Integer, String> plan = Map.of();

  /**
   * Starts with no plan.
   *
   * @param wasHeard whether any coordinator had a digest of a zone at the last deadline
   */
  ZoneMover(
      String self,
      CatalogReplica replica,
      Peers peers,
      Decisions decisions,
      RelayConnections connections,
      Predicate<Zone> wasHeard) {
    this.self = self;
    this.replica = replica;
    this.peers = peers;
    this.decisions = decisions;
    this.connections = connections;
    this.wasHeard = wasHeard;
  }

  List<String> addresses() {
    return placement().coordinators().stream().map(CoordinatorEntry::address).toList();
  }

  /** Returns what to tell a zone's relays, given all the coordinators' {@link #addresses}. */
  Route route(String name, List<String> all, StandIns standIns, TimeFix now) {
    Catalog catalog = replica.catalog();
    Zone zone = catalog.rosters().zoneNamed(name);
    if (zone == null) {
      return new Route(catalog.revision(), addressOf(self), "", "", List.of(), all);
    }
    ZonePlacement placed = placement().of(zone);
    return new Route(
        catalog.revision(),
        addressOf(self),
        addressOf(placed.owner()),
        addressOf(placed.successor()),
        placed.owner().equals(self) ? candidates(zone, now) : List.of(),
        all,
        addressOf(standIns.choiceFor(zone)));
  }

  /** Once a beat, when zones can move without costing an answer. */
  void onQuiet(long beatAtUs, TimeFix now) {
    if (placement().isServing(self) && isTurn(self.hashCode(), now)) {
      recordDistances(now);
    }
    zones().stream()
        .filter(zone -> placement().owns(self, zone.number()))
        .forEach(zone -> maybeReplaceSuccessor(zone, now));
    zones().stream()
        .filter(zone -> isToRelieve(zone, now))
        .forEach(zone -> adopt(zone, "queries are shed because its owner is slow", now));
    if (isPlanDue(now)) {
      plan = placement().plannedMoves(zones(), now.time().earliestUs());
      if (!peers.isLate(now.monotonicUs()) || isAnyDraining()) {
        takePlannedZones(beatAtUs, now);
      }
    }
  }

  /** Every coordinator looks at a large fleet that was in balance at the same few beats. */
  private boolean isPlanDue(TimeFix now) {
    return !plan.isEmpty() || isTurn(0, now) || isAnyDraining();
  }

  private boolean isAnyDraining() {
    return placement().coordinators().stream().anyMatch(one -> one.active() && one.draining());
  }

  /**
   * Work that has every coordinator weigh every zone is done at fewer beats, the more zones there
   * are.
   */
  private boolean isTurn(int lot, TimeFix now) {
    return Math.floorMod(beatOf(now) + lot, 1 + zones().size() / ZONES_PLANNED_PER_BEAT) == 0;
  }

  private long beatOf(TimeFix now) {
    return now.time().earliestUs() / replica.catalog().settings().timetable().beatUs();
  }

  /** Returns whether to take a zone now from a slow owner, whose successor this coordinator is. */
  private boolean isToRelieve(Zone zone, TimeFix now) {
    ZonePlacement placed = placement().of(zone);
    return peers.slowOwners().isHoldingBack(placed.owner())
        && placed.successor().equals(self)
        && Math.floorMod(beatOf(now) + zone.number(), STEPS_OF_RELIEF) == 0
        && isLinked(zone, Long.MIN_VALUE);
  }

  /** Adopts a zone that is silent because its relays cannot reach an owner that is running. */
  void maybeAdopt(Zone zone, TimeFix now) {
    String owner = placement().of(zone).owner();
    if (cannotReach(zone, owner, now.monotonicUs())
        && !wasHeard.test(zone)
        && peers.isInTouch(owner, now.monotonicUs())) {
      adopt(zone, "its relays cannot reach " + owner, now);
    }
  }

  /** The zone then avoids its old owner for some minutes. */
  private void adopt(Zone zone, String why, TimeFix now) {
    if (placement().isServing(self)
        && placement().of(zone).mayBeAdopted(now.time().earliestUs())
        && adopting.add(zone.name())) {
      decisions.propose(
          new Adopt(self, placement().of(zone).owner(), zone.number()),
          "adopted zone " + zone.name(),
          why,
          () -> adopting.remove(zone.name()));
    }
  }

  private void maybeReplaceSuccessor(Zone zone, TimeFix now) {
    String successor = placement().of(zone).successor();
    if (peers.isInTouch(successor, now.monotonicUs())
        && !peers.mayOnlyBeBusy(successor, now.monotonicUs())
        && allFindUnreachable(zone, successor, now.monotonicUs())) {
      decisions.propose(
          new Avoid(zone.number(), successor),
          "replaced the successor of zone " + zone.name(),
          "its relays cannot reach " + successor);
    } else if (placement().mayHaveSuccessorAgain(zone, now.time().earliestUs())) {
      decisions.propose(
          new Avoid(zone.number(), successor),
          "gave zone " + zone.name() + " a successor again",
          "it has long avoided the others");
    }
  }

  /**
   * If only some of the relays say so, the owner first has two beats to turn to another. It has as
   * long if it may only be busy.
   */
  private boolean cannotReach(Zone zone, String owner, long nowUs) {
    long longAgoUs = nowUs - 2 * replica.catalog().settings().timetable().beatUs();
    return (allFindUnreachable(zone, owner, nowUs) && !peers.mayOnlyBeBusy(owner, nowUs))
        || connections.of(zone.name()).stream()
            .anyMatch(relay -> relay.hasFoundUnreachable(addressOf(owner), longAgoUs));
  }

  private boolean allFindUnreachable(Zone zone, String coordinator, long nowUs) {
    List<RelayConnection> relays = connections.of(zone.name());
    return !relays.isEmpty()
        && relays.stream()
            .allMatch(relay -> relay.hasFoundUnreachable(addressOf(coordinator), nowUs));
  }

  private List<String> candidates(Zone zone, TimeFix now) {
    return Stream.of(
            Stream.ofNullable(plan.get(zone.number())),
            placement().toMeasure(zone, now.time().earliestUs()).stream(),
            nearestIfOwnedFromAfar(zone))
        .flatMap(ids -> ids)
        .filter(id -> !id.equals(self) && placement().isServing(id))
        .distinct()
        .map(this::addressOf)
        .toList();
  }

  /**
   * Load can take both a zone's owner and its successor out of its region. Its relays then keep a
   * link to the nearest coordinator too, which can stand in without a search if the region is cut
   * off.
   */
  private Stream<String> nearestIfOwnedFromAfar(Zone zone) {
    ZonePlacement placed = placement().of(zone);
    int linkedMs =
        Math.min(placed.distanceMs(placed.owner()), placed.distanceMs(placed.successor()));
    return linkedMs <= CatalogTimes.DISTANCE_TOLERANCE_MS
        ? Stream.empty()
        : placement().coordinators().stream()
            .map(CoordinatorEntry::id)
            .min(Comparator.comparingInt(placed::distanceMs))
            .filter(id -> placed.distanceMs(id) + CatalogTimes.DISTANCE_TOLERANCE_MS < linkedMs)
            .stream();
  }

  private void recordDistances(TimeFix now) {
    List<Distance> news = new ArrayList<>();
    for (Zone zone : zones()) {
      connections.of(zone.name()).stream()
          .map(RelayConnection::roundTripUs)
          .filter(Objects::nonNull)
          .map(roundTripUs -> (int) (roundTripUs / 1_000))
          .min(Integer::compare)
          .filter(ms -> placement().of(zone).isNews(self, ms, now.time().earliestUs()))
          .ifPresent(ms -> news.add(new Distance(zone.number(), ms)));
    }
    if (!news.isEmpty()) {
      replica.propose(new Measure(self, news));
    }
  }

  private void takePlannedZones(long beatAtUs, TimeFix now) {
    List<Zone> ready =
        plan.keySet().stream()
            .filter(number -> self.equals(plan.get(number)))
            .map(zones()::get)
            .filter(zone -> isLinked(zone, beatAtUs) || (isDraining(zone) && !wasHeard.test(zone)))
            .toList();
    List<Zone> taken = placement().worthMoving(ready, self, zones(), now.time().earliestUs());
    boolean draining = taken.stream().anyMatch(this::isDraining);
    if (!draining && !replica.catalog().queries().isEmpty()) {
      taken =
          taken.stream()
              .filter(zone -> !peers.slowOwners().lacksTimeForAZoneOf(placement().of(zone).owner()))
              .limit(1 + zones().size() / STEPS)
              .toList();
    }
    if (!taken.isEmpty()) {
      decisions.propose(
          new Move(self, taken.stream().map(Zone::number).toList()),
          "took zones " + taken.stream().map(Zone::name).toList(),
          draining ? "their owner is draining" : "it is nearer to them or has less load");
    }
  }

  /** Whether the zone's active relay has said since some time that its link here works. */
  private boolean isLinked(Zone zone, long sinceUs) {
    return connections.of(zone.name()).stream()
        .anyMatch(
            relay ->
                relay.status().active()
                    && relay.roundTripUs() != null
                    && relay.heardAtUs() >= sinceUs);
  }

  private boolean isDraining(Zone zone) {
    return !placement().isServing(placement().of(zone).owner());
  }

  private String addressOf(String id) {
    CoordinatorEntry entry = placement().coordinator(id);
    return entry == null ? "" : entry.address();
  }

  private Placement placement() {
    return replica.catalog().placement();
  }

  private List<Zone> zones() {
    return replica.catalog().rosters().latest().zones();
  }
}
