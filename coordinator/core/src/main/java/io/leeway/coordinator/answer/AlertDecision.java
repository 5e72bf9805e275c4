package io.leeway.coordinator.answer;

import java.util.List;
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
    AlertState state = groups.isEmpty() ? AlertState.UNKNOWN : groups.get(0).state;
    for (AlertDecision group : groups) {
      state = group.state.compareTo(state) > 0 ? group.state : state;
    }
    int firm = 0;
    for (AlertDecision group : groups) {
      firm += group.state == state && group.basis == Basis.ALL ? 1 : 0;
    }
    boolean certain = state == AlertState.FIRING ? firm > 0 : firm == groups.size();
    return of(state, certain ? Basis.ALL : Basis.REPORTED);
  }
}
