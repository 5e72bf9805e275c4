package io.leeway.protocol.time;

import static io.leeway.protocol.time.Inequality.require;

/**
 * The waits by which relays and coordinators detect each other's failure, on a path with a given
 * round trip. Each is a fixed part, for a busy host, plus a number of round trips.
 *
 * <p>Silence is judged in two steps. A link that is <em>suspect</em> stays open, and nothing is
 * done about it without other evidence. A link is <em>dropped</em> only after a silence that lost
 * packets can hardly explain.
 */
public record LivenessTimes(long roundTripUs) {
  /** For a path that has not been measured. */
  public static final LivenessTimes UNMEASURED = new LivenessTimes(Timetable.LONGEST_ROUND_TRIP_US);

  /** Between a coordinator's heartbeats. In a large cluster its peers get them in turns. */
  public static final long PEER_HEARTBEAT_US = 200_000;

  /** At most this many peers share a turn, as far as {@link #MOST_HEARTBEAT_TURNS} allows. */
  private static final int PEERS_PER_HEARTBEAT_TURN = 5;

  /** With more, it would take noticeably longer for half of the peers to miss a coordinator. */
  private static final int MOST_HEARTBEAT_TURNS = 3;

  /**
   * Between an owner's heartbeats to a zone's active relay, counted from each beat. It is just over
   * a sixth of the default beat. A standby gets one only in reply to its own, at each beat.
   */
  public static final long OWNER_HEARTBEAT_US = 302_000;

  /** A coordinator looks this often for relays to replace and zones to adopt. */
  public static final long ZONE_REVIEW_US = 250_000;

  private static final long RELAY_PATIENCE_US = 850_000;

  /** Between a relay's heartbeats on a link that it only holds in reserve. */
  public static final long IDLE_HEARTBEAT_US = 10_000_000;

  /** A relay tells its owner of a round trip that has changed by more than this. */
  public static final long NOTABLE_DETOUR_US = 2_000;

  /** A heartbeat may be this late before it is sent from the middle of other work. */
  public static final long HEARTBEAT_SLACK_US = 50_000;

  /** Between two dials of one address, or two proposals that are refused. */
  public static final long RETRY_US = 200_000;

  /** Before a relay that has thrown starts again. Its zone's other relay takes over meanwhile. */
  public static final long RELAY_RESTART_US = 1_000_000;

  /** A coordinator stops sending heartbeats if one piece of work keeps it busy for this long. */
  public static final long LONGEST_TURN_US = 3_000_000;

  /** A coordinator counts as overloaded for this long after it was a whole heartbeat late. */
  public static final long OVERLOAD_US = 2_000_000;

  /** A peer's report of its load stands for as long as that load could explain its silence. */
  public static final long LOAD_REPORT_US = LONGEST_TURN_US + OVERLOAD_US;

  /**
   * A coordinator measures its load up to this long before each beat, so that its peers hear of it.
   */
  public static final long LOAD_NOTICE_US = 2 * PEER_HEARTBEAT_US;

  /** An idle host's timers may fire this late, and any later counts as being busy. */
  public static final long TIMER_SLACK_US = 2_000;

  /** A put that is refused because queries are shed is to be sent again after this long. */
  public static final long OVERLOADED_RETRY_US = 3_600_000;

  /** A put on its way is expected to take at most this, even if few queries share all the work. */
  public static final long LONGEST_PUT_US = 5_000;

  /** All may be busy for this long after a new cluster's first query, while code is compiled. */
  public static final long FIRST_QUERIES_US = 4_000_000;

  /** A coordinator that is only behind with a flood of writes keeps its zones for this long. */
  public static final long LONGEST_CATCH_UP_US = 30_000_000;

  /** By this long, a coordinator that has taken another's id has joined, or has been evicted. */
  public static final long NAMESAKE_US = 8_000_000;

  /** Between the end of a challenge that was answered and the next. */
  public static final long CHALLENGE_RETRY_US = 3_000_000;

  /** How long a survey of the cluster waits for a coordinator or a catalog member. */
  public static final long SURVEY_WAIT_US = 1_500_000;

  /** The catalog elects a leader within this long, if its members are near each other. */
  private static final long ELECTION_US = 2_000_000;

