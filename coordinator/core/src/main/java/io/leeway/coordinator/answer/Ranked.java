package io.leeway.coordinator.answer;

import io.leeway.model.formula.Labels;
import io.leeway.protocol.number.Range;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One of the leaders of a topk or a bottomk. Its true rank is one more than the number that are
 * strictly ahead of it, and lies from {@code bestRank} to {@code worstRank}.
 *
 * @param source a server's id, or the values of a group's labels
 * @param reported its value over the members that reported, if {@code range} allows for others
 */
public record Ranked(
    String source,
    Map<String, String> labels,
    Range range,
    @Nullable Range reported,
    int bestRank,
    int worstRank) {

  static Ranked ofGroup(
      Labels group, Range range, @Nullable Range reported, int bestRank, int worstRank) {
    Map<String, String> labels = group.inOrder();
    String name = labels.size() == 1 ? group.firstValue() : String.join(" ", labels.values());
    return new Ranked(name, labels, range, reported, bestRank, worstRank);
  }

  /** A leader among the servers of one gauge is known to clients by its source alone. */
  Ranked withoutLabels() {
    return new Ranked(source, Map.of(), range, reported, bestRank, worstRank);
  }

  /**
   * What is left of it if there may be any number of other members, and any of these may be none.
   */
  Ranked unconfirmed(boolean hasAllMembers) {
    return new Ranked(
        source, labels, Range.ALL, hasAllMembers ? range : reported, 1, Integer.MAX_VALUE);
  }

  /** Returns what is left of it beside any number of other members, which add only to a group. */
  Ranked besideUnknownMembers(boolean hasAllMembers) {
    return labels.isEmpty()
        ? new Ranked(source, labels, range, reported, bestRank, Integer.MAX_VALUE)
        : unconfirmed(hasAllMembers);
  }

  Range overReported() {
    return reported == null ? range : reported;
  }
}
