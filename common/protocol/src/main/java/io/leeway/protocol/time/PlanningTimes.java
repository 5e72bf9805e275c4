package io.leeway.protocol.time;

import static io.leeway.protocol.time.Inequality.require;
import static io.leeway.protocol.time.Timetable.LONGEST_ONE_WAY_US;
import static io.leeway.protocol.time.Timetable.LONGEST_ROUND_TRIP_US;

/**
 * The quiet part of a beat, from its deadline to the next beat. Filters and pools are planned then,
 * and zones and relays are moved, since at any other time that could cost an answer.
 */
public final class PlanningTimes {
  /** For a coordinator to plan the filters of a large share of the fleet. */
  private static final long PLANNING_US = 150_000;

  /** If queries or sessions have changed, a second plan is made this long before the next beat. */
  public static final long LAST_PLAN_US = PLANNING_US + LONGEST_ONE_WAY_US;

  /** A zone's move may be proposed until this long after the deadline. */
  public static final long MOVE_WINDOW_US = 400_000;

  private PlanningTimes() {}

  static void check(long beatUs) {
    require(
        AnswerTimes.DEADLINE_US + PLANNING_US,
        beatUs - LAST_PLAN_US,
        "the first plan is finished before the second");
    require(
        AnswerTimes.DEADLINE_US + MOVE_WINDOW_US + LONGEST_ROUND_TRIP_US + LONGEST_ONE_WAY_US,
        beatUs,
        "a move is committed, and its relay told, before the next beat");
  }
}
