package io.leeway.model.roster;

import io.leeway.model.query.Selector;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How many members, slices and groups a selection has in one roster. It needs only a count for each
 * zone, so it can measure a query whose groups would not fit in memory.
 */
public final class Cardinalities {
  /** A selector's members, divided into groups by some labels or by none. */
  public record Selection(Selector selector, List<String> by) {}

  /**
   * The members are exact. With {@code by}, the slices and groups are upper bounds.
   *
   * @param slices one for each group in each zone where it has members
   * @param hasKeys whether no server has some label of {@code by}, so that every group has keys
   */
  public record Size(long members, long slices, long groups, boolean hasKeys) {
    /** Returns the size rounded up by at most an eighth, which few changes of the roster move. */
    public Size rounded() {
      return new Size(roundUp(members), roundUp(slices), groups, hasKeys);
    }

    private static long roundUp(long count) {
      long unit = Math.max(1, Long.highestOneBit(count) / 8);
      return (count + unit - 1) / unit * unit;
    }

    public Size max(Size other) {
      return new Size(
          Math.max(members, other.members),
          Math.max(slices, other.slices),
          Math.max(groups, other.groups),
          hasKeys || other.hasKeys);
    }
  }

  private final Roster roster;
  private final RosterScanner scanner;

  private final Map<String, Integer> valuesByLabel = new HashMap<>();

  /** A roster is in use for some beats, and these are asked for at each change of those in use. */
  private final Map<Selection, Size> grouped = new HashMap<>();

  public Cardinalities(Roster roster, RosterScanner scanner) {
    this.scanner = scanner;
    this.roster = roster;
  }

  /** Takes the members that the selection's selector has in the roster. */
  public Size measure(Selection selection, MemberSet found) {
    if (selection.by().isEmpty()) {
      return new Size(found.members(), found.zoneNumbers().size(), 1, false);
    }
    return grouped.computeIfAbsent(selection, first -> measureGroups(first, found));
  }

  private Size measureGroups(Selection selection, MemberSet found) {
    scanner.onStep();
    long groups = 1;
    for (String label : selection.by()) {
      int values = valuesByLabel.computeIfAbsent(label, this::countValues);
      groups = Math.min(groups * values, Grouping.MAX_GROUPS);
    }
    long slices = 0;
    for (int number : found.zoneNumbers()) {
      slices += slicesIn(roster.zones().get(number), found.membersInZone(number), selection.by());
    }
    boolean hasKeys = selection.by().stream().anyMatch(roster::lacksLabel);
    return new Size(found.members(), slices, Math.min(groups, slices), hasKeys);
  }

  public Roster roster() {
    return roster;
  }

  public void forget(Selection selection) {

    grouped.remove(selection);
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

  private static long slicesIn(Zone zone, int members, List<String> by) {
    long slices = 1;
    for (String label : by) {
      slices = Math.min(members, slices * zone.byValueOf(label).size());
    }
    return slices;
  }
}
