package io.leeway.coordinator.answer;

import io.leeway.model.keyed.KeyedSummary;

/**
 * All that is known, at one instant and from every coordinator, of a term over a server expression.
 *
 * <p>Neither summary lists a key that no member can have. A term without key labels has at most the
 * key {@link io.leeway.protocol.keyed.Key#NONE}, and so has a quantile. A ranking of servers has a
 * key for each server that may be among the leaders, which begins with the server's id.
 *
 * @param members how many sources the roster says it has
 * @param missingMembers those that have not reported, or have no value of the expression
 * @param isSettled whether each of those is known not to be coming
 * @param overAll with each missing member free to have any key, anywhere in its assumed range
 * @param overReported without the missing members
 */
public record SeriesResult(
    int members,
    MissingMembers missingMembers,
    boolean isSettled,
    KeyedSummary overAll,
    KeyedSummary overReported) {
  /** A term with no more keys than this is paid for by its query's memory. */
  public static final int ORDINARY_KEYS = 200;

  /** How many keys a summary lists beyond the ordinary. */
  public static int extraKeysOf(KeyedSummary summary) {
    return Math.max(0, summary.listed().size() - ORDINARY_KEYS);
  }

  public int missing() {
    return missingMembers.count();
  }

  /** Whether there are members, and nothing is known of any. */
  public boolean isBlank() {
    return members > 0 && missing() == members;
  }
}
