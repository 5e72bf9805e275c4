package io.leeway.coordinator.answer;

import java.util.HashSet;
import java.util.Set;

/**
 * The members that reported when an alert's condition last held, or whenever it has held since the
 * alert fired, as of one instant. A tolerance lets an alert overlook missing members, but never one
 * of these, since the condition may have held because of it.
 *
 * <pre>
 * any     to HEARD   when the condition holds; those that report are witnesses
 * HEARD   to SILENT  when it fails over those that report, and a witness is missing
 * any     to NONE    when it fails over those that report, and no witness is missing
 * any     to NONE    when a failure ends the wait of an alert that has not fired
 * any     to NONE    when it fails whatever the missing members hold
 * </pre>
 *
 * <p>A member that is retired or in maintenance is not missing, so an operator can end the wait.
 *
 * @param heldAtUs the latest instant at which the condition was seen to hold, or {@link #NEVER}
 * @param hasFired whether the alert has fired since the state was last NONE
 * @param others the members that are not witnesses, which are far fewer than those that are
 * @param silent in the state SILENT, the witnesses that were missing at the latest failure
 */
record Witnesses(
    State state, long heldAtUs, boolean hasFired, MissingMembers others, Set<String> silent) {
  static final long NEVER = Long.MIN_VALUE;
  static final Witnesses NONE =
      new Witnesses(State.NONE, NEVER, false, MissingMembers.NONE, Set.of());

  enum State {
    /** The condition has not held since it was last shown to fail. */
    NONE,
    /** The condition held at the latest instant that decided it. */
    HEARD,
    /** The condition has failed since, but only while witnesses were missing. */
    SILENT
  }

  boolean areAwaited() {
    return state != State.NONE;
  }

  boolean mayBeAmong(MissingMembers missing) {
    return !missing.areAllListed() || !missing.besides(others).isEmpty();
  }

  /**
   * Returns the witnesses once the condition has held without these members.
   *
   * @param releases whether those of them that were witnesses cease to be
   */
  Witnesses afterHolding(long instantUs, MissingMembers missing, boolean fires, boolean releases) {
    MissingMembers rest = releases || !areAwaited() ? missing : others.alsoIn(missing);
    return new Witnesses(State.HEARD, instantUs, hasFired || fires, rest, Set.of());
  }

  /**
   * Returns the witnesses once the condition has failed, overlooking these members.
   *
   * @param eachByItself whether the condition is one that a single member makes hold, as that of a
   *     max is. The witnesses may then be heard at different instants, and otherwise must be heard
   *     together
   */
  Witnesses afterFailing(MissingMembers missing, boolean eachByItself) {
    if (state == State.NONE) {
      return ended();
    } else if (!missing.areAllListed()) {
      return this;
    }
    Set<String> unheard = unheard(missing, eachByItself);
    return unheard.isEmpty()
        ? ended()
        : new Witnesses(State.SILENT, heldAtUs, hasFired, others, unheard);
  }

  Witnesses ended() {
    return new Witnesses(State.NONE, heldAtUs, false, MissingMembers.NONE, Set.of());
  }

  private Set<String> unheard(MissingMembers missing, boolean eachByItself) {
    if (state == State.HEARD) {
      return missing.besides(others);
    }
    Set<String> unheard = eachByItself ? new HashSet<>() : missing.besides(others);
    silent.stream().filter(missing::mayInclude).forEach(unheard::add);
    return unheard;
  }
}
