package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Hold.Scope;
import io.leeway.model.membership.Pins;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which zones' witnesses each write must reach, by what it has changed in the catalog. A
 * client's write that no narrower rule covers must reach those of every zone.
 */
final class HoldRules {
  /**
   * What a command may be about to change.
   *
   * @param resting the servers of the maintenance window that the command names
   * @param announced the entry of the coordinator that the command announces
   */
  record Before(
      Roster roster,
      Settings settings,
      @Nullable StandingQuery query,
      List<String> resting,
      @Nullable CoordinatorEntry announced) {}

  private final Catalog catalog;
  private final PendingWrites pending;

  /** It is false until the first command, since an earlier version's snapshot lists no witness. */
  private boolean hasChosenWitnesses;

  HoldRules(Catalog catalog, PendingWrites pending) {
    this.catalog = catalog;
    this.pending = pending;
  }

  Before before(Command command) {
    String id =
        command instanceof Command.PutQuery put
            ? put.id()
            : command instanceof Command.DeleteQuery delete ? delete.id() : "";
    return new Before(
        catalog.rosters().latest(),
        catalog.settings(),
        catalog.queries().get(id),
        restingBy(command),
        command instanceof Command.Announce announce
            ? catalog.placement().coordinator(announce.coordinator())
            : null);
  }

  /** Follows a command that has been applied, with whatever outcome. */
  @SuppressWarnings("ReferenceEquality") // The catalog replaces only what has changed.
  void after(Command command, Outcome outcome, Before before) {
    long revision = catalog.revision();
    Roster roster = catalog.rosters().latest();
    boolean isDone = outcome.kind() == Outcome.Kind.DONE;
    List<String> resting =
        isDone
            ? Stream.concat(before.resting().stream(), restingBy(command).stream()).toList()
            : List.of();
    if (roster != before.roster() || !resting.isEmpty()) {
      holdRoster(command, before.roster(), roster, resting);
    } else if (isDone && !hasNarrowerRule(command)) {
      List<String> things = catalog.thingsOf(command);
      if (!things.isEmpty()) {
        pending.holdEverywhere(revision, things);
      }
    }
    if (!catalog.settings().equals(before.settings())) {
      pending.holdEverywhere(revision, List.of(Edit.SETTINGS));
    }
    StandingQuery old = before.query();
    if (old != null && !old.isAlertRanking() && pending.hasWitnesses()) {
      StandingQuery now = catalog.queries().get(old.id());
      if (now == null || now.revision() != old.revision()) {
        pending.holdQuery(revision, zonesAllowing(old, roster), Edit.ofQuery(old.id()));
      }
    }
    if (isDone) {
      followCluster(command, revision, before);
    }
    if (!hasChosenWitnesses) {
      hasChosenWitnesses = true;
      roster.zones().forEach(zone -> chooseWitnesses(zone.name()));
    }
    pending.onSettled(catalog.rosters().settledRevision(revision), revision);
  }

  /** Returns whether a command that has left the roster as it was need not reach every zone. */
  private static boolean hasNarrowerRule(Command command) {
    boolean isHeldByWhatItChanges =
        command instanceof Command.PutQuery
            || command instanceof Command.DeleteQuery
            || command instanceof Command.Configure
            || command instanceof Command.Forget
            || command instanceof Command.ForgetRelay;
    boolean hasChangedNothing =
        command instanceof Command.DeclareMetric
            || command instanceof Command.DeleteMetric
            || command instanceof Command.Enrol
            || command instanceof FleetChange.EndMaintenance;
    boolean changesNoAnswer =
        command instanceof Command.Drain
            || command instanceof FleetChange.ConfirmRetirements
            || command instanceof FleetChange.Unlist;
    return isHeldByWhatItChanges || hasChangedNothing || changesNoAnswer;
  }

  private void followCluster(Command command, long revision, Before before) {
    if (command instanceof FleetChange.PinZone pin) {
      Zone zone = catalog.rosters().zoneNamed(pin.zone());
      if (zone != null) {
        pending.onReshaped(zone.number(), revision);
        chooseWitnesses(pin.zone());
      }
    } else if (command instanceof Command.RecordRelays seen) {
      seen.byZone().keySet().stream().sorted().forEach(this::chooseWitnesses);
    } else if (command instanceof Command.ForgetRelay gone) {
      chooseWitnesses(gone.zone());
    } else if (command instanceof Command.Announce announce) {
      followAnnouncement(announce, before.announced(), revision);
    } else if (command instanceof Command.Forget forget) {
      if (forget.force()) {
        pending.stopForgetting(forget.coordinator());
      } else if (!pending.isBeingForgotten(forget.coordinator())) {
        pending.onForgotten(forget.coordinator(), revision);
      }
    }
  }

  /** A process at another address may only be cut off, so its replacement forgets it. */
  private void followAnnouncement(
      Command.Announce announce, @Nullable CoordinatorEntry old, long revision) {
    pending.stopForgetting(announce.coordinator());
    if (old != null && !old.address().equals(announce.address())) {
      pending.stopForgetting(CoordinatorEntry.nameOfProcess(old.id(), announce.address()));
      pending.onForgotten(old.nameOfProcess(), revision);
    }
  }