  /** TCP waits at least this much more than a round trip before it sends a segment again. */
  private static final long RETRANSMIT_MARGIN_US = 200_000;

  /** Agents and relays name their failing inputs this often, while there are any. */
  public static final long FAILING_INPUTS_US = 5_000_000;

  /** An agent tells of its fullest budgets this often. */
  public static final long BUDGET_SHARES_US = 30_000_000;

  /** Relays and coordinators pass such news on at most this often. */
  public static final long BUDGET_SHARES_RELAYED_US = 5_000_000;

  /** They forget it after this long, which allows for one lost datagram. */
  public static final long BUDGET_SHARES_KEPT_US = 5 * BUDGET_SHARES_US / 2;

  /** A relay forgets an agent's failing inputs if they have not been named for this long. */
  public static final long FAILING_INPUTS_KEPT_US = 3 * FAILING_INPUTS_US;

  public static LivenessTimes of(RoundTrip roundTrip) {
    return new LivenessTimes(roundTrip.leastUs());
  }

  /** Each of so many peers is sent one heartbeat in this many. */
  public static int heartbeatTurns(int peers) {
    return Math.min(MOST_HEARTBEAT_TURNS, 1 + Math.max(0, peers - 1) / PEERS_PER_HEARTBEAT_TURN);
  }

  /**
   * However many turns there are, a heartbeat may be late by two more, and by the round trips in
   * which TCP repairs two losses.
   */
  public long peerSuspectAfterUs(int turns) {
    return (2 + turns) * PEER_HEARTBEAT_US + 2 * HEARTBEAT_SLACK_US + 2 * roundTripUs;
  }

  /** A relay suspects a coordinator that has not been heard, or has not replied, for this long. */
  public long relaySuspectsAfterUs() {
    return RELAY_PATIENCE_US + 2 * roundTripUs;
  }

  /** By then any coordinators that are in touch with each other have compared their suspicions. */
  public long peerLostAfterUs(int turns) {
    return 2 * peerSuspectAfterUs(turns);
  }

  /** For any frame that is awaited, the first reply included. */
  public long dropAfterUs() {
    return LONGEST_TURN_US + 6 * roundTripUs;
  }

  /** For a peer to follow the others out of an election in the catalog, and to connect again. */
  public long unhealthyGraceUs() {
    return ELECTION_US + 4 * roundTripUs;
  }

  /** For active coordinators to answer a challenge. The round trip is that of a catalog write. */
  public long challengeUs() {
    return ELECTION_US / 2 + 2 * roundTripUs;
  }

  /** What can hold up a working relay: a handshake, a first digest in slow start, or a loss. */
  public long lateRelayUs() {
    return RETRANSMIT_MARGIN_US + 2 * HEARTBEAT_SLACK_US + 4 * roundTripUs;
  }

  /** The waits are linear in the round trip, so what holds at both ends holds between them. */
  static void check() {
    new LivenessTimes(0).checkOrderings();
    UNMEASURED.checkOrderings();
  }

  private void checkOrderings() {
    long retransmitUs = roundTripUs + RETRANSMIT_MARGIN_US;
    for (int turns = 1; turns <= MOST_HEARTBEAT_TURNS; turns++) {
      require(
          peerSuspectAfterUs(turns) + turns * PEER_HEARTBEAT_US + 3 * roundTripUs,
          peerLostAfterUs(turns) + roundTripUs,
          "a majority agrees, and commits its eviction, before one that is cut off acts alone");
      require(peerLostAfterUs(turns), dropAfterUs(), "only a link to a lost peer is replaced");
    }
    require(
        OWNER_HEARTBEAT_US + 2 * HEARTBEAT_SLACK_US + retransmitUs,
        relaySuspectsAfterUs(),
        "a busy owner and a lost packet do not make a relay suspect it");
    require(
        peerSuspectAfterUs(1),
        relaySuspectsAfterUs(),
        "peers suspect a paused owner before a standby complains of it");
    require(
        (1 + 2 + 4) * retransmitUs + roundTripUs,
        dropAfterUs(),
        "a link outlasts three retransmission timeouts in a row");
  }
}
