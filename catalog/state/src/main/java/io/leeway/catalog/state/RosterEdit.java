package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;

import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The changes that one command makes to the latest roster, collected zone by zone. */
final class RosterEdit {
  /** Such a zone is made anew whenever one of its sources enrols, so it is kept small. */
  private static final int UNENROLLED_PER_ZONE = 1_000;

  /** A zone as it is going to be. */
  record Draft(int number, String name, Map<String, Member> members) {}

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
      drafts.put(zone, new Draft(zones++, zone, new HashMap<>()));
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
    draft(zone).members().put(member.id(), member);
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
    if (home != null && home.members().remove(source) != null) {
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
      return draft.members().size();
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
    return drafts.computeIfAbsent(name, this::copy);
  }

  private Draft copy(String name) {
    Zone zone = requireNonNull(rosters.zoneNamed(name));
    Map<String, Member> members = new HashMap<>();
    zone.members().forEach(member -> members.put(member.id(), member));
    return new Draft(zone.number(), name, members);
  }
}