  /**
   * A lone relay is no witness, or the loss of its host could hold writes up. Nor are those of a
   * zone without pins: every query needs that zone, so no region could answer alone.
   */
  private void chooseWitnesses(String name) {
    Zone zone = catalog.rosters().zoneNamed(name);
    if (zone != null && !zone.isOfUnenrolled()) {
      List<String> relays = catalog.knownRelays().placedOf(name);
      boolean hasAny = relays.size() == KnownRelays.PAIR && pinsOf(zone).limitAnyLabel();
      pending.setWitnesses(zone.number(), hasAny ? relays : List.of(), catalog.revision());
    }
  }

  private BitSet zonesAllowing(StandingQuery query, Roster roster) {
    BitSet zones = new BitSet();
    for (Zone zone : roster.zones()) {
      Pins pins = pinsOf(zone);
      if (!zone.isOfUnenrolled()
          && query.query().expression().terms().stream()
              .anyMatch(term -> pins.allowsMemberOf(term.selector()))) {
        zones.set(zone.number());
      }
    }
    return zones;
  }

  /**
   * Returns the servers of the window that a command names. The roster need not change for one that
   * has no record, or that another window covers, though that window may be pending.
   */
  private List<String> restingBy(Command command) {
    String name = null;
    if (command instanceof FleetChange.StartMaintenance start) {
      name = start.name();
    } else if (command instanceof FleetChange.ExtendMaintenance extend) {
      name = extend.name();
    } else if (command instanceof FleetChange.EndMaintenance end) {
      name = end.name();
    } else if (command instanceof FleetChange.RestoreMaintenance restore) {
      name = restore.part().name();
    }
    MaintenanceWindow window =
        name == null ? null : catalog.fleet().maintenance().windows().get(name);
    return window == null ? List.of() : window.sources();
  }

  private void holdRoster(Command command, Roster before, Roster after, List<String> resting) {
    Scope scope = scopeOf(command);
    BitSet zones = new BitSet();
    Set<String> things = new LinkedHashSet<>(catalog.thingsOf(command));
    List<Member> strays = new ArrayList<>();
    BitSet ofResting = new BitSet();
    for (String id : resting) {
      Zone zone = catalog.rosters().zoneOf(id);
      if (zone == null) {
        // A server with no record may return in any zone, whose owner then goes by the window.
        scope = Scope.EVERY_ZONE;
      } else if (zone.isOfUnenrolled()) {
        strays.add(requireNonNull(catalog.rosters().member(id)));
      } else {
        ofResting.set(zone.number());
      }
    }
    BitSet touched = (BitSet) ofResting.clone();
    Arrays.stream(after.zonesUnlike(before)).forEach(touched::set);
    for (int number : touched.stream().toArray()) {
      Zone zone = after.zones().get(number);
      Zone old = before.zone(number);
      if (old == null && !zone.isOfUnenrolled()) {
        pending.onReshaped(zone.number(), catalog.revision());
        chooseWitnesses(zone.name());
      }
      zones.set(zone.number(), !zone.isOfUnenrolled());
      compare(before.versionOf(zone), zone, things, strays);
    }
    for (Member member : strays) {
      if (scope != Scope.EVERY_ZONE && !addZoneAllowing(member, zones, after)) {
        scope = Scope.EVERY_ZONE;
      }
    }
    if (!things.isEmpty()) {
      pending.holdRoster(catalog.revision(), scope, zones, List.copyOf(things));
    }
  }

  /** Collects the servers whose records differ, and those whose queries may not need this zone. */
  private void compare(Zone old, Zone zone, Set<String> things, List<Member> strays) {
    for (int position : zone.positionsUnlike(old).stream().toArray()) {
      Member was = old.occupant(position);
      Member now = zone.occupant(position);
      if (was != null && !Objects.equals(was, now)) {
        things.add(Edit.ofSource(was.id()));
        if (!pinsOf(zone).allows(was)) {
          strays.add(was);
        }
      }
      if (now != null && !Objects.equals(was, now)) {
        things.add(Edit.ofSource(now.id()));
      }
      if (now != null && zone.isOfUnenrolled()) {
        strays.add(now);
      }
    }
  }

  /**
   * A server may be only expected, or have left a zone whose pins no longer allow it. Its queries
   * still need any zone that could take it.
   */
  private boolean addZoneAllowing(Member stray, BitSet zones, Roster roster) {
    int found =
        IntStream.concat(zones.stream(), IntStream.range(0, roster.zones().size()))
            .filter(number -> !roster.zones().get(number).isOfUnenrolled())
            .filter(number -> pinsOf(roster.zones().get(number)).allows(stray))
            .findFirst()
            .orElse(-1);
    if (found >= 0) {
      zones.set(found);
    }
    return found >= 0;
  }

  /** These commands give a zone no record that its pins rule out. */
  private static Scope scopeOf(Command command) {
    if (command instanceof FleetChange.RecordRuns || command instanceof FleetChange.RetireSilent) {
      return Scope.EACH_OF_OWNED;
    }
    return command instanceof Command.Retire
            || command instanceof FleetChange.StartMaintenance
            || command instanceof FleetChange.ExtendMaintenance
            || command instanceof FleetChange.EndMaintenance
            || command instanceof FleetChange.RestoreMaintenance
        ? Scope.EACH_OF
        : Scope.EVERY_ZONE;
  }

  private Pins pinsOf(Zone zone) {
    return catalog.fleet().runs().pinsOf(zone.name());
  }
}
