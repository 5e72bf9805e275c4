package io.leeway.model.roster;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The members that have each value of one label, by zone. Most selectors ask for a value that most
 * of thousands of zones lack, and to ask each zone would take milliseconds for every selector.
 *
 * <p>It indexes one roster at a time, and moves to another by visiting only the zones that differ.
 */
final class ZoneIndex {
  private final String label;
  private final Map<String, Int2ObjectMap<Positions>> zonesByValue = new HashMap<>();
  private Roster indexed = Roster.EMPTY;

  ZoneIndex(String label) {
    this.label = label;
  }

  void moveTo(Roster roster, RosterScanner scanner) {
    if (roster != indexed) {
      for (int number : scanner.scan(IntList.of(roster.zonesUnlike(indexed)))) {
        valuesIn(indexed.zone(number)).keySet().forEach(old -> remove(old, number));
        valuesIn(roster.zone(number)).forEach((value, members) -> add(value, number, members));
      }
      indexed = roster;
    }
  }

  /** Returns them by the number of their zone. The map is valid until the index is next moved. */
  Int2ObjectMap<Positions> membersWith(String value) {
    return zonesByValue.getOrDefault(value, Int2ObjectMaps.emptyMap());
  }

  boolean hasOnlyEmptyValue() {
    return zonesByValue.keySet().stream().allMatch(String::isEmpty);
  }

  private Map<String, Positions> valuesIn(@Nullable Zone zone) {
    return zone == null ? Map.of() : zone.byValueOf(label);
  }

  private void add(String value, int zone, Positions members) {
    zonesByValue
        .computeIfAbsent(value, absent -> new Int2ObjectOpenHashMap<>(1))
        .put(zone, members);
  }

  private void remove(String value, int zone) {
    Int2ObjectMap<Positions> zones = requireNonNull(zonesByValue.get(value));
    zones.remove(zone);
    if (zones.isEmpty()) {
      zonesByValue.remove(value);
    }
  }
}
