package io.leeway.model.roster;

import static java.util.Objects.requireNonNullElseGet;

import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The sources that are in only one of two rosters. One that has changed counts as two. A hundredth
 * of a fleet is spread over nearly all of its zones, so it is far cheaper to ask which of these a
 * selector picks than to search the zones that have changed.
 */
final class RosterDifference {
  /** The changes by their values of a label, and whether any has none. */
  private record Index(Map<String, List<SlotChange>> byValue, boolean isLacked) {}

  private final Roster before;
  private final Roster after;
  private final RosterScanner scanner;

  private final List<SlotChange> changes = new ArrayList<>();
  private final Map<String, Index> byLabel = new HashMap<>();

  RosterDifference(Roster before, Roster after, RosterScanner scanner) {
    this.before = before;
    this.after = after;
    this.scanner = scanner;

    for (int number : scanner.scan(IntList.of(after.zonesUnlike(before)))) {
      Zone either = requireNonNullElseGet(after.zone(number), () -> before.zones().get(number));
      changes.addAll(SlotChange.between(before.versionOf(either), after.versionOf(either)));
    }
  }

  boolean isBetween(Roster first, Roster second) {
    return first == before && second == after;
  }

  List<SlotChange> changes() {
    return changes;
  }

  /** Returns the changes of the members that a selector picks. */
  List<SlotChange> changesOf(Selector selector) {
    return scanner.passing(selector.matchers(), candidatesFor(selector));
  }

  private List<SlotChange> candidatesFor(Selector selector) {
    List<SlotChange> fewest = changes;
    for (Matcher matcher : selector.matchers()) {
      String value = matcher.fewValues().size() == 1 ? matcher.fewValues().get(0) : null;
      boolean isOfServers =
          before.labelNames().contains(matcher.label())
              || after.labelNames().contains(matcher.label());
      Index index =
          value == null || value.isEmpty() || (matcher.passesAbsent() && !isOfServers)
              ? null
              : byLabel.computeIfAbsent(matcher.label(), this::index);
      if (index != null && !(matcher.passesAbsent() && index.isLacked())) {
        List<SlotChange> having = index.byValue().getOrDefault(value, List.of());
        fewest = having.size() < fewest.size() ? having : fewest;
      }
    }
    return fewest;
  }

  /** Without the empty value, so that a name that a client has made up takes no room. */
  private Index index(String label) {
    boolean isLacked = false;
    Map<String, List<SlotChange>> byValue = new HashMap<>();
    for (SlotChange change : scanner.scan(changes)) {
      String value = change.member().label(label);
      isLacked |= value.isEmpty();
      if (!value.isEmpty()) {
        byValue.computeIfAbsent(value, first -> new ArrayList<>()).add(change);
      }
    }
    return new Index(byValue, isLacked);
  }
}
