package io.leeway.protocol.time;

import static io.leeway.protocol.time.Inequality.require;

/** When hosts ask each other the time, and how much uncertainty about it they accept. */
public final class ClockTimes {
  /** An agent's pause between hellos doubles from the first of these to the second. */
  public static final long SHORTEST_HELLO_RETRY_US = 50_000;

  public static final long LONGEST_HELLO_RETRY_US = 1_000_000;

  /** An agent asks the time about this often, even if nothing suggests that it needs to. */
  public static final long TIME_CHECK_US = 55_000_000;

  /** It asks sooner once its uncertainty is this much more than a round trip usually leaves. */
  public static final long TOLERABLE_DRIFT_US = 8_000;

  /** Above this uncertainty, as after one slow round trip, it asks more often in proportion. */
  public static final long LARGE_UNCERTAINTY_US = 25_000;

  /**
   * At each round trip, its idea of the usual uncertainty rises by at most this plus a quarter. So
   * one slow round trip is not taken for the usual.
   */
  public static final long USUAL_UNCERTAINTY_STEP_US = 2_000;

  /**
   * An agent checks its clock for a step between once and three times this long before each beat.
   * Clocks tend to be stepped by the thousand, and the relay is busiest at the beat itself.
   */
  public static final long LOOK_AHEAD_US = 120_000;

  /** An agent or a relay reads its clocks at least this often, however long the lease is. */
  public static final long READING_INTERVAL_US = Timetable.SHORTEST_LEASE_US;

  /** One that has not read them for longer than this was paused, and asks the time again. */
  public static final long LONGEST_UNREAD_US = READING_INTERVAL_US + Timetable.FLAG_WITHIN_US;

  /** A clock that had to be corrected is doubted until a round trip this much later agrees. */
  public static final long SHORTEST_DOUBT_US = 1_000_000;

  /** An agent whose reports keep arriving this much later than expected is told the time. */
  public static final long SLIGHT_LAG_US = 2_000;

  /**
   * A report that is this late is taken to be punctual, though its agent's clock may lag by as
   * much. So readings cover up to this long before their instant.
   */
  public static final long UNSEEN_LAG_US = ReportTimes.SITE_ROUND_TRIP_US;

  /** Readings cover only this long before their instant until that has cost a second report. */
  public static final long LEAST_COVER_US = 1_000;

  /**
   * An agent asks the time if a gauge steps this near its readings, which drift would soon span.
   */
  public static final long NEAR_STEP_US = 1_000;

  /**
   * A far relay's readings begin at least this much sooner than its frames' usual delay demands, so
   * that a frame which is slower by as much still proves their time.
   */
  public static final long PROOF_MARGIN_US = 5_000;

  public static final long LONGEST_PROOF_MARGIN_US = PROOF_MARGIN_US + UNSEEN_LAG_US;

  /** chronyd slews a clock by at most one part in so many, unless it is told otherwise. */
  public static final long PARTS_OF_A_SLEW = 12;

  /** A relay's clock may gain this much before a proof fails, since frames have such jitter. */
  public static final long UNSEEN_GAIN_US = PROOF_MARGIN_US;

  /** An owner keeps the quickest of a relay's stamps in each period of this length. */
  public static final long STAMP_PERIOD_US = 250_000;

  /** Stamps from within this time before an instant may have a gain that the relay has not seen. */
  public static final long UNANSWERED_STAMP_US = 1_000_000;

  /** A near relay's margin is this, or this for each proof that has lately failed. */
  public static final long NEAR_PROOF_MARGIN_US = 3_000;

  /** A relay forgets one failed proof in this time. */
  public static final long FAILED_PROOF_MEMORY_US = 1_000_000;

  /** A far relay repeats a stamp after this long, and again after four times as long. */
  public static final long STAMP_REPEAT_US = 30_000;

  /**
   * A measured wall clock is used if it narrows the time by this much, as it does at a far site.
   */
  public static final long WORTHWHILE_GAIN_US = 2 * UNSEEN_LAG_US;

  /** The longest that a time service usually goes without checking its host's clock. */
  public static final long TIME_SERVICE_POLL_US = 1_024_000_000;

  /** By this long after a start, round trips have shown how fast their path is. */
  public static final long SETTLING_US = 10_000_000;

  /** A relay that does not know the time asks its coordinator this often. */
  public static final long RELAY_RETRY_US = 200_000;

  /** A coordinator stands down while a step of its clock leaves more uncertainty than this. */
  public static final long TOLERABLE_STEP_US = 50_000;

  /** A round trip that is longer than this cannot confirm a coordinator's clock. */
  public static final long SLOWEST_COMPARISON_US = 2 * Timetable.LONGEST_ROUND_TRIP_US;

  /** A coordinator that has just started waits this long for a peer's clock to compare with. */
  public static final long COMPARISON_WAIT_US = 1_500_000;

  /**
   * An answer that clock uncertainty keeps too wide is tried again this long after its beat. That
   * is between two instants of fresh answers, so a retry can be told by its instant.
   */
  public static final long RETRY_INSTANT_US =
      Timetable.LONGEST_ROUND_TRIP_US + AnswerTimes.FRESH_GRID_US / 2;

  private ClockTimes() {}

  static void check(long beatUs) {
    require(
        Timetable.LONGEST_ROUND_TRIP_US,
        RETRY_INSTANT_US,
        "one jump of a value cannot widen both a beat and its retry");
    require(
        RETRY_INSTANT_US + Timetable.LONGEST_ROUND_TRIP_US,
        new AnswerTimes(Timetable.LONGEST_ROUND_TRIP_US, 0, 0).deadlineUs(),
        "the farthest zone can answer a retry by the beat's deadline");
    require(
        ReportTimes.SITE_ROUND_TRIP_US,
        SHORTEST_HELLO_RETRY_US,
        "a hello is answered before it is repeated");
    require(
        SHORTEST_HELLO_RETRY_US + ReportTimes.SITE_ROUND_TRIP_US,
        LOOK_AHEAD_US,
        "an agent that finds a step knows the time again by the beat");
    require(
        3 * LOOK_AHEAD_US + ReportTimes.WIDEST_SPREAD_US,
        beatUs,
        "the check for a step comes after the previous report");
    require(
        2 * LivenessTimes.PEER_HEARTBEAT_US + 2 * Timetable.LONGEST_ROUND_TRIP_US,
        COMPARISON_WAIT_US,
        "the farthest peer can be reached and compared with");
  }
}
