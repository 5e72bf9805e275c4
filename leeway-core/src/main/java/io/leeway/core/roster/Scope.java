package io.leeway.core.roster;

import io.leeway.core.query.Matcher;
import io.leeway.core.query.Selector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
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

  private Scope(Roster roster, List<Slice> slices) {
    this.roster = roster;
    this.slices = slices;
    this.members = slices.stream().mapToInt(slice -> slice.positions().size()).sum();
    this.zoneNumbers = slices.stream().mapToInt(slice -> slice.zone().number()).toArray();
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
    List<Slice> found = new ArrayList<>();

    for (Zone zone : other.zones()) {
      Slice slice =
          zone == roster.zone(zone.number()) ? slice(zone.number()) : pick(zone, selector);
      if (slice != null) {
        found.add(slice);
      }
    }
    return new Scope(other, found);
  }

  public @Nullable Slice slice(int zoneNumber) {
    int index = Arrays.binarySearch(zoneNumbers, zoneNumber);
    return index < 0 ? null : slices.get(index);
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
          return new Slice(zone, having);
        }
      }
    }
    BitSet chosen = zone.select(selector);
    return chosen.isEmpty() ? null : new Slice(zone, Positions.of(chosen));
  }
}
