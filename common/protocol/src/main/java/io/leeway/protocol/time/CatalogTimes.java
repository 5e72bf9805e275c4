package io.leeway.protocol.time;

import static io.leeway.protocol.time.Inequality.require;

/** A coordinator's waits for the catalog, and the delays that the catalog's own rules contain. */
public final class CatalogTimes {
  /** For a write to commit over the longest links: to the leader and back, and to a quorum. */
  static final long COMMIT_US = 2 * Timetable.LONGEST_ROUND_TRIP_US;

  /**
   * A confirmation that has had no reply is sent again after this long, however far the catalog is.
   * A second one costs little, and the first still counts if it arrives.
   */
  public static final long RETRY_US = 300_000;

  /** A generation of the keys of plain writes lasts a day. */
  public static final long KEY_GENERATION_US = 86_400_000_000L;

  /** What each of its bytes adds to the wait for an entry, and the most that they add. */
  private static final long ENTRY_BYTE_US = 20;

  private static final long LARGE_ENTRY_US = 1_200_000;

  /** While a confirmation is on its way, callers that need a later one share one this often. */
  public static final long CONFIRMATION_GAP_US = 25_000;

  /** A member that is sending a backlog may be silent this much longer, for one large reply. */
  public static final long LARGE_REPLY_US = 1_500_000;

  /** Over long links, a new entry that has not come after this is asked of another member too. */
  public static final long URGENT_HEDGE_US = 20_000;

  /**
   * A change of the roster counts from the first beat that is this long after its proposal: long
   * enough to commit it and tell the relay. Every replica must compute the same beat, so this
   * allows for the longest links and is not measured.
   */
  public static final long ROSTER_NOTICE_US = COMMIT_US + Timetable.LONGEST_ONE_WAY_US;

  /** Before it settles a roster, a coordinator waits this long for each that has a lower id. */
  public static final long SETTLING_TURN_US = 40_000;

  /**
   * Every coordinator tells every other of a settling. So in a cluster of more than three, each
   * further coordinator keeps settlings this much further apart, unless their beat is near.
   */
  public static final long SETTLING_GAP_US = 20_000;

  /** Writes that have waited are sent this long before they would count from a later beat. */
  public static final long LAST_CALL_US = 150_000;

  /**
   * Answers wait this long after its beat for a change of the roster to be settled. A confirmation
   * that begins later, and still finds it unsettled, lets them go on without it.
   */
  public static final long SETTLING_WAIT_US = 450_000;

  /** A coordinator takes in a snapshot's queries for this long at a time. */
  public static final long LOADING_TURN_US = 10_000;

  /** Between a coordinator's proposals to end a change of the lease. */
  public static final long LEASE_CHANGE_RETRY_US = 500_000;

  /** Log entries that take this long to apply can arrive faster than they are applied. */
  public static final long HEAVY_ENTRY_US = 10_000;

  /** A coordinator counts as catching up for this long after it applied such an entry. */
  public static final long CATCHING_UP_US = 1_000_000;

  /** A zone avoids a coordinator that it could not reach for this long. */
  public static final long AVOIDED_US = 300_000_000;

  /**
   * Failovers and planned moves pass over a coordinator for this long after any zone could not
   * reach it. By then the other zones' relays have tested their own links to it, which takes two
   * idle heartbeats.
   */
  public static final long AVOIDED_BY_ALL_US = 3 * LivenessTimes.IDLE_HEARTBEAT_US;

  /**
   * A zone's distance from a coordinator is measured again after this. Until then it only falls.
   */
  public static final long DISTANCE_LASTS_US = 600_000_000;

  /** In placing zones, round trips that differ by less than this are as good as each other. */
  public static final int DISTANCE_TOLERANCE_MS = 10;

  /** And a coordinator that has one more fair share of the load counts as this much farther. */
  public static final int DISTANCE_PER_SHARE_MS = 60;

  /** A catalog leader that is no farther than this from a quorum is never worth an election. */
  public static final long FAR_LEADER_US = 100_000;

  /** Between a leader's looks at whether it is far from the other members. */
  public static final long LEADER_REVIEW_US = 2_000_000;

  /** A far member stays out of an election for this long, so that the near ones settle it. */
  public static final long ABSTENTION_US = 2_000_000;

  /**
   * A coordinator passes on an order to forget silent senders only this long after it came, and an
   * agent obeys it only this long after that. A later one might end the page of a later sender.
   */
  public static final long ORDER_TO_FORGET_US = 5_000_000;

  /** The longest maintenance window: 30 days. */
  public static final long LONGEST_MAINTENANCE_US = 30 * 24 * 3_600_000_000L;

  /** The longest that a deploy token may start: 2 hours. */
  public static final long LONGEST_DEPLOY_US = 2 * 3_600_000_000L;

  /** No answer is this old, so a page that is further ahead of one has a wrong clock's time. */
  public static final long WRONG_PAGE_US = 60_000_000;

