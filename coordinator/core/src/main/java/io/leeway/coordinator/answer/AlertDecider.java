package io.leeway.coordinator.answer;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.AlertDecision.Failure;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.Timetable;
import java.util.HashSet;
import java.util.Set;

/**
 * Decides one value's alert, beat after beat. The interval over all the members decides it if it
 * can, since that is certain. Otherwise the interval over those that reported does, at instants
 * when the query tolerates the rest and none of the rest is among the {@link Witnesses}.
 */
final class AlertDecider {
  private final AlertHistory overAll;
  private AlertHistory overTolerated;
  private WitnessHistory witnesses = new WitnessHistory();

  /** The missing members that a page shows to be witnesses, for as long as that page lasts. */
  private final Set<String> recalled = new HashSet<>();

  private Failure latestFailure =
      new Failure(Witnesses.NEVER, Witnesses.NEVER, MissingMembers.NONE);

  AlertDecider() {
    this.overAll = new AlertHistory();
    this.overTolerated = new AlertHistory();
  }

  /** Begins with the past of another, whose condition has never held. */
  AlertDecider(AlertDecider other) {
    this.overAll = other.overAll.copy();
    this.overTolerated = other.overTolerated.copy();
    this.latestFailure = other.latestFailure;
  }

  boolean hasHeld() {
    return witnesses.latest().heldAtUs() != Witnesses.NEVER;
  }

  /** Whether the condition has held, and nothing has shown since that it no longer does. */
  boolean mayStillHold() {
    return witnesses.latest().areAwaited() || !recalled.isEmpty();
  }

  /** The failures that it has seen lacked these witnesses, and so showed nothing. */
  void recall(Set<String> sources) {
    recalled.addAll(sources);
    overTolerated = new AlertHistory();
  }

  void release(Set<String> sources) {
    recalled.removeAll(sources);
  }

  AlertDecision decide(Query query, Value value, long instantUs, Timetable timetable) {
    long forUs = requireNonNull(query.alert()).forUs();
    Coverage coverage = value.result().coverage();
    Condition condition = value.condition() == null ? Condition.UNKNOWN : value.condition();
    Truth holds = weigh(query, condition, coverage.missing(), instantUs);
    if (holds == Truth.UNKNOWN && !witnesses.asOf(instantUs).areAnyAmong(coverage.missing())) {
      overTolerated.keep(instantUs);
    } else if (holds == Truth.UNKNOWN && coverage.tolerated()) {
      overTolerated.skip(condition.overTolerated() == Truth.FALSE, instantUs, timetable);
    }
    if (value.condition() == null) {
      return AlertDecision.UNKNOWN;
    }
    AlertState certain =
        overAll.observe(forUs, AlertState.of(condition.overAll()), instantUs, timetable);
    AlertState tolerant = overTolerated.observe(forUs, AlertState.of(holds), instantUs, timetable);
    if (holds == Truth.TRUE) {
      boolean fires = certain == AlertState.FIRING || tolerant == AlertState.FIRING;
      witnesses.onHeld(query, instantUs, coverage.missing(), fires, timetable.isBeat(instantUs));
    }
    if (certain == AlertState.FIRING && tolerant != AlertState.FIRING) {
      // A late report has overturned a failure over those that had reported.
      overTolerated = overAll.copy();
    } else if (tolerant == AlertState.CLEAR
        && mayStillHold()
        && !witnesses.latest().hasFired()
        && !witnesses.isOvertaken(instantUs)
        && instantUs - forUs > witnesses.latest().heldAtUs()) {
      // The alert never fired, and its witnesses have been silent for the whole of its "for".
      witnesses = new WitnessHistory();
      recalled.clear();
    }
    if (certain != AlertState.UNKNOWN) {
      return AlertDecision.of(certain, Basis.ALL);
    }
    return tolerant == AlertState.CLEAR
        ? new AlertDecision(tolerant, Basis.REPORTED, latestFailure)
        : AlertDecision.of(tolerant, Basis.REPORTED);
  }

  /** What the tolerance makes of the condition. A failure that lacks a witness is unknown. */
  private Truth weigh(Query query, Condition condition, MissingMembers missing, long instantUs) {
    if (condition.overTolerated() == Truth.UNKNOWN) {
      witnesses.onUndecided(query, instantUs);
      return Truth.UNKNOWN;
    } else if (condition.overTolerated() == Truth.TRUE) {
      hearRecalled(query.isMetByOneMember() ? missing : MissingMembers.NONE, true, instantUs);
      return Truth.TRUE;
    }
    MissingMembers overlooked = condition.overAll() == Truth.FALSE ? MissingMembers.NONE : missing;
    hearRecalled(overlooked, query.isMetByOneMember(), instantUs);
    witnesses.onFailed(query, instantUs, overlooked);
    Witnesses after = witnesses.asOf(instantUs);
    if (condition.overAll() != Truth.FALSE && (after.areAwaited() || !recalled.isEmpty())) {
      return Truth.UNKNOWN;
    }
    latestFailure = new Failure(instantUs, after.heldAtUs(), overlooked);
    return Truth.FALSE;
  }

  /** Stops waiting for the recalled witnesses that are not among these, singly or all at once. */
  private void hearRecalled(MissingMembers missing, boolean eachByItself, long instantUs) {
    if (!witnesses.isOvertaken(instantUs)
        && (eachByItself || recalled.stream().noneMatch(missing::mayInclude))) {
      recalled.removeIf(source -> !missing.mayInclude(source));
    }
  }
}
