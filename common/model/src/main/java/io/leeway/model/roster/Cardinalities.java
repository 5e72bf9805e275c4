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

  /**
   * How many values a label has.
   *
   * @param byZone is zero for a zone until it is asked for
   */
  private record Values(String label, int[] byZone, int inAll) {}

  private final Roster roster;
  private final RosterScanner scanner;

  private final Map<String, Values> valuesByLabel = new HashMap<>();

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
    List<Values> ofLabels =
        selection.by().stream()
            .map(label -> valuesByLabel.computeIfAbsent(label, this::countValues))
            .toList();
    long groups = 1;
    for (Values values : ofLabels) {
      groups = Math.min(groups * values.inAll, Grouping.MAX_GROUPS);
    }

    long slices = 0;
    Census census = found.census();
    for (int index = 0; index < census.zones(); index++) {
      slices += slicesIn(census.numberAt(index), census.sizeAt(index), ofLabels);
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
  private Values countValues(String label) {
    Set<String> values = new HashSet<>();
    for (Zone zone : scanner.scan(roster.zones())) {
      values.addAll(zone.byValueOf(label).keySet());
      if (values.size() > Grouping.MAX_GROUPS) {
        break;
      }
    }
    return new Values(label, new int[roster.zones().size()], values.size());
  }

  private long slicesIn(int zone, int members, List<Values> ofLabels) {
    long slices = 1;
    for (int index = 0; index < ofLabels.size(); index++) {
      Values values = ofLabels.get(index);
      if (values.byZone[zone] == 0) {
        values.byZone[zone] = roster.zones().get(zone).byValueOf(values.label).size();
      }
      slices = Math.min(members, slices * values.byZone[zone]);
    }
    return slices;
  }
}
