package io.leeway.protocol.time;

import static io.leeway.protocol.time.Inequality.require;
import static io.leeway.protocol.time.Timetable.LONGEST_ONE_WAY_US;
import static io.leeway.protocol.time.Timetable.LONGEST_ROUND_TRIP_US;

/**
 * The quiet part of a beat, from when it closes to the next beat. Filters are planned then, and
 * zones and relays are moved, since at any other time that could cost an answer.
 */
public final class PlanningTimes {
  /** For a coordinator to plan the filters of a large share of the fleet. */
  private static final long PLANNING_US = 150_000;

  /** A plan is begun at least this long before the next beat. */
  private static final long LAST_PLAN_US = PLANNING_US + LONGEST_ONE_WAY_US;

  /** No move is proposed later than this after a beat, as by a coordinator that has stalled. */
  public static final long LAST_MOVE_US = Timetable.PREVIOUS_EXPIRY_US;

  /** Over short links, the last changes of a beat's roster are in the log this long before it. */
  public static final long ROSTER_KNOWN_US = CatalogTimes.ROSTER_NOTICE_US - 50_000;

  /** Over any links, they nearly always are this long before it. */
  public static final long ROSTER_CERTAIN_US =
      CatalogTimes.ROSTER_NOTICE_US - 2 * LONGEST_ROUND_TRIP_US;

  /** While queries keep changing, relays are told of their new subjects this often. */
  public static final long LAYOUT_CHANGE_US = 100_000;

  /** In a cell's noise, the weight of a move falls by a factor of e in this time. */
  public static final long NOISE_MEMORY_US = 90_000_000;

  /**
   * The noise that a cell borrows from another zone weighs as much as its own moves in this time.
   */
  public static final long LENT_NOISE_US = 3_000_000;

  /** A term that is no sum is planned, and a layout is swept, at least once in so many beats. */
  public static final int BEATS_PER_REVIEW = 6;

  /** Sums are most of the work, and their noise changes slowly. */
  public static final int BEATS_PER_TURN = 12;

  /** The feedback for a turn is spread over so many beats before it. */
  public static final int BEATS_OF_FEEDBACK = 4;

  private PlanningTimes() {}

  /**
   * Returns whether some sums have a <i>turn</i>, at which every coordinator plans them, after one
   * beat and by another.
   *
   * @param hash is any number that these sums share, and spreads the turns over the beats
   */
  public static boolean hasTurnBetween(long afterUs, long byUs, long hash, Timetable timetable) {
    int phase = Math.floorMod(hash, BEATS_PER_TURN);
    return Math.floorDiv(Math.floorDiv(afterUs, timetable.beatUs()) + phase, BEATS_PER_TURN)
        != Math.floorDiv(Math.floorDiv(byUs, timetable.beatUs()) + phase, BEATS_PER_TURN);
  }

  static void check(long beatUs) {
    require(
        AnswerTimes.LATEST_DEADLINE_US,
        beatUs - LAST_PLAN_US,
        "a plan reaches its relay before the next beat");
    require(AnswerTimes.LATEST_DEADLINE_US, LAST_MOVE_US, "every beat has time for moves");
    AnswerTimes farthest =
        new AnswerTimes(LONGEST_ROUND_TRIP_US, LONGEST_ROUND_TRIP_US, LONGEST_ROUND_TRIP_US);
    require(
        farthest.deadlineUs() + CatalogTimes.COMMIT_US,
        beatUs,
        "a move is committed before the next beat");
  }
}
