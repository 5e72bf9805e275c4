package io.leeway.model.roster;

import static java.util.Objects.requireNonNullElseGet;

import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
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
  private final Roster before;
  private final Roster after;
  private final RosterScanner scanner;

  private final List<SlotChange> changes = new ArrayList<>();
  private final Map<String, Map<String, List<SlotChange>>> byLabel = new HashMap<>();
  private @Nullable CommonNames common;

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
      String value = matcher.onlyValue();
      if (value != null
          && !value.isEmpty()
          && !(matcher.passesAbsent() && isLacked(matcher.label()))) {
        List<SlotChange> having =
            byLabel.computeIfAbsent(matcher.label(), this::index).getOrDefault(value, List.of());
        fewest = having.size() < fewest.size() ? having : fewest;
      }
    }
    return fewest;
  }

  private boolean isLacked(String label) {
    if (before.commonNames().allHave(label) && after.commonNames().allHave(label)) {
      return false;
    }
    if (common == null) {
      common = CommonNames.ofAll(changes.stream().map(SlotChange::member).map(CommonNames::of));
    }
    return !common.allHave(label);
  }

  /** Without the empty value, so that a name that a client has made up takes no room. */
  private Map<String, List<SlotChange>> index(String label) {
    Map<String, List<SlotChange>> byValue = new HashMap<>();
    for (SlotChange change : scanner.scan(changes)) {
      String value = change.member().label(label);
      if (!value.isEmpty()) {
        byValue.computeIfAbsent(value, first -> new ArrayList<>()).add(change);
      }
    }
    return byValue;
  }
}
