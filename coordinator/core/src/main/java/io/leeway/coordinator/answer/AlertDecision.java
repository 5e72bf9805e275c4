package io.leeway.coordinator.answer;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An alert's state, and the interval that decided it.
 *
 * @param basis null if and only if the state is unknown
 * @param failure given if it is clear only over the members that reported, except for a whole
 *     answer that has groups
 */
public record AlertDecision(AlertState state, @Nullable Basis basis, @Nullable Failure failure) {
  public static final AlertDecision UNKNOWN = new AlertDecision(AlertState.UNKNOWN, null);

  /**
   * The latest instant at which the condition failed over the members that reported. It ends only
   * what this coordinator has seen: another may know that one of the missing made the alert fire.
   *
   * @param heldUntilUs when this coordinator had last seen the condition hold, if it ever had
   * @param missing the members that the tolerance overlooked
   */
  public record Failure(long atUs, long heldUntilUs, MissingMembers missing) {}

  public AlertDecision(AlertState state, @Nullable Basis basis) {
    this(state, basis, null);
  }

  static AlertDecision of(AlertState state, Basis basis) {
    return state == AlertState.UNKNOWN ? UNKNOWN : new AlertDecision(state, basis);
  }

  /**
   * An alert with groups is firing if any of them is, as firmly as the firmest of those. It is
   * clear if all are, as firmly as the least firm.
   */
  static AlertDecision ofGroups(List<AlertDecision> groups) {
    AlertState state =
        groups.stream()
            .map(AlertDecision::state)
            .max(Comparator.naturalOrder())
            .orElse(AlertState.UNKNOWN);
    AlertDecision overAll = of(state, Basis.ALL);
    boolean certain =
        state == AlertState.FIRING
            ? groups.contains(overAll)
            : groups.stream().allMatch(overAll::equals);
    return certain ? overAll : of(state, Basis.REPORTED);
  }
}
