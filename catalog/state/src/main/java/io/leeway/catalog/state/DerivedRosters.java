package io.leeway.catalog.state;

import io.leeway.model.membership.RunClaim;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.seal.Sha256;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Makes the changes to a roster that the catalog has been unable to record: the ends of
 * maintenance, and the {@link Amendments}. A derived roster's version is a hash of its content. So
 * coordinators that know the same come to the same version, and any others' partials are set aside.
 */
final class DerivedRosters {
  /** What the catalog's latest records say against an amendment, which may be out of date. */
  interface Records {
    /** Returns whether a server has enrolled by another run than the one that said goodbye. */
    boolean hasReturned(String id, long run);

    /** Returns whether a claim's run has since ended, or its id has enrolled in another zone. */
    boolean rulesOut(RunClaim claim, int zone);

    /** Returns the version of a zone that these records are of. */
    Zone latestOf(Zone zone);
  }

  private static final int KEPT = 8;

  /** All that a derived roster follows from, besides the recorded one. */
  private record Causes(long recordsChanges, long windowsEnded, Map<Integer, Amendment> byZone) {
    /** To compare what two amendments say would cost as much as to derive the roster. */
    boolean areThoseOf(Causes other) {
      return recordsChanges == other.recordsChanges
          && windowsEnded == other.windowsEnded
          && byZone.keySet().equals(other.byZone.keySet())
          && byZone.keySet().stream().allMatch(zone -> byZone.get(zone) == other.byZone.get(zone));
    }
  }

  /** The result for the instants from one until before another, as of a count of changes. */
  private record Derived(
      Roster recorded, long fromUs, long untilUs, long changes, Causes causes, Roster roster) {
    boolean covers(long instantUs) {
      return fromUs <= instantUs && instantUs < untilUs;
    }
  }

  private final Deque<Derived> latest = new ArrayDeque<>();
  private final Map<Zone, Zone> latestZones = new HashMap<>();
  private long changesOfZones;

  /** Returns the roster itself if nothing of it has changed by the instant. */
  Roster at(Roster recorded, long instantUs, Amendments amendments, Records records) {
    for (Derived known : latest) {
      if (known.recorded == recorded
          && known.covers(instantUs)
          && known.changes == amendments.changes()) {
        return known.roster;
      }
    }
    long[] endsUs =
        recorded.zonesWithMaintenance().stream()
            .flatMap(zone -> zone.maintenance().values().stream())
            .mapToLong(Long::longValue)
            .toArray();
    Causes causes =
        new Causes(
            amendments.changesOfRecords(),
            Arrays.stream(endsUs).filter(endUs -> endUs <= instantUs).count(),
            amendments.at(instantUs));
    Roster roster =
        latest.stream()
            .filter(known -> known.recorded == recorded && known.causes.areThoseOf(causes))
            .map(Derived::roster)
            .findFirst()
            .orElseGet(() -> derive(recorded, instantUs, causes.byZone, records));
    // Each spike asks about an instant of its own, and must not push the beats' rosters out.
    long fromUs = Long.MIN_VALUE;
    long untilUs = Long.MAX_VALUE;
    for (long turnUs : LongStream.concat(Arrays.stream(endsUs), amendments.turnsUs()).toArray()) {
      if (turnUs <= instantUs) {
        fromUs = Math.max(fromUs, turnUs);
      } else {
        untilUs = Math.min(untilUs, turnUs);
      }
    }
    latest.removeIf(known -> known.roster == roster && known.covers(instantUs));
    latest.addFirst(new Derived(recorded, fromUs, untilUs, amendments.changes(), causes, roster));
    if (latest.size() > KEPT) {
      latest.removeLast();
    }
    return roster;
  }

  /** Returns a zone with the last amendment that has been told, and with all its maintenance. */
  Zone latest(Zone zone, Amendments amendments, Records records) {
    if (amendments.changes() != changesOfZones) {
      changesOfZones = amendments.changes();
      latestZones.clear();
    }
    return latestZones.computeIfAbsent(
        zone,
        first ->
            derive(
                zone,
                Long.MIN_VALUE,
                amendments.latestOf(zone.number()),
                new HashSet<>(),
                records));
  }

