package io.leeway.model.roster;

import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
import it.unimi.dsi.fastutil.ints.Int2IntRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The sources that are in only one of two rosters. One that has changed counts as two. A hundredth
 * of a fleet is spread over nearly all of its zones, so it is far cheaper to ask which of these a
 * selector picks than to search the zones that have changed.
 */
final class RosterDifference {
  /** A source that comes to a zone, with a count of 1, or leaves it, with -1. */
  private record Change(int zone, Member member, int count) {}

  private final Roster before;
  private final Roster after;
  private final RosterScanner scanner;
  private final int[] zones;
  private final List<Change> changes = new ArrayList<>();
  private final Map<String, Map<String, List<Change>>> byLabel = new HashMap<>();
  private @Nullable CommonNames common;

  RosterDifference(Roster before, Roster after, RosterScanner scanner) {
    this.before = before;
    this.after = after;
    this.scanner = scanner;
    this.zones = after.zonesUnlike(before);
    for (int number : scanner.scan(IntList.of(zones))) {
      compare(number, membersOf(before.zone(number)), membersOf(after.zone(number)));
    }
  }

  boolean isBetween(Roster first, Roster second) {
    return first == before && second == after;
  }

  /** The numbers, rising, of the zones that are not the same version in both. */
  int[] zones() {
    return zones;
  }

  /** How many members a selector gains, by zone number. A loss is negative. */
  Int2IntSortedMap gainsOf(Selector selector) {
    Int2IntSortedMap gains = new Int2IntRBTreeMap();
    for (Change change : scanner.scan(candidatesFor(selector))) {
      if (change.member().isSelectedBy(selector)) {
        gains.mergeInt(change.zone(), change.count(), Integer::sum);
      }
    }
    return gains;
  }

  /** Both lists are in order of id. */
  private void compare(int zone, List<Member> old, List<Member> present) {
    int oldIndex = 0;
    for (Member member : present) {
      while (oldIndex < old.size() && isBefore(old.get(oldIndex), member)) {
        changes.add(new Change(zone, old.get(oldIndex++), -1));
      }
      if (oldIndex < old.size() && old.get(oldIndex).equals(member)) {
        oldIndex++;
      } else {
        changes.add(new Change(zone, member, 1));
      }
    }
    old.subList(oldIndex, old.size()).forEach(gone -> changes.add(new Change(zone, gone, -1)));
  }

  private static boolean isBefore(Member one, Member other) {
    return one != other && one.id().compareTo(other.id()) < 0;
  }

  private List<Change> candidatesFor(Selector selector) {
    List<Change> fewest = changes;
    for (Matcher matcher : selector.matchers()) {
      String value = matcher.onlyValue();
      if (value != null
          && !value.isEmpty()
          && !(matcher.passesAbsent() && isLacked(matcher.label()))) {
        List<Change> having =
            byLabel.computeIfAbsent(matcher.label(), this::index).getOrDefault(value, List.of());
        fewest = having.size() < fewest.size() ? having : fewest;
      }
    }
    return fewest;
  }

  private boolean isLacked(String label) {
    if (common == null) {
      common = CommonNames.ofAll(changes.stream().map(Change::member).map(CommonNames::of));
    }
    return !common.allHave(label);
  }

  /** Without the empty value, so that a name that a client has made up takes no room. */
  private Map<String, List<Change>> index(String label) {
    Map<String, List<Change>> byValue = new HashMap<>();
    for (Change change : scanner.scan(changes)) {
      String value = change.member().label(label);
      if (!value.isEmpty()) {
        byValue.computeIfAbsent(value, first -> new ArrayList<>()).add(change);
      }
    }
    return byValue;
  }

  private static List<Member> membersOf(@Nullable Zone zone) {
    return zone == null ? List.of() : List.copyOf(zone.members());
  }
}
