package io.leeway.simulation.invariant;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.simulation.truth.Truth;
import io.leeway.simulation.world.World;

/**
 * A query is shed only in a cluster whose work has taken time, and then its answer says nothing.
 * Once an alert has been shed at an instant, no older query of a lower rank is answered for it. One
 * may have been answered just before a cut, but not at beat after beat.
 */
final class ShedInOrder {
  private static final int MOST_BEATS_OF_CUTS = 2;

  private final Truth truth;
  private final World world;
  private long alertShedForUs = Long.MIN_VALUE;
  private long lesserAnsweredForUs = Long.MIN_VALUE;

  /** The latest beat for which an alert was shed after a lesser query had been answered. */
  private long invertedAtUs = Long.MIN_VALUE;

  private int invertedInARow;

  ShedInOrder(Truth truth, World world) {
    this.truth = truth;
    this.world = world;
  }

  /** Checks an answer when it is first given. */
  void check(Answer answer, StandingQuery standing) {
    boolean isAlert = standing.query().alert() != null;
    if (answer.reason() == Reason.OVERLOADED) {
      checkShed(answer, isAlert);
    } else if (answer.mayBeActedOn()
        && !isAlert
        && standing.sinceUs() < answer.timestampUs() - 2 * beatUs()
        && truth.nowUs() < answer.timestampUs() + beatUs()) {
      if (answer.timestampUs() == alertShedForUs) {
        throw new Violation(this, "it was answered after an alert had been shed: " + answer);
      } else if (answer.timestampUs() % beatUs() == 0) {
        lesserAnsweredForUs = Math.max(lesserAnsweredForUs, answer.timestampUs());
      }
    }
  }

  private void checkShedAlert(Answer answer) {
    long instantUs = answer.timestampUs();
    alertShedForUs = Math.max(alertShedForUs, instantUs);
    if (instantUs == lesserAnsweredForUs && instantUs != invertedAtUs) {
      invertedInARow = instantUs - beatUs() == invertedAtUs ? invertedInARow + 1 : 1;
      invertedAtUs = instantUs;
      if (invertedInARow > MOST_BEATS_OF_CUTS) {
        throw new Violation(
            this, "it is shed while lesser queries go on being answered: " + answer);
      }
    }
  }

  private void checkShed(Answer answer, boolean isAlert) {
    if (world.coordinators().stream().allMatch(host -> host.processor().workedUs() == 0)) {
      throw new Violation(this, "it was shed, though work takes no time: " + answer);
    } else if (answer.range() != null
        || answer.mayBeActedOn()
        || (isAlert && answer.result().alert() != AlertState.UNKNOWN)) {
      throw new Violation(this, "it was shed, and yet says something: " + answer);
    } else if (isAlert) {
      checkShedAlert(answer);
    }
  }

  private long beatUs() {
    return truth.catalogHistory().catalog().settings().timetable().beatUs();
  }
}
