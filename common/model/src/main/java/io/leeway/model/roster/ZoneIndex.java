package io.leeway.model.roster;

import io.leeway.model.query.Matcher;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The members that have each value of one label, by zone. Most selectors ask for a value that most
 * of thousands of zones lack, and to ask each zone would take milliseconds for every selector.
 *
 * <p>It indexes one roster at a time, and moves to another by the members that differ.
 */
final class ZoneIndex {
  /** The members that have one value, in order of zone. */
  static final class Holders {
    private static final Holders NONE = new Holders();

    private final IntArrayList zones = new IntArrayList(1);
    private final IntArrayList sizes = new IntArrayList(1);
    private final List<Positions> members = new ArrayList<>(1);

    IntList zones() {
      return zones;
    }

    /** Returns the first index, from one on, that is not of an earlier zone than this. */
    int skipTo(int zone, int from) {
      int index = from;
      while (index < zones.size() && zones.getInt(index) < zone) {
        index++;
      }
      return index;
    }

    /** Returns how many a zone has, given the index that {@link #skipTo} gave for it. */
    int countAt(int index, int zone) {
      return index < zones.size() && zones.getInt(index) == zone ? sizes.getInt(index) : 0;
    }

    Positions membersAt(int index) {
      return members.get(index);
    }

    /** Returns the members that have this value or another. */
    private Holders plus(Holders others) {
      if (zones.isEmpty() || others.zones.isEmpty()) {
        return zones.isEmpty() ? others : this;
      }
      Holders both = new Holders();
      for (int own = 0, other = 0; own < zones.size() || other < others.zones.size(); ) {
        int zone = Math.min(zoneAt(own), others.zoneAt(other));
        Positions here = zoneAt(own) == zone ? members.get(own++) : Positions.NONE;
        here = others.zoneAt(other) == zone ? here.plus(others.members.get(other++)) : here;
        both.zones.add(zone);
        both.sizes.add(here.size());
        both.members.add(here);
      }
      return both;
    }

    private int zoneAt(int index) {
      return index < zones.size() ? zones.getInt(index) : Integer.MAX_VALUE;
    }

    private int indexOf(int zone) {
      return Arrays.binarySearch(zones.elements(), 0, zones.size(), zone);
    }

    private Positions membersIn(int zone) {
      int index = indexOf(zone);
      return index < 0 ? Positions.NONE : members.get(index);
    }

    private void put(int zone, Positions positions) {
      int index = indexOf(zone);
      if (index < 0) {
        zones.add(-index - 1, zone);
        sizes.add(-index - 1, positions.size());
        members.add(-index - 1, positions);
      } else if (positions.size() > 0) {
        sizes.set(index, positions.size());
        members.set(index, positions);
      } else {
        zones.removeInt(index);
        sizes.removeInt(index);
        members.remove(index);
      }
    }
  }

  private final String label;
  private final Map<String, Holders> byValue = new HashMap<>();
  private Roster indexed = Roster.EMPTY;

  ZoneIndex(String label) {
    this.label = label;
  }

  void moveTo(Roster roster, RosterScanner scanner) {
    if (indexed == Roster.EMPTY) {
      List<Map<String, Positions>> byZone =
          roster.onEveryCore().map(zone -> zone.index(label)).toList();
      for (Zone zone : scanner.scan(roster.zones())) {
        putAll(zone.number(), byZone.get(zone.number()));
      }
    } else if (roster != indexed) {
      for (int number : scanner.scan(IntList.of(roster.zonesUnlike(indexed)))) {
        Zone either = Zone.empty(number, "");
        follow(indexed.versionOf(either), roster.versionOf(either));
      }
    }
    indexed = roster;
  }

  /** The result is valid until the index is next moved. */
  Holders holdersOf(String value) {
    return byValue.getOrDefault(value, Holders.NONE);
  }

  /** The same for the members that have any of some distinct values. */
  Holders holdersOfAny(List<String> values) {
    Holders all = Holders.NONE;
    for (String value : values) {
      all = all.plus(holdersOf(value));
    }
    return all;
  }

  /** Returns the numbers, rising, of the zones in which some member may pass a test. */
  IntList zonesPassing(Matcher matcher, RosterScanner scanner) {
    BitSet zones = new BitSet();
    byValue.forEach(
        (value, holders) -> {
          if (value.isEmpty() || matcher.accepts(value)) {
            holders.zones.forEach((int zone) -> zones.set(zone));
          }
          scanner.onStep();
        });
    return IntList.of(zones.stream().toArray());
  }

  int values() {
    return byValue.size();
  }

  boolean hasOnlyEmptyValue() {
    return byValue.isEmpty() || (byValue.size() == 1 && byValue.containsKey(""));
  }

  private void follow(Zone before, Zone after) {
    int zone = after.number();
    if (before.size() == 0) {
      putAll(zone, after.index(label));
      return;
    }
    SlotChange.between(before, after).stream()
        .collect(Collectors.groupingBy(change -> change.member().label(label)))
        .forEach(
            (value, changes) -> put(value, zone, holdersOf(value).membersIn(zone).after(changes)));
  }

  private void putAll(int zone, Map<String, Positions> membersByValue) {
    membersByValue.forEach((value, members) -> put(value, zone, members));
  }

  private void put(String value, int zone, Positions members) {
    Holders holders = byValue.computeIfAbsent(value, first -> new Holders());
    holders.put(zone, members);
    if (holders.zones.isEmpty()) {
      byValue.remove(value);
    }
  }
}
