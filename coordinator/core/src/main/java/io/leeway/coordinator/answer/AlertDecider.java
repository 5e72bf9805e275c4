package io.leeway.coordinator.answer;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.AlertDecision.Failure;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.Timetable;
import java.util.Set;

/**
 * Decides one value's alert, beat after beat. The interval over all the members decides it if it
 * can, since that is certain. Otherwise the interval over those that reported does, at instants
 * when the query tolerates the rest and none of the rest is among the {@link Witnesses}.
 */
final class AlertDecider {
  private final AlertHistory overAll;
  private AlertHistory overTolerated;
  private Witnesses witnesses = new Witnesses();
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
    return witnesses.heldAtUs() != Witnesses.NEVER;
  }

  /** Whether the condition has held, and nothing has shown since that it no longer does. */
  boolean mayStillHold() {
    return witnesses.areAwaited();
  }

  /** The failures that it has seen lacked these witnesses, and so showed nothing. */
  void recall(Set<String> sources) {
    witnesses.onRecalled(sources);
    overTolerated = new AlertHistory();
  }

  void release(Set<String> sources) {
    witnesses.onReleased(sources);
  }

  AlertDecision decide(Query query, Value value, long instantUs, Timetable timetable) {
    long forUs = requireNonNull(query.alert()).forUs();
    Coverage coverage = value.result().coverage();
    Condition condition = value.condition() == null ? Condition.UNKNOWN : value.condition();
    Truth holds = weigh(query, condition, coverage.missing(), instantUs);
    if (holds == Truth.UNKNOWN && !witnesses.areAnyAmong(coverage.missing())) {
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
    if (certain == AlertState.FIRING || tolerant == AlertState.FIRING) {
      witnesses.onFired();
    }
    if (certain == AlertState.FIRING && tolerant != AlertState.FIRING) {
      // A late report has overturned a failure over those that had reported.
      overTolerated = overAll.copy();
    } else if (tolerant == AlertState.CLEAR
        && mayStillHold()
        && instantUs - forUs > witnesses.heldAtUs()) {
      // The alert never fired, and its witnesses have been silent for the whole of its "for".
      witnesses = new Witnesses();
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
    witnesses.beforeWeighing(instantUs);
    if (condition.overTolerated() == Truth.TRUE) {
      // Groups of series have no ranking that would show which of their servers are at fault.
      boolean hasGroupsOfSeries = !query.expression().formula().labels().isEmpty();
      witnesses.onHeld(missing, query.isMetByOneMember(), hasGroupsOfSeries, instantUs);
    } else if (condition.overAll() == Truth.FALSE) {
      witnesses.onFailedOverAll(instantUs);
      latestFailure = new Failure(instantUs, witnesses.heldAtUs(), MissingMembers.NONE);
    } else if (condition.overTolerated() == Truth.FALSE) {
      if (!witnesses.onFailedOverReported(missing, query.isMetByOneMember(), instantUs)) {
        return Truth.UNKNOWN;
      }
      latestFailure = new Failure(instantUs, witnesses.heldAtUs(), missing);
    }
    return condition.overTolerated();
  }
}
