package io.leeway.model.roster;

import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How many members, slices and groups a selection has in one roster. It keeps only the counts, so
 * it can measure a query whose groups would not fit in memory.
 */
public final class Cardinalities {
  /** Counts are updated zone by zone if fewer than one zone in this many has changed. */
  private static final int ZONES_PER_CHANGE = 16;

  /** A selector's members, divided into groups by some labels or by none. */
  public record Selection(Selector selector, List<String> by) {}

  /**
   * The members are exact. With {@code by}, the slices and groups are upper bounds.
   *
   * @param slices one for each group in each zone where it has members
   */
  public record Size(long members, long slices, long groups) {
    public Size max(Size other) {
      return new Size(
          Math.max(members, other.members),
          Math.max(slices, other.slices),
          Math.max(groups, other.groups));
    }
  }

  /** The part of a size that can be added up over zones. */
  private record Count(long members, long slices) {
    static final Count ZERO = new Count(0, 0);

    Count plus(Count other) {
      return new Count(members + other.members, slices + other.slices);
    }

    Count minus(Count other) {
      return new Count(members - other.members, slices - other.slices);
    }
  }

  private final Roster roster;
  private final RosterScanner scanner;
  private final Map<Selection, Count> counts = new HashMap<>();
  private final Map<String, Integer> valuesByLabel = new HashMap<>();

  public Cardinalities(Roster roster, RosterScanner scanner) {
    this.scanner = scanner;
    this.roster = roster;
  }

  /** The same selections in another roster, with the same counts as if they were made afresh. */
  public Cardinalities movedTo(Roster other) {
    Cardinalities moved = new Cardinalities(other, scanner);
    int[] changed = other.zonesUnlike(roster);
    if (changed.length * ZONES_PER_CHANGE <= other.zones().size()) {
      counts.forEach(
          (selection, count) -> {
            Count added = countIn(other, changed, selection);
            moved.counts.put(
                selection, count.plus(added).minus(countIn(roster, changed, selection)));
          });
    }
    return moved;
  }

  /** The count is kept until {@link #forget}. */
  public Size measure(Selection selection) {
    Count count =
        counts.computeIfAbsent(
            selection, s -> countIn(roster, scanner.findCandidateZones(s.selector(), roster), s));
    if (selection.by().isEmpty()) {
      return new Size(count.members(), count.slices(), 1);
    }
    long groups = 1;
    for (String label : selection.by()) {
      int values = valuesByLabel.computeIfAbsent(label, this::countValues);
      groups = Math.min(groups * values, Grouping.MAX_GROUPS);
    }
    return new Size(count.members(), count.slices(), Math.min(groups, count.slices()));
  }

  public void forget(Selection selection) {
    counts.remove(selection);
    selection.by().forEach(valuesByLabel::remove);
  }

  /** It stops once there are more than a query may have groups. */
  private int countValues(String label) {
    Set<String> values = new HashSet<>();
    for (Zone zone : scanner.scan(roster.zones())) {
      values.addAll(zone.byValueOf(label).keySet());

      if (values.size() > Grouping.MAX_GROUPS) {
        break;
      }
    }
    return values.size();
  }

  private Count countIn(Roster roster, int[] zones, Selection selection) {
    Count total = Count.ZERO;
    for (int number : scanner.scan(IntList.of(zones))) {
      total = total.plus(countIn(roster.zone(number), selection));
    }
    return total;
  }

  private static Count countIn(@Nullable Zone zone, Selection selection) {
    if (zone == null) {
      return Count.ZERO;
    }
    long members = membersIn(zone, selection.selector());
    long slices = Math.min(members, 1);
    for (String label : selection.by()) {
      slices = Math.min(members, slices * zone.byValueOf(label).size());
    }
    return new Count(members, slices);
  }

  private static int membersIn(Zone zone, Selector selector) {
    for (Matcher matcher : selector.matchers()) {
      String value = matcher.onlyValue();
      if (value != null) {
        Positions having = zone.byValueOf(matcher.label()).get(value);
        if (having == null) {
          return 0;
        } else if (selector.matchers().size() == 1) {
          return having.size();
        }
      }
    }
    return zone.select(selector).cardinality();
  }
}
