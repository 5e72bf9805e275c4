package io.leeway.protocol.time;

import static io.leeway.protocol.time.Inequality.require;

/** A coordinator's waits for the catalog, and the delays that the catalog's own rules contain. */
public final class CatalogTimes {
  /** For a write to commit over the longest links: to the leader and back, and to a quorum. */
  static final long COMMIT_US = 2 * Timetable.LONGEST_ROUND_TRIP_US;

  /** A write or a confirmation that has had no reply is sent again after this long. */
  public static final long RETRY_US = 300_000;

  /** After this long its caller is told that the outcome is uncertain. */
  public static final long GIVE_UP_US = 2_000_000;

  /**
   * A change of the roster counts from the first beat that is this long after its proposal: long
   * enough to commit it and tell the relay. Every replica must compute the same beat, so this
   * allows for the longest links and is not measured.
   */
  public static final long ROSTER_NOTICE_US = COMMIT_US + Timetable.LONGEST_ONE_WAY_US;

  /** Between a coordinator's proposals to end a change of the lease. */
  public static final long LEASE_CHANGE_RETRY_US = 500_000;

  /** Log entries that take this long to apply can arrive faster than they are applied. */
  public static final long HEAVY_ENTRY_US = 10_000;

  /** A coordinator counts as catching up for this long after it applied such an entry. */
  public static final long CATCHING_UP_US = 1_000_000;

  /** An adopted zone avoids the coordinator that it could not reach for this long. */
  public static final long AVOIDED_US = 300_000_000;

  /**
   * A zone's distance from a coordinator is measured again after this. Until then it only falls.
   */
  public static final long DISTANCE_LASTS_US = 600_000_000;

  private CatalogTimes() {}

  static void check(long beatUs) {
    require(RETRY_US, AnswerTimes.LOCAL_DUE_US, "a lost confirmation is retried before it is due");
    require(
        AnswerTimes.LATEST_DEADLINE_US,
        GIVE_UP_US,
        "a confirmation is awaited while it can be of use");
    require(
        ROSTER_NOTICE_US,
        beatUs - AnswerTimes.LOCAL_DUE_US,
        "a change that is proposed as a beat closes counts from the next beat");
  }
}
