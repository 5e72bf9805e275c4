package io.leeway.coordinator.alert;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.formula.Sample;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Alert;
import io.leeway.model.query.Query;

/** The last check of an alert's answer: no verdict may contradict its own interval. */
public final class Verdicts {
  private Verdicts() {}

  /** Returns the answer, or one that says {@code internal_error} if it fails the check. */
  public static Answer checked(StandingQuery standing, Answer answer) {
    Query query = standing.query();
    boolean isSound = isSound(query, answer.result());
    for (Answer.Group group : answer.groups()) {
      isSound &= isSound(query, group.result());
    }
    return isSound
        ? answer
        : Answer.unavailable(
            standing, answer.timestampUs(), answer.expiresUs(), Reason.INTERNAL_ERROR);
  }

  /** A value over the threshold is clear while a wait runs, or if an inner test has dropped it. */
  private static boolean isSound(Query query, Result result) {
    Alert alert = query.alert();
    if (alert == null || alert.threshold() == null || result.range() == null) {
      return true;
    }
    Truth passes = alert.holdsOf(Sample.certain(result.range()));
    return passes == Truth.TRUE
        ? result.alert() != AlertState.CLEAR
            || alert.forUs() > 0
            || query.expression().mayDropValues()
        : passes == Truth.UNKNOWN || result.alert() != AlertState.FIRING;
  }
}
