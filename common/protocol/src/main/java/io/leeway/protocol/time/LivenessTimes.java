package io.leeway.protocol.time;

import static io.leeway.protocol.time.Inequality.require;

/** The waits by which relays and coordinators detect each other's failure, and take over. */
public final class LivenessTimes {
  /** A heartbeat may be this late before it is sent from the middle of other work. */
  public static final long HEARTBEAT_SLACK_US = 50_000;

  /** A coordinator stops sending heartbeats if one piece of work keeps it busy for this long. */
  public static final long LONGEST_TURN_US = 3_000_000;

  // Between a relay and its coordinator.

  /** Between a coordinator's heartbeats to a relay. */
  public static final long RELAY_HEARTBEAT_US = 250_000;

  /** A relay drops a link that has been silent for this long. */
  public static final long UPLINK_SILENCE_US = 3 * RELAY_HEARTBEAT_US + HEARTBEAT_SLACK_US;

  /** For a connection, a handshake and the first reply. */
  public static final long FIRST_REPLY_US = 700_000;

  /** A relay's pause before it dials again doubles from the first of these to the second. */
  public static final long SHORTEST_REDIAL_US = 10_000;

  public static final long LONGEST_REDIAL_US = 250_000;

  /** A zone's new owner waits this long for the relay that the agents already report to. */
  public static final long ACTIVE_RELAY_WAIT_US = 300_000;

  /** A relay whose owner seems dead is not redirected for this long, since its zone will move. */
  public static final long REDIRECT_HOLD_US = 1_000_000;

  /** A relay that cannot reach its owner is kept until a beat has shown that its zone is dark. */
  public static final long COMPLAINT_US = Timetable.SHORTEST_LEASE_US;

  // Between coordinators.

  public static final long PEER_HEARTBEAT_US = 200_000;

  /** A peer that has been silent for this long is lost. */
  public static final long PEER_SILENCE_US = 3 * PEER_HEARTBEAT_US + 2 * HEARTBEAT_SLACK_US;

  /** When a cut has made one peer lost, the others have been silent for at least this long. */
  public static final long PEER_OVERDUE_US = 2 * PEER_HEARTBEAT_US;

  public static final long PEER_REDIAL_US = PEER_HEARTBEAT_US;

  /** A link over which a peer has not heard us for this long is replaced. */
  public static final long PEER_STUCK_US = 2_000_000;

  /** A coordinator counts as overloaded for this long after it was a whole heartbeat late. */
  public static final long OVERLOAD_US = 2_000_000;

  /** And for this long after a new cluster's first query, while its code is being compiled. */
  public static final long FIRST_QUERIES_US = 4_000_000;

  // Evicting and joining.

  /** A coordinator that has lost most of its peers is probably cut off, and lets them act first. */
  public static final long MINORITY_WAIT_US = 500_000;

  /** An unhealthy coordinator keeps its zones for this long, which outlasts a catalog election. */
  public static final long UNHEALTHY_GRACE_US = 2_000_000;

  /** For a heartbeat to tell the peers of ill health, and for their eviction to be committed. */
  public static final long EVICTION_US = 300_000;

  /** A coordinator that hears no peer has been evicted by then, if any peer is alive. */
  public static final long CUT_OFF_US = PEER_SILENCE_US + EVICTION_US;

  /** A coordinator that is only behind with a flood of writes keeps its zones for this long. */
  public static final long LONGEST_CATCH_UP_US = 30_000_000;

  /** For an evicted coordinator's relays to find their new owners. */
  public static final long HANDOVER_US = 1_000_000;

  /** Between a coordinator's proposals to join or to evict. */
  public static final long PROPOSAL_RETRY_US = CatalogTimes.RETRY_US;

  /** Active coordinators must answer an inactive one's announcement within this, or be evicted. */
  public static final long CHALLENGE_US = 1_000_000;

  /** Between two such announcements. */
  public static final long CHALLENGE_RETRY_US = 4_000_000;

  private LivenessTimes() {}

  static void check() {
    require(
        PEER_OVERDUE_US + PEER_HEARTBEAT_US,
        PEER_SILENCE_US,
        "all the peers behind a cut are overdue when the first is lost");
    require(
        PEER_SILENCE_US, UPLINK_SILENCE_US, "a paused owner is evicted before its relays leave");
    require(
        PEER_SILENCE_US, REDIRECT_HOLD_US, "a relay is not sent back to an owner that has died");
    require(EVICTION_US, MINORITY_WAIT_US, "a majority's eviction is committed first");
    require(PEER_SILENCE_US, PEER_STUCK_US, "only a link to a lost peer is replaced");
    require(CUT_OFF_US, UNHEALTHY_GRACE_US, "a coordinator that is cut off gives up first");
    require(2 * PROPOSAL_RETRY_US, CHALLENGE_US, "an answer to a challenge can be retried");
    require(CHALLENGE_US, CHALLENGE_RETRY_US, "a challenge ends before the next begins");
  }
}
