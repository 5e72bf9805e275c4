package io.leeway.coordinator.answer;

import java.util.HashSet;
import java.util.Set;

/**
 * The members that reported when an alert's condition last held. A tolerance lets an alert overlook
 * missing members, but never one of these, since the condition may have held because of it.
 *
 * <pre>
 * any     to HEARD   when the condition holds; those that report are the new witnesses
 * HEARD   to SILENT  when it fails over those that report, and a witness is missing
 * any     to SILENT  when a page shows that some of the missing are witnesses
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

  /** In the state SILENT, the witnesses that were missing at the latest failure. */
  private Set<String> silent = Set.of();

  /** The latest instant at which the condition was seen to hold, or {@link #NEVER}. */
  long heldAtUs() {
    return heldAtUs;
  }

  boolean areAwaited() {
    return state != State.NONE;
  }

  void onHeld(MissingMembers missing, long instantUs) {
    if (transitionTo(State.HEARD, instantUs)) {
      heldAtUs = instantUs;
      missingWhenHeld = missing;
    }
  }

  /** Takes the word of others that these, alone among the missing, made the condition hold. */
  void onRecalled(Set<String> sources, MissingMembers missing) {
    Set<String> all = new HashSet<>(sources);
    if (state == State.SILENT) {
      all.addAll(silent);
    }
    state = State.SILENT;
    silent = all;
    missingWhenHeld = missing;
  }

  void onFailedOverAll(long instantUs) {
    transitionTo(State.NONE, instantUs);
  }

  /**
   * Returns whether the failure is evidence, which it is if no witness is missing.
   *
   * @param eachByItself whether the condition is one that a single member makes hold, as that of a
   *     max is. The witnesses may then be heard at different instants, and otherwise must be heard
   *     together
   */
  boolean onFailedOverReported(MissingMembers missing, boolean eachByItself, long instantUs) {
    if (state == State.NONE) {
      return true;
    }
    Set<String> unheard = missing.besides(missingWhenHeld);
    if (unheard == null) {
      return false;
    }
    if (state == State.SILENT) {
      if (eachByItself) {
        unheard.clear();
      }
      silent.stream().filter(missing::mayInclude).forEach(unheard::add);
    }
    if (transitionTo(unheard.isEmpty() ? State.NONE : State.SILENT, instantUs)) {
      silent = unheard;
    }
    return unheard.isEmpty();
  }

  private boolean transitionTo(State next, long instantUs) {
    if (instantUs < changedAtUs) {
      return false;
    }
    state = next;
    changedAtUs = instantUs;
    return true;
  }
}
