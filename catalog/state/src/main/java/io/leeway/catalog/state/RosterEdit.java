package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;

import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The changes that one command makes to the latest roster, collected zone by zone. */
final class RosterEdit {
  /** Such a zone is made anew whenever one of its sources enrols, so it is kept small. */
  private static final int UNENROLLED_PER_ZONE = 1_000;

  /** A zone as it is going to be. */
  static final class Draft {
    private final Zone zone;
    private final SortedMap<String, @Nullable Member> changes = new TreeMap<>();
    private int size;

    private Draft(Zone zone) {
      this.zone = zone;
      this.size = zone.size();
    }

    /** Returns the zone as it was before the edit. */
    Zone zone() {
      return zone;
    }

    /** Returns the new records by id, with null for each server that leaves. */
    SortedMap<String, @Nullable Member> changes() {
      return changes;
    }

    private int number() {
      return zone.number();
    }

    private String name() {
      return zone.name();
    }

    /** Returns whether the zone had a record of the server until now. */
    private boolean set(String id, @Nullable Member member) {
      boolean had = changes.containsKey(id) ? changes.get(id) != null : zone.positionOf(id) >= 0;
      changes.put(id, member);
      size += (member == null ? 0 : 1) - (had ? 1 : 0);
      return had;
    }
  }

  private final RosterHistory rosters;
  private final Map<String, Draft> drafts = new HashMap<>();

  /** The zones of the sources that this edit has placed. */
  private final Map<String, Draft> placed = new HashMap<>();

  private int zones;
  private int sources;
  private int fullUnenrolledZones;

  RosterEdit(RosterHistory rosters) {
    this.rosters = rosters;
    this.zones = rosters.latest().zones().size();
    this.sources = rosters.sources();
  }

  /** In order of number. */
  List<Draft> drafts() {
    return drafts.values().stream().sorted(Comparator.comparingInt(Draft::number)).toList();
  }

  /** Opens a zone, unless it exists. Returns false if there is no room for it. */
  boolean open(String zone) {
    if (rosters.zoneNamed(zone) == null && !drafts.containsKey(zone)) {
      if (zones >= Roster.MAX_ZONES) {
        return false;
      }
      drafts.put(zone, new Draft(Zone.empty(zones++, zone)));
    }
    return true;
  }

  /**
   * Adds a source to an open zone, moves it there, or replaces it. Returns false, and changes
   * nothing, if there is no room.
   */
  boolean put(String zone, Member member) {
    return put(zone, member, Zone.MAX_SOURCES);
  }

  /** The same, in a zone that holds at most so many. */
  boolean put(String zone, Member member, int room) {
    Draft home = homeOf(member.id());
    boolean stays = home != null && home.name().equals(zone);
    if (!stays && (sizeOf(zone) >= room || (home == null && sources >= Roster.MAX_SOURCES))) {
      return false;
    }
    remove(member.id());
    draft(zone).set(member.id(), member);
    placed.put(member.id(), draft(zone));
    sources++;
    return true;
  }

  /** Puts a source in the first zone of unenrolled sources that has room for it. */
  boolean putUnenrolled(Member member) {
    Draft home = homeOf(member.id());
    if (home != null && home.name().startsWith(Zone.NOT_ENROLLED)) {
      return put(home.name(), member);
    }
    while (sizeOf(unenrolledZone()) >= UNENROLLED_PER_ZONE) {
      fullUnenrolledZones++;
    }
    return open(unenrolledZone()) && put(unenrolledZone(), member);
  }

  void remove(String source) {
    Draft home = homeOf(source);
    if (home != null && home.set(source, null)) {
      sources--;
    }
  }

  /** Has a source's zone made anew, because the source's maintenance has changed. */
  void renew(String source) {
    homeOf(source);
  }

  private String unenrolledZone() {
    return Zone.NOT_ENROLLED + (fullUnenrolledZones == 0 ? "" : " " + (fullUnenrolledZones + 1));
  }

  private int sizeOf(String name) {
    Draft draft = drafts.get(name);
    if (draft != null) {
      return draft.size;
    }
    Zone zone = rosters.zoneNamed(name);
    return zone == null ? 0 : zone.size();
  }

  private @Nullable Draft homeOf(String source) {
    Zone zone = rosters.zoneOf(source);
    if (zone == null || placed.containsKey(source)) {
      return placed.get(source);
    }
    return draft(zone.name());
  }

  private Draft draft(String name) {
    return drafts.computeIfAbsent(
        name, first -> new Draft(requireNonNull(rosters.zoneNamed(name))));
  }
}
