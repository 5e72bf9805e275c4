package io.leeway.coordinator.answer;

import io.leeway.protocol.time.Timetable;
import org.jspecify.annotations.Nullable;

/**
 * Decides one value's alert, beat after beat. The interval over all the members decides it if it
 * can, since that is certain. Otherwise the interval over those that reported does, at instants
 * when the query tolerates the rest.
 */
final class AlertDecider {
  private final AlertHistory overAll;
  private final AlertHistory overTolerated;

  AlertDecider() {
    this.overAll = new AlertHistory();
    this.overTolerated = new AlertHistory();
  }

  /** Begins with another's past. */
  AlertDecider(AlertDecider other) {
    this.overAll = other.overAll.copy();
    this.overTolerated = other.overTolerated.copy();
  }

  /** A null condition is that of a value which is unavailable. */
  AlertDecision decide(
      long forUs, @Nullable Condition condition, long instantUs, Timetable timetable) {
    if (condition == null) {
      return AlertDecision.UNKNOWN;
    }
    AlertState certain =
        overAll.observe(forUs, AlertState.of(condition.overAll()), instantUs, timetable);
    AlertState tolerant =
        overTolerated.observe(
            forUs, AlertState.of(condition.overTolerated()), instantUs, timetable);
    return certain == AlertState.UNKNOWN
        ? AlertDecision.of(tolerant, Basis.REPORTED)
        : AlertDecision.of(certain, Basis.ALL);
  }
}
