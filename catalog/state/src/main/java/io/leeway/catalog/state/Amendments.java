package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Each zone's {@link Amendment} through time, as its owner has told it. None of this is in the log.
 * An amendment lapses unless its owner renews it, so every coordinator comes to drop one whose
 * owner has gone.
 */
public final class Amendments {
  /** This covers every instant that is still worked on, and the beats that are announced. */
  private static final int VERSIONS_KEPT = 5;

  private static final class OfZone {
    final NavigableMap<Long, Amendment> byStartUs = new TreeMap<>();
    String sender = "";
    long untilUs;
  }

  private final SortedMap<Integer, OfZone> byZone = new TreeMap<>();

  /** By id, how many zones' latest amendments have it as joined. */
  private final Map<String, Integer> joins = new HashMap<>();

  private long changes;
  private long changesOfRecords;

  Amendments() {}

  /** Takes a zone's whole amendment for the instants from one until another. */
  public void put(String sender, int zone, long fromUs, long untilUs, Amendment whole) {
    if (latestOf(zone) != whole) {
      countJoins(latestOf(zone), -1);
      countJoins(whole, 1);
    }
    OfZone known = byZone.computeIfAbsent(zone, first -> new OfZone());
    if (!known.byStartUs.isEmpty() && known.untilUs < fromUs) {
      known.byStartUs.put(known.untilUs, Amendment.NONE);
    }
    known.sender = sender;
    known.untilUs = untilUs;
    known.byStartUs.tailMap(fromUs).clear();
    if (known.byStartUs.isEmpty() || known.byStartUs.lastEntry().getValue() != whole) {
      known.byStartUs.put(fromUs, whole);
    }
    while (known.byStartUs.size() > VERSIONS_KEPT) {
      known.byStartUs.pollFirstEntry();
    }
    changes++;
  }

  /** Takes a change of what the same sender has told last. Any other sender's is ignored. */
  public void change(
      String sender,
      int zone,
      long fromUs,
      long untilUs,
      Collection<String> dropped,
      Amendment added) {
    OfZone known = byZone.get(zone);
    if (known != null && known.sender.equals(sender)) {
      put(sender, zone, fromUs, untilUs, latestOf(zone).with(dropped, added));
    }
  }

  /** Forgets those that had lapsed by an instant. */
  public void forgetLapsed(long instantUs) {
    byZone.forEach(
        (zone, known) -> {
          if (known.untilUs <= instantUs) {
            countJoins(latestOf(zone), -1);
          }
        });
    changes += byZone.values().removeIf(known -> known.untilUs <= instantUs) ? 1 : 0;
  }

  private void countJoins(Amendment amendment, int by) {
    for (String id : amendment.joined().keySet()) {
      joins.merge(id, by, (count, more) -> count + more == 0 ? null : count + more);
    }
  }

  /** Returns the last that has been told of a zone, which may not count yet. */
  public Amendment latestOf(int zone) {
    OfZone known = byZone.get(zone);
    return known == null ? Amendment.NONE : requireNonNull(known.byStartUs.lastEntry()).getValue();
  }

  /** Returns those that are kept of a zone, by the instant from which each counts. */
  public SortedMap<Long, Amendment> historyOf(int zone) {
    OfZone known = byZone.get(zone);
    return known == null
        ? Collections.emptySortedMap()
        : Collections.unmodifiableSortedMap(known.byStartUs);
  }

  /** Returns the number of the zone that a server has joined, or a negative number. */
  public int zoneJoinedBy(String id) {
    if (!joins.containsKey(id)) {
      return -1;
    }
    for (int zone : byZone.keySet()) {
      if (latestOf(zone).joined().containsKey(id)) {
        return zone;
      }
    }
    return -1;
  }

  public boolean isEmpty() {
    return byZone.isEmpty();
  }

  /** Returns those that count at an instant and say anything, by their zones' numbers. */
  SortedMap<Integer, Amendment> at(long instantUs) {
    SortedMap<Integer, Amendment> inForce = new TreeMap<>();
    byZone.forEach(
        (zone, known) -> {
          Map.Entry<Long, Amendment> entry = known.byStartUs.floorEntry(instantUs);
          if (entry != null && instantUs < known.untilUs && !entry.getValue().isEmpty()) {
            inForce.put(zone, entry.getValue());
          }
        });
    return inForce;
  }

  /** Returns the instants from which some zone has another amendment, or none. */
  LongStream turnsUs() {
    LongStream.Builder turnsUs = LongStream.builder();
    for (OfZone known : byZone.values()) {
      known.byStartUs.keySet().forEach(turnsUs::add);
      turnsUs.add(known.untilUs);
    }
    return turnsUs.build();
  }

  /** Returns a count that grows whenever they, or the records that they depend on, change. */
  long changes() {
    return changes;
  }

  long changesOfRecords() {
    return changesOfRecords;
  }

  void onRecordsChanged() {
    if (!byZone.isEmpty()) {
      changes++;
      changesOfRecords++;
    }
  }
}