  private Roster derive(
      Roster recorded, long instantUs, Map<Integer, Amendment> amendments, Records records) {
    if (amendments.isEmpty() && !recorded.hasExpiredAt(instantUs)) {
      return recorded;
    }
    List<Zone> zones = new ArrayList<>();
    Set<String> placed = new HashSet<>();
    // The records rule out only those that are in another zone now, and not at the instant.
    for (Zone zone : amendments.isEmpty() ? List.<Zone>of() : recorded.zones()) {
      zone.positionsUnlike(records.latestOf(zone)).stream()
          .mapToObj(zone::occupant)
          .filter(Objects::nonNull)
          .forEach(member -> placed.add(member.id()));
    }
    WireWriter content = new WireWriter().unsigned(recorded.version());
    for (Zone zone : recorded.zones()) {
      Amendment amendment = amendments.getOrDefault(zone.number(), Amendment.NONE);
      Zone derived = derive(zone, instantUs, amendment, placed, records);
      if (derived != zone) {
        zones.add(derived);
        content.fixed64(derived.version());
      }
    }
    long version = versionOf(content);
    return zones.isEmpty()
        ? recorded
        : latest.stream()
            .map(Derived::roster)
            .filter(known -> known.version() == version)
            .findFirst()
            .orElseGet(() -> recorded.derived(version, zones));
  }

  /**
   * Returns one zone as it is at an instant.
   *
   * @param placed ids that may not join, to which those that do are added
   */
  private Zone derive(
      Zone zone, long instantUs, Amendment amendment, Set<String> placed, Records records) {
    if (amendment.isEmpty() && zone.maintenance().isEmpty()) {
      return zone;
    }
    WireWriter content = new WireWriter().unsigned(zone.number()).unsigned(zone.version());
    Map<String, Long> resting = new HashMap<>(zone.maintenance());
    resting.values().removeIf(untilUs -> untilUs <= instantUs);
    BitSet vacated = new BitSet();
    amendment
        .left()
        .forEach(
            (id, run) -> {
              if (zone.positionOf(id) >= 0 && !records.hasReturned(id, run)) {
                vacated.set(zone.positionOf(id));
              }
            });
    content.unsigned(resting.size()).bytes(vacated.toByteArray());
    SortedMap<Integer, Member> seated = new TreeMap<>();
    List<Amendment.Seat> displaced = new ArrayList<>();
    for (Amendment.Seat seat : amendment.joined().values()) {
      String id = seat.member().id();
      if (seat.replacesRecordIn(zone) && !records.rulesOut(seat.claim(), zone.number())) {
        seat.member().write(content.unsigned(zone.positionOf(id)));
        vacated.set(zone.positionOf(id));
        seated.put(zone.positionOf(id), seat.member());
      } else if (seat.isOfNewServer()
          && zone.positionOf(id) < 0
          && !records.rulesOut(seat.claim(), zone.number())
          && placed.add(id)) {
        seat.fingerprint().write(content.unsigned(seat.slot()));
        if (zone.occupant(seat.slot()) != null
            || seated.putIfAbsent(seat.slot(), seat.member()) != null) {
          displaced.add(seat);
        }
      }
    }
    int slot = Math.max(zone.slots(), seated.isEmpty() ? 0 : seated.lastKey() + 1);
    for (Amendment.Seat seat : displaced) {
      seated.put(slot++, seat.member());
    }
    if (seated.isEmpty() && vacated.isEmpty() && resting.size() == zone.maintenance().size()) {
      return zone;
    }
    long version = versionOf(content);
    return reuse(zone.number(), version, () -> zone.derived(version, vacated, seated, resting));
  }

  /** A zone's indexes are built once for each object. */
  private Zone reuse(int number, long version, Supplier<Zone> anew) {
    for (Derived known : latest) {
      Zone zone = known.roster.zone(number);
      if (zone != null && zone.version() == version) {
        return zone;
      }
    }
    return anew.get();
  }

  /** No revision of the catalog is as large. */
  private static long versionOf(WireWriter content) {
    return ByteBuffer.wrap(Sha256.of(content.toBytes())).getLong() >>> 2 | 1L << 62;
  }
}
