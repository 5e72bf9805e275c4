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
   * what this coordinator knew of: another may know that one of the missing made the alert fire.
   *
   * @param atUs that instant, or an earlier one from which the failure overlooks an innocent member
   * @param firedFromUs when this coordinator had last seen the alert begin to fire, if it ever had
   * @param heldUntilUs when it had last seen the condition hold, if it ever had
   * @param episodeVersion that of the open episode which no missing member held, or else zero
   * @param overflowVersion the same for the query's overflow
   */
  public record Failure(
      long atUs, long firedFromUs, long heldUntilUs, long episodeVersion, long overflowVersion) {
    static final Failure NONE = new Failure(Witnesses.NEVER, Witnesses.NEVER, Witnesses.NEVER, 0);

    public Failure(long atUs, long firedFromUs, long heldUntilUs, long episodeVersion) {
      this(atUs, firedFromUs, heldUntilUs, episodeVersion, 0);
    }

    public boolean hasSeenFiring() {
      return firedFromUs != Witnesses.NEVER;
    }
  }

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
