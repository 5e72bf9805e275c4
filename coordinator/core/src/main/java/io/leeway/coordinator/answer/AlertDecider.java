package io.leeway.coordinator.answer;

import io.leeway.model.metric.Range;
import io.leeway.model.query.Alert;
import io.leeway.protocol.time.Timetable;
import org.jspecify.annotations.Nullable;

/**
 * Decides one value's alert, beat after beat. The interval over all the members decides it if it
 * can, since that is certain. Otherwise the interval over those that reported does, at instants
 * when the query tolerates the rest.
 */
public final class AlertDecider {
  private final AlertHistory overAll = new AlertHistory();
  private final AlertHistory overTolerated = new AlertHistory();

  public AlertDecision decide(Alert alert, Result value, long instantUs, Timetable timetable) {
    AlertState certain = overAll.observe(alert, value.range(), instantUs, timetable);
    AlertState tolerant =
        overTolerated.observe(alert, decidingRange(alert, value), instantUs, timetable);
    return certain == AlertState.UNKNOWN
        ? AlertDecision.of(tolerant, Basis.REPORTED)
        : AlertDecision.of(certain, Basis.ALL);
  }

  /** The interval by which the condition is judged at the value's own instant. */
  public static @Nullable Range decidingRange(Alert alert, Result value) {
    boolean undecided = AlertState.of(alert.threshold(), value.range()) == AlertState.UNKNOWN;
    return undecided && value.coverage().tolerated() && value.reported() != null
        ? value.reported()
        : value.range();
  }
}
