package io.leeway.protocol.time;

import static io.leeway.protocol.time.Inequality.require;
import static io.leeway.protocol.time.Timetable.GRACE_US;
import static io.leeway.protocol.time.Timetable.LONGEST_ONE_WAY_US;

/**
 * The waits between agents and their relay, which share a site. Most divide up the lease's grace:
 * its first quarter is for the reports, and the rest is for asking again for lost ones.
 *
 * <p>They count from the moment at which the relay is sure that the instant has passed.
 */
public final class ReportTimes {
  /** With 1% loss each way, this many recover all of 60,000 reports at nearly every beat. */
  private static final int RETRIES = 6;

  /** A generous round trip within a site, including the time for a busy host to respond. */
  public static final long SITE_ROUND_TRIP_US = 15_000;

  /** Sources spread their reports over this long, so that a relay's socket does not overflow. */
  public static final long SPREAD_US = GRACE_US / 4;

  /** A source moves to a later slot by this much a beat, since each step uses up grace. */
  public static final long SLOT_STEP_US = SPREAD_US;

  /** The longest spread that may be configured, for a fleet that shares its processors. */
  public static final long WIDEST_SPREAD_US = 350_000;

  /** Between two sources' slots, so that the largest zones use the whole spread. */
  public static final long SLOT_GAP_US = SPREAD_US / 1_000;

  /** Between two requests for the same report. */
  public static final long RETRY_US = (GRACE_US - SPREAD_US) / RETRIES;

  /** By then the first digest is sent, even if reports are still arriving. */
  public static final long FIRST_DIGEST_US = 120_000;

  /** Reports that arrive after the first digest are passed on in batches this far apart. */
  public static final long SUPPLEMENT_US = 40_000;

  /** The same in a zone whose reports keep coming late. */
  public static final long SLOW_SUPPLEMENT_US = 200_000;

  /** The farthest relay stops asking then, for the news of a missing source to arrive when due. */
  public static final long GIVE_UP_US = AnswerTimes.LOCAL_DUE_US - LONGEST_ONE_WAY_US;

  /**
   * A missing report is asked for until this long after the slots, to narrow the beat's answers.
   */
  public static final long LAST_REQUEST_US = Timetable.FLAG_WITHIN_US - SPREAD_US - RETRY_US;

  /** One that came and must be dated again is asked for longer, since its source is alive. */
  public static final long LAST_DATING_US = Timetable.PREVIOUS_EXPIRY_US + GRACE_US;

  /**
   * No relay asks this late, so such a request is from a backlog, which answers would only feed.
   */
  public static final long STALE_REQUEST_US = 2 * LAST_DATING_US + GRACE_US;

  /** A zone whose slots are late in a wide spread is still asked for this long after them. */
  public static final long SHORTEST_ASKING_US = 130_000;

  /** Roster requests and agents' addresses go to the coordinator in batches this far apart. */
  public static final long ROSTER_BATCH_US = 200_000;

  /** A relay sends a new owner its agents' addresses this long after the assignment. */
  public static final long HANDOVER_STATE_US = 10_000;

  /** An agent whose reports show the wrong expressions is ordered again at most this often. */
  public static final long EXPRESSION_ORDER_US = 500_000;

  /**
   * An agent keeps a dropped expression's windows for so long, in case a later order needs them.
   */
  public static final long DROPPED_WINDOW_US = 10 * EXPRESSION_ORDER_US;

  /**
   * An agent is asked again after this long for the expressions that its relay had no room for,
   * since they may have shrunk. If they have not, its other expressions are unknown for a beat or
   * two.
   */
  public static final long WITHHELD_US = 300_000_000;

  /** A relay that has heard no coordinator for this long may be cut off from its agents too. */
  public static final long OUT_OF_TOUCH_US = 1_000_000;

  /** A verdict on an unread input's metric is passed on for this long, and then judged again. */
  public static final long KINSHIP_US = 10_000_000;

  /** An agent that has been told whose metric it is asks again after this long. */
  public static final long KNOWN_KINSHIP_US = 60_000_000;

  /** A search for a forgotten sender's successors is repeated after a pause, which then doubles. */
  public static final long SHORTEST_SEARCH_PAUSE_US = 10_000_000;

  public static final long LONGEST_SEARCH_PAUSE_US = 300_000_000;

  private ReportTimes() {}

  /** Returns the time between two requests, which is longer once the sources' leases have ended. */
  public static long retryUs(long sinceSlotsUs) {
    return sinceSlotsUs < GRACE_US ? RETRY_US : 2 * RETRY_US;
  }

  /**
   * Returns how long a digest waits for a report. A late report is still evidence, so that is for
   * as long as the news of its absence can be in the answers when they are due. A wide spread of
   * the slots puts that off.
   */
  public static long giveUpUs(long slotsEndUs, long roundTripToOwnerUs) {
    long dueUs = AnswerTimes.LOCAL_DUE_US + Math.max(0, slotsEndUs - SPREAD_US);
    return Math.max(GIVE_UP_US, Math.min(dueUs - RETRY_US, giveUpDatingUs(roundTripToOwnerUs)));
  }

  /**
   * A source whose report is being dated again is not silent. A relay waits for it for as long as
   * its digest still arrives no later than that of the farthest relay that has given up.
   */
  public static long giveUpDatingUs(long roundTripToOwnerUs) {
    return GIVE_UP_US + Timetable.LONGEST_ROUND_TRIP_US - roundTripToOwnerUs;
  }

  static void check() {
    require(SITE_ROUND_TRIP_US, RETRY_US, "a request is answered before it is repeated");
    require(
        SPREAD_US + SITE_ROUND_TRIP_US + RETRY_US,
        FIRST_DIGEST_US,
        "one lost report does not cost a second digest");
    require(FIRST_DIGEST_US + 2 * RETRY_US, GRACE_US, "slow sources are asked within the lease");
    require(SPREAD_US + GRACE_US, GIVE_UP_US, "a source is awaited for its whole lease");
    require(
        SITE_ROUND_TRIP_US + 4 * RETRY_US, SHORTEST_ASKING_US, "the latest slot gets four retries");
    require(
        WIDEST_SPREAD_US + SHORTEST_ASKING_US,
        AnswerTimes.LOCAL_DUE_US,
        "the latest slot is digested before it is due");
  }
}
