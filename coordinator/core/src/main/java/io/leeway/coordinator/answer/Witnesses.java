package io.leeway.coordinator.answer;

import java.util.HashSet;
import java.util.Set;

/**
 * The members that reported when an alert's condition last held. A tolerance lets an alert overlook
 * missing members, but never one of these, since the condition may have held because of it. If one
 * member is enough to make it hold, and nothing shows which, those that have gone missing since it
 * fired are witnesses too.
 *
 * <pre>
 * any     to HEARD   when the condition holds; those that report are the new witnesses
 * HEARD   to SILENT  when it fails over those that report, and a witness is missing
 * any     to NONE    when it fails over those that report, and no witness is missing
 * any     to NONE    when it fails whatever the missing members hold
 * </pre>
 *
 * <p>A member that is retired or in maintenance is not missing, so an operator can end the wait.
 */
final class Witnesses {
  static final long NEVER = Long.MIN_VALUE;

  private enum State {
    /** The condition has not held since it was last shown to fail. */
    NONE,
    /** The condition held at the latest instant that decided it. */
    HEARD,
    /** The condition has failed since, but only while witnesses were missing. */
    SILENT
  }

  private State state = State.NONE;
  private long heldAtUs = NEVER;

  /** Instants may be evaluated again and out of order, and an earlier one changes no state. */
  private long changedAtUs = NEVER;

  /** The members that are not witnesses, which are far fewer than those that are. */
  private MissingMembers missingWhenHeld = MissingMembers.NONE;

  /** The same, as of the instant before the latest at which the condition held. */
  private MissingMembers missingWhenHeldBefore = MissingMembers.NONE;

  /** In the state SILENT, the witnesses that were missing at the latest failure. */
  private Set<String> silent = Set.of();

  /** Whether the alert has fired since the state was last NONE. */
  private boolean hasFired;

  /** The missing members that a page shows to be witnesses, for as long as that page lasts. */
  private final Set<String> recalled = new HashSet<>();

  /** The latest instant at which the condition was seen to hold, or {@link #NEVER}. */
  long heldAtUs() {
    return heldAtUs;
  }

  boolean areAwaited() {
    return state != State.NONE || !recalled.isEmpty();
  }

  boolean areAnyAmong(MissingMembers missing) {
    return state != State.NONE && (!missing.areAllListed() || !unheard(missing, false).isEmpty());
  }

  /**
   * Takes back what an earlier evaluation of this instant showed. With fewer reports in, the
   * condition may have held without a witness that it does need.
   */
  void beforeWeighing(long instantUs) {
    if (instantUs == heldAtUs) {
      missingWhenHeld = missingWhenHeldBefore;
    }
  }

  /**
   * Notes that the condition holds.
   *
   * @param keepsTheLost whether a member that has gone missing since the alert fired stays a
   *     witness
   */
  void onHeld(MissingMembers missing, boolean eachByItself, boolean keepsTheLost, long instantUs) {
    MissingMembers before = state == State.NONE ? missing : missingWhenHeld;
    if (transitionTo(State.HEARD, instantUs)) {
      heldAtUs = instantUs;
      missingWhenHeldBefore = before;
      missingWhenHeld = eachByItself && keepsTheLost && hasFired ? before.alsoIn(missing) : missing;
      recalled.removeIf(source -> !eachByItself || !missing.mayInclude(source));
    }
  }

  void onFired() {
    hasFired = state != State.NONE;
  }

  void onRecalled(Set<String> sources) {
    recalled.addAll(sources);
  }

  void onReleased(Set<String> sources) {
    recalled.removeAll(sources);
  }

  void onFailedOverAll(long instantUs) {
    if (transitionTo(State.NONE, instantUs)) {
      recalled.clear();
    }
  }

  /**
   * Returns whether the failure is evidence, which it is if no witness is missing.
   *
   * @param eachByItself whether the condition is one that a single member makes hold, as that of a
   *     max is. The witnesses may then be heard at different instants, and otherwise must be heard
   *     together
   */
  boolean onFailedOverReported(MissingMembers missing, boolean eachByItself, long instantUs) {
    if (eachByItself || recalled.stream().noneMatch(missing::mayInclude)) {
      recalled.removeIf(source -> !missing.mayInclude(source));
    }
    if (state == State.NONE) {
      return recalled.isEmpty();
    } else if (!missing.areAllListed()) {
      return false;
    }
    Set<String> unheard = unheard(missing, eachByItself);
    if (transitionTo(unheard.isEmpty() ? State.NONE : State.SILENT, instantUs)) {
      silent = unheard;
    }
    return unheard.isEmpty() && recalled.isEmpty();
  }

  private Set<String> unheard(MissingMembers missing, boolean eachByItself) {
    if (state == State.HEARD) {
      return missing.besides(missingWhenHeld);
    }
    Set<String> unheard = eachByItself ? new HashSet<>() : missing.besides(missingWhenHeld);
    silent.stream().filter(missing::mayInclude).forEach(unheard::add);
    return unheard;
  }

  private boolean transitionTo(State next, long instantUs) {
    if (instantUs < changedAtUs) {
      return false;
    }
    state = next;
    changedAtUs = instantUs;
    hasFired &= next != State.NONE;
    return true;
  }
}
