package io.leeway.core.roster;

import io.leeway.core.query.Matcher;
import io.leeway.core.query.Selector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The members of a selector in one roster, zone by zone. */
public final class Scope {
  public static final Scope NONE = new Scope(Roster.EMPTY, List.of());

  /** The members in one zone. */
  public record Slice(Zone zone, Positions positions) {}

  private final Roster roster;
  private final List<Slice> slices;
  private final int members;

  /** Of each slice, so that a coordinator finds its own without visiting everyone else's. */
  private final int[] zoneNumbers;

  /** Of each slice too, so that the members of many zones are counted without visiting any. */
  private final int[] sizes;

  private Scope(Roster roster, List<Slice> slices) {
    this.roster = roster;
    this.slices = List.copyOf(slices);
    this.zoneNumbers = slices.stream().mapToInt(slice -> slice.zone().number()).toArray();
    this.sizes = slices.stream().mapToInt(slice -> slice.positions().size()).toArray();
    this.members = Arrays.stream(sizes).sum();
  }

  private Scope(Roster roster, Scope same) {
    this.roster = roster;
    this.slices = same.slices;
    this.zoneNumbers = same.zoneNumbers;
    this.sizes = same.sizes;
    this.members = same.members;
  }

  public Roster roster() {
    return roster;
  }

  /** In order of zone number, and none empty. */
  public List<Slice> slices() {
    return slices;
  }

  public int members() {
    return members;
  }

  public boolean touches(BitSet zones) {
    for (int number : zoneNumbers) {
      if (zones.get(number)) {
        return true;
      }
    }
    return false;
  }

  public int membersOutside(BitSet zones) {
    int outside = 0;
    for (int index = 0; index < zoneNumbers.length; index++) {
      outside += zones.get(zoneNumbers[index]) ? 0 : sizes[index];
    }
    return outside;
  }

  /** The ids of the first few of those. */
  public List<String> namesOutside(BitSet zones, int limit) {
    List<String> names = new ArrayList<>();
    for (int index = 0; index < zoneNumbers.length && names.size() < limit; index++) {
      if (!zones.get(zoneNumbers[index])) {
        Slice slice = slices.get(index);
        for (int i = 0; i < sizes[index] && names.size() < limit; i++) {
          names.add(slice.zone().members().get(slice.positions().get(i)).id());
        }
      }
    }
    return List.copyOf(names);
  }

  public List<Slice> slicesIn(BitSet zones) {
    List<Slice> found = new ArrayList<>();
    for (int index = 0; index < zoneNumbers.length; index++) {
      if (zones.get(zoneNumbers[index])) {
        found.add(slices.get(index));
      }
    }
    return found;
  }

  /** The same selector in another roster. Only the zones that differ are searched. */
  public Scope in(Roster other, Selector selector) {
    Map<Integer, @Nullable Slice> changes = new HashMap<>();
    for (int number = 0; number < Math.max(roster.zones().size(), other.zones().size()); number++) {
      Zone zone = other.zone(number);
      if (zone != roster.zone(number)) {
        Slice slice = zone == null ? null : pick(zone, selector);
        if (slice != null || slice(number) != null) {
          changes.put(number, slice);
        }
      }
    }
    return changes.isEmpty() ? new Scope(other, this) : new Scope(other, with(changes));
  }

  public @Nullable Slice slice(int zoneNumber) {
    int index = Arrays.binarySearch(zoneNumbers, zoneNumber);
    return index < 0 ? null : slices.get(index);
  }

  /** Where a change is null, the zone no longer has a slice. */
  private List<Slice> with(Map<Integer, @Nullable Slice> changes) {
    List<Slice> changed = new ArrayList<>(slices);
    changed.removeIf(slice -> changes.containsKey(slice.zone().number()));
    changes.values().stream().filter(Objects::nonNull).forEach(changed::add);
    changed.sort(Comparator.comparingInt(slice -> slice.zone().number()));
    return changed;
  }

  private static @Nullable Slice pick(Zone zone, Selector selector) {
    // Most selectors ask for one value, which most of thousands of zones do not have.
    for (Matcher matcher : selector.matchers()) {
      String value = matcher.onlyValue();
      if (value != null) {
        Positions having = zone.byValueOf(matcher.label()).get(value);
        if (having == null) {
          return null;
        } else if (selector.matchers().size() == 1) {
          return zone.sliceOf(having);
        }
      }
    }
    BitSet chosen = zone.select(selector);
    return chosen.isEmpty() ? null : zone.sliceOf(Positions.of(chosen));
  }
}
