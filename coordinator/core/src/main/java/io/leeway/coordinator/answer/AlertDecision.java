package io.leeway.coordinator.answer;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An alert's state, and the interval that decided it.
 *
 * @param basis null if and only if the state is unknown
 */
public record AlertDecision(AlertState state, @Nullable Basis basis) {
  public static final AlertDecision UNKNOWN = new AlertDecision(AlertState.UNKNOWN, null);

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
