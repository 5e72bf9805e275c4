package io.leeway.model.roster;

import io.leeway.model.query.Schema;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The labels and values that a roster's sources have. It moves to another roster by reading only
 * the members that differ. It uses none of the roster's own indexes, so it need not be on the
 * coordinator's thread. Not thread-safe.
 */
final class LabelCounts {
  private final Map<String, Object2IntOpenHashMap<String>> sourcesByLabelAndValue = new HashMap<>();
  private final Object2IntOpenHashMap<String> sourcesByLabel = new Object2IntOpenHashMap<>();
  private Roster counted = Roster.EMPTY;

  void moveTo(Roster roster) {
    if (roster != counted) {
      for (int number : roster.zonesUnlike(counted)) {
        Zone either = Zone.empty(number, "");
        SlotChange.between(counted.versionOf(either), roster.versionOf(either))
            .forEach(change -> add(change.member(), change.gain()));
      }
      counted = roster;
    }
  }

  Set<String> labels() {
    return sourcesByLabelAndValue.keySet();
  }

  /** How many sources have the label, with a value that is not empty. */
  int sourcesWith(String label) {
    return sourcesByLabel.getInt(label);
  }

  Set<String> valuesOf(String label) {
    Map<String, Integer> sourcesByValue = sourcesByLabelAndValue.get(label);
    return sourcesByValue == null ? Set.of() : sourcesByValue.keySet();
  }

  private void add(Member member, int change) {
    add(Schema.ID, member.id(), change);
    if (!member.labels().containsKey(Schema.INSTANCE)) {
      add(Schema.INSTANCE, member.id(), change);
    }
    member.labels().forEach((label, value) -> add(label, value, change));
  }

  private void add(String label, String value, int change) {
    sourcesByLabel.addTo(label, value.isEmpty() ? 0 : change);
    Object2IntOpenHashMap<String> sourcesByValue =
        sourcesByLabelAndValue.computeIfAbsent(label, absent -> new Object2IntOpenHashMap<>());
    if (sourcesByValue.addTo(value, change) + change == 0) {
      sourcesByValue.removeInt(value);
    }
    if (sourcesByValue.isEmpty()) {
      sourcesByLabelAndValue.remove(label);
      sourcesByLabel.removeInt(label);
    }
  }
}