  /** Pages that began without the catalog take no longer to get their rows, once they can. */
  public static final long LATE_ROWS_US = 10_000_000;

  /** Alertmanager keeps a page for this long unless it is renewed, so no older end need be sent. */
  public static final long PAGE_VALIDITY_US = 86_400_000_000L;

  /**
   * A request that had no reply may arrive for this long, which is as long as TCP sends it again.
   */
  public static final long LATEST_POST_US = 960_000_000;

  /** The wait of an alert's "for" is written to the catalog about this often, or more often. */
  public static final long WAIT_RECORD_US = 30_000_000;

  /** The other coordinators write a wait's progress only if the first has not done so by then. */
  public static final long WAIT_LEFT_TO_ANOTHER_US = 300_000;

  /** In the long run, a zone's profiles are written at most this often. */
  public static final long PROFILE_WRITE_US = 30_000_000;

  /** A name stays in a server's profile until the server has been heard so long without it. */
  public static final long FORGOTTEN_NAME_US = 900_000_000;

  /**
   * The coordinators that start within this time of each other are taken for one rolling restart.
   */
  public static final long ROLLING_RESTART_US = 3_600_000_000L;

  /** A token whose writes keep making another's stale pauses for this long at first. */
  public static final long FIRST_WRITE_PAUSE_US = 2_000_000;

  /** The catalog is told this often which writes every coordinator has applied. */
  public static final long ACKNOWLEDGEMENT_RECORD_US = 10_000_000;

  /** A coordinator that is catching up records the word of witnesses at most this often. */
  public static final long RECORD_GAP_US = 500_000;

  /** While a write is pending, a coordinator looks this often for witnesses to tell. */
  public static final long WITNESS_REVIEW_US = 100_000;

  private CatalogTimes() {}

  /** Returns how long a peer may take to apply a write, before witnesses are told of it. */
  public static long peerLateUs(long roundTripUs) {
    return 200_000 + 2 * roundTripUs;
  }

  /**
   * When a request to one member is sent to another as well.
   *
   * @param writeUs the least that a write through the first member takes
   */
  public static long hedgeUs(long writeUs) {
    return 100_000 + writeUs * 3 / 2;
  }

  /** Returns how long an entry that a peer has is awaited from the log, before it is copied. */
  public static long copyAfterUs(long writeUs) {
    return 50_000 + writeUs / 4;
  }

  /**
   * When an entry is appended again. It takes a write, and then a read to fetch it back. A large
   * one is given longer, since every copy is read by every coordinator, and would delay the next.
   */
  public static long appendRetryUs(long writeUs, int bytes) {
    return RETRY_US + 2 * writeUs + Math.min(LARGE_ENTRY_US, bytes * ENTRY_BYTE_US);
  }

  /** Returns how long the catalog may take no write before alerts page without their rows. */
  public static long stalledAfterUs(long writeUs) {
    return 1_000_000 + 2 * writeUs;
  }

  /** When a caller is told that the outcome is uncertain. It may have queued behind one entry. */
  public static long giveUpUs(long writeUs) {
    return 2_000_000 + 4 * writeUs;
  }

  /**
   * How long a member waits for a silent leader. On a short link, this plus an election fits in the
   * time for which an answer outlasts the next beat. On a long one it allows two retransmissions.
   *
   * @param roundTripUs to the farthest member
   */
  public static long leaderSilenceUs(long roundTripUs) {
    return Math.max(600_000, 200_000 + 3 * roundTripUs);
  }

  /**
   * How long a leader waits for a silent follower. A follower only answers pings, and a ping may be
   * queued behind a large entry that is in slow start. No election waits for this limit.
   */
  public static long followerSilenceUs(long roundTripUs) {
    return leaderSilenceUs(roundTripUs) + 12 * roundTripUs;
  }

  /** How long a follower tries to connect to a new leader: five attempts, and one lost packet. */
  public static long leaderConnectUs(long roundTripUs) {
    return 1_500_000 + 5 * roundTripUs;
  }

  /** How long a follower's copy of the leader's state may stall. */
  public static long memberCatchUpUs(long roundTripUs) {
    return 5_000_000 + 30 * roundTripUs;
  }

  /** No right clock has given a change of the roster, or a query, a later start than this. */
  public static long latestSoundStartUs(long nowUs, Timetable timetable) {
    return nowUs + ROSTER_NOTICE_US + 2 * timetable.beatUs();
  }

  static void check(long beatUs) {
    require(SETTLING_WAIT_US, AnswerTimes.LOCAL_DUE_US, "a roster is known before it is due");
    require(RETRY_US, AnswerTimes.LOCAL_DUE_US, "a lost confirmation is retried before it is due");
    require(
        AnswerTimes.LATEST_DEADLINE_US,
        giveUpUs(0),
        "a confirmation is awaited while it can be of use");
    require(
        ROSTER_NOTICE_US,
        beatUs - AnswerTimes.LOCAL_DUE_US,
        "a change that is proposed as a beat closes counts from the next beat");
  }
}
