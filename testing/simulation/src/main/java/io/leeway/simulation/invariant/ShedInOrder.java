package io.leeway.simulation.invariant;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.simulation.truth.Truth;
import io.leeway.simulation.world.World;

/**
 * A query is shed only in a cluster whose work has taken time, and then its answer says nothing.
 * Once an alert has been shed at an instant, no older query of a lower rank is answered for it.
 */
final class ShedInOrder {
  private final Truth truth;
  private final World world;
  private long alertShedForUs = Long.MIN_VALUE;

  ShedInOrder(Truth truth, World world) {
    this.truth = truth;
    this.world = world;
  }

  /** Checks an answer when it is first given. */
  void check(Answer answer, StandingQuery standing) {
    boolean isAlert = standing.query().alert() != null;
    if (answer.reason() == Reason.OVERLOADED) {
      checkShed(answer, isAlert);
    } else if (answer.timestampUs() == alertShedForUs
        && answer.mayBeActedOn()
        && !isAlert
        && standing.sinceUs() < alertShedForUs - 2 * beatUs()
        && truth.nowUs() < alertShedForUs + beatUs()) {
      throw new Violation(this, "it was answered after an alert had been shed: " + answer);
    }
  }

  private void checkShed(Answer answer, boolean isAlert) {
    if (world.coordinators().stream().allMatch(host -> host.processor().workedUs() == 0)) {
      throw new Violation(this, "it was shed, though work takes no time: " + answer);
    } else if (answer.range() != null
        || answer.mayBeActedOn()
        || (isAlert && answer.result().alert() != AlertState.UNKNOWN)) {
      throw new Violation(this, "it was shed, and yet says something: " + answer);
    }
    alertShedForUs = isAlert ? Math.max(alertShedForUs, answer.timestampUs()) : alertShedForUs;
  }

  private long beatUs() {
    return truth.catalogHistory().catalog().settings().timetable().beatUs();
  }
}
