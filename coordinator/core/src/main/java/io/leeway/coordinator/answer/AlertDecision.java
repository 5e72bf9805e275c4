package io.leeway.coordinator.answer;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An alert's state, and the interval that decided it.
 *
 * @param basis null if and only if the state is unknown
 * @param grounds what else the group's page is to be decided on. Clients are given none
 */
public record AlertDecision(AlertState state, @Nullable Basis basis, @Nullable Grounds grounds) {
  /** What the code that decides alerts notes for its pages. No answer depends on it. */
  public interface Grounds {}

  public static final AlertDecision UNKNOWN = new AlertDecision(AlertState.UNKNOWN, null);

  public AlertDecision(AlertState state, @Nullable Basis basis) {
    this(state, basis, null);
  }

  public static AlertDecision of(AlertState state, Basis basis) {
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
    Predicate<AlertDecision> isCertain = group -> group.state == state && group.basis == Basis.ALL;
    boolean certain =
        state == AlertState.FIRING
            ? groups.stream().anyMatch(isCertain)
            : groups.stream().allMatch(isCertain);
    return of(state, certain ? Basis.ALL : Basis.REPORTED);
  }
}
