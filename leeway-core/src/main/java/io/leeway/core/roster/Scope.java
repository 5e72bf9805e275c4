package io.leeway.core.roster;

import io.leeway.core.query.Selector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The members of a selector in one roster, zone by zone.
 *
 * @param slices in order of zone number, and none empty
 */
public record Scope(Roster roster, List<Slice> slices, int members) {
  public static final Scope NONE = new Scope(Roster.EMPTY, List.of(), 0);

  /** The members in one zone. */
  public record Slice(Zone zone, Positions positions) {}

  /** The same selector in another roster. Only the zones that differ are searched. */
  public Scope in(Roster other, Selector selector) {
    List<Slice> found = new ArrayList<>();
    int count = 0;
    for (Zone zone : other.zones()) {
      Slice slice =
          zone == roster.zone(zone.number()) ? slice(zone.number()) : pick(zone, selector);
      if (slice != null) {
        found.add(slice);
        count += slice.positions().size();
      }
    }
    return new Scope(other, found, count);
  }

  public @Nullable Slice slice(int zoneNumber) {
    int low = 0;
    int high = slices.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int number = slices.get(middle).zone().number();
      if (number == zoneNumber) {
        return slices.get(middle);
      } else if (number < zoneNumber) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return null;
  }

  private static @Nullable Slice pick(Zone zone, Selector selector) {
    BitSet chosen = zone.select(selector);
    return chosen.isEmpty() ? null : new Slice(zone, Positions.of(chosen));
  }
}
