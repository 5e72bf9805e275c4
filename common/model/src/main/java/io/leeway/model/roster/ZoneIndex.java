package io.leeway.model.roster;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The zones that have each value of one label. Most selectors ask for a value that most of
 * thousands of zones lack, and to ask each zone would take milliseconds for every selector.
 *
 * <p>It indexes one roster at a time, and moves to another by visiting only the zones that differ.
 */
final class ZoneIndex {
  private final String label;
  private final Map<String, IntList> zonesByValue = new HashMap<>();
  private Roster indexed = Roster.EMPTY;

  ZoneIndex(String label) {
    this.label = label;
  }

  void moveTo(Roster roster, RosterScanner scanner) {
    if (roster != indexed) {
      for (int number : scanner.scan(IntList.of(roster.zonesUnlike(indexed)))) {
        valuesIn(indexed.zone(number)).forEach(old -> remove(old, number));
        valuesIn(roster.zone(number)).forEach(present -> add(present, number));
      }
      indexed = roster;
    }
  }

  /** Their numbers, in no order. The list is valid until the index is next moved. */
  IntList zonesWith(String value) {
    return zonesByValue.getOrDefault(value, IntList.of());
  }

  boolean hasOnlyEmptyValue() {
    return zonesByValue.keySet().stream().allMatch(String::isEmpty);
  }

  private Set<String> valuesIn(@Nullable Zone zone) {
    return zone == null ? Set.of() : zone.byValueOf(label).keySet();
  }

  private void add(String value, int zone) {
    zonesByValue.computeIfAbsent(value, absent -> new IntArrayList(1)).add(zone);
  }

  private void remove(String value, int zone) {
    IntList zones = requireNonNull(zonesByValue.get(value));
    zones.rem(zone);
    if (zones.isEmpty()) {
      zonesByValue.remove(value);
    }
  }
}
