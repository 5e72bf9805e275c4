package io.leeway.protocol.time;

import static io.leeway.protocol.time.Inequality.require;
import static io.leeway.protocol.time.Timetable.GRACE_US;
import static io.leeway.protocol.time.Timetable.LONGEST_ROUND_TRIP_US;
import static io.leeway.protocol.time.Timetable.PREVIOUS_EXPIRY_US;

/**
 * A coordinator's waits while it turns the digests of one instant into answers. They follow from
 * the round trips that it has measured, each taken as at most the longest that is designed for.
 *
 * <p>A zone's digest takes a whole round trip to arrive, and not half of one. Its relay learns the
 * time from the coordinator, so it is sure that an instant has passed only after a one-way delay.
 *
 * @param relayRoundTripUs to the farthest of its active relays
 * @param peerRoundTripUs to the farthest other coordinator
 * @param catalogRoundTripUs the least that a confirmation of the catalog takes
 * @param lostPeerRoundTripUs to the farthest coordinator that has failed, whose clients may be here
 */
public record AnswerTimes(
    long relayRoundTripUs,
    long peerRoundTripUs,
    long catalogRoundTripUs,
    long lostPeerRoundTripUs) {
  /** After a pause, an alert's condition must hold for this long, or for all of a shorter "for". */
  public static final long UNBROKEN_WAIT_US = 10_000_000;

  /** A silent server's last values are taken to be lost if they have not come after this long. */
  public static final long LAST_REPORT_US = 5_000_000;

  /** A zone that has been silent for this long has no last tallies, unless they have come. */
  public static final long LAST_TALLY_US = 9_000_000;

  /** All of a beat's evidence is due by then if every link is short: the last lease has ended. */
  public static final long LOCAL_DUE_US = ReportTimes.WIDEST_SPREAD_US + GRACE_US;

  /** For making answers and writing them to clients. */
  private static final long DELIVERY_US = 100_000;

  /** The deadline if every link is short. Longer links make it earlier. */
  public static final long LATEST_DEADLINE_US = PREVIOUS_EXPIRY_US - DELIVERY_US;

  /** A partial waits this long for a zone's first digest, and for the zone's round trip. */
  private static final long DIGEST_WAIT_US =
      ReportTimes.FIRST_DIGEST_US + 2 * ReportTimes.SITE_ROUND_TRIP_US;

  /** That wait is prolonged while digests arrive this close together, to summarise only once. */
  public static final long DIGEST_GAP_US = 40_000;

  /** It is prolonged by at most this much, which leaves as long again for a second partial. */
  public static final long LONGEST_PROLONGATION_US = LOCAL_DUE_US - 2 * DIGEST_WAIT_US;

  /** After the deadline, late evidence is gathered for so long before answers are given again. */
  private static final long IMPROVEMENT_GAP_US = 400_000;

  /** A partial that takes less than this is made again for any change. */
  private static final long COSTLY_PARTIAL_US = 5_000;

  /** Partials of one instant are at least this far apart. */
  public static final long AMENDMENT_US = 15_000;

  /**
   * One instant's probes and feedback go out at least this far apart. Each probe costs its relay a
   * digest, and every partial that arrives would otherwise cause some.
   */
  public static final long PROBE_GAP_US = 10_000;

  /** Witnesses are asked at least this far apart, and one question serves all earlier instants. */
  public static final long WITNESS_GAP_US = 50_000;

  /**
   * A beat's witnesses are asked by then, so that their word arrives before its evidence is due.
   */
  public static final long WITNESSES_ASKED_US = LOCAL_DUE_US / 2;

  /** How often a term that is too wide may be probed at one instant, if there is time. */
  public static final int PROBE_PASSES = 3;

  /** For busy coordinators to probe their relays and publish the result, without the network. */
  private static final long PROBE_WORK_US = 130_000;

  /** An instant between beats is worked on for as long as the longest links can need. */
  public static final long EXTRA_INSTANT_US =
      ReportTimes.GIVE_UP_US + PROBE_WORK_US + 3 * LONGEST_ROUND_TRIP_US;

  /** Requests for fresh answers share an instant if they come within this of each other. */
  public static final long FRESH_GRID_US = ReportTimes.SPREAD_US;

  /** Work on an instant may be requested this long before it, by a peer whose clock is ahead. */
  public static final long LEAD_US = 1_000_000;

  /** Relays are asked about a query's filters only this often, however many consoles are open. */
  public static final long FILTER_SURVEY_US = 15_000_000;

  /**
   * After a start, servers have this long to be heard before series count as absent without them.
   */
  public static final long FIRST_REPORTS_US = 15_000_000;

  /** Relays and servers that have not answered a term so long after it was put are late. */
  public static final long NEW_TERM_US = 4_000_000;

  /** A new alert's first firing waits at most so long for the servers that are warming up. */
  public static final long FIRST_FIRING_US = 30_000_000;

  /** A tolerance passes over a failed exporter for this long, which is enough for a deploy. */
  public static final long LASTING_FAILURE_US = 60_000_000;

  public AnswerTimes {
    relayRoundTripUs = designedFor(relayRoundTripUs);
    peerRoundTripUs = designedFor(peerRoundTripUs);
    catalogRoundTripUs = designedFor(catalogRoundTripUs);
    lostPeerRoundTripUs = designedFor(lostPeerRoundTripUs);
  }

  /** Creates the waits of a coordinator that has lost no peer. */
  public AnswerTimes(long relayRoundTripUs, long peerRoundTripUs, long catalogRoundTripUs) {
    this(relayRoundTripUs, peerRoundTripUs, catalogRoundTripUs, 0);
  }

  /** How long a partial waits for the first digest of a zone at this distance. */
  public static long digestWaitUs(long roundTripUs) {
    return DIGEST_WAIT_US + designedFor(roundTripUs);
  }

  /**
   * Returns how long after an amendment that took so long the next may begin. A coordinator that is
   * short of time then gathers more digests into each, and spends a quarter of its time on them.
   */
  public static long restAfterUs(long tookUs) {
    return Math.min(3 * tookUs, PROBE_WORK_US);
  }

  /**
   * Returns how long answers wait before so many undescribed runs are indexed again. Each hundred
   * take about half a millisecond, and any partial may change them.
   */
  public static long restAfterRunsUs(int runs) {
    return Math.min(runs / 100 * 2_000L, 2 * PROBE_WORK_US);
  }

  /**
   * Returns when answers that could wait are given again for late evidence: after those of the
   * deadline have been delivered, and from then on at intervals.
   */
  public static long improvementAtUs(long nowUs, long deadlineAtUs) {
    long firstUs = deadlineAtUs + DELIVERY_US;
    return nowUs < firstUs ? firstUs : nowUs + IMPROVEMENT_GAP_US;
  }

  /**
   * Returns when the answers that still wait are given, so that the next beat's come after them.
   */
  public static long lastImprovementAtUs(long nextBeatAtUs) {
    return nextBeatAtUs - DELIVERY_US;
  }

  /** Returns how much longer a first partial that takes so long waits for the last digests. */
  public static long patienceForUs(long costUs) {
    return Math.max(0, Math.min(2 * costUs - DIGEST_GAP_US, PROBE_WORK_US));
  }

  /** The round trip of the farthest zone that is summarised together with one at this distance. */
  public static long batchReachUs(long roundTripUs) {
    return roundTripUs * 5 / 4 + DIGEST_GAP_US;
  }

  /** A zone with no digest for this long is dark. The second round trip is to resend a packet. */
  public static long zoneOverdueUs(long roundTripUs) {
    return LOCAL_DUE_US + 2 * designedFor(roundTripUs);
  }

  /** A confirmation of the catalog is overdue after this long, given how long the last one took. */
  public static long confirmationOverdueUs(long lastTookUs) {
    return Math.min(LOCAL_DUE_US + lastTookUs, LATEST_DEADLINE_US);
  }

  /** How long after a beat all its evidence has arrived, unless something is lost or has failed. */
  public long dueUs() {
    long slowestPathUs = Math.max(relayRoundTripUs + peerRoundTripUs / 2, catalogRoundTripUs);
    return Math.min(LOCAL_DUE_US + slowestPathUs, deadlineUs());
  }

  /** Returns how long after an instant a late report is awaited by an answer that needs it. */
  public long lateReportUs() {
    return dueUs() - ReportTimes.RETRY_US;
  }

  /**
   * How long after a beat every query must be answered, for clients to hear before the previous
   * answers expire. Clients are taken to be no farther than the farthest relay or peer, lost or
   * not.
   */
  public long deadlineUs() {
    long farthestPeerUs = Math.max(peerRoundTripUs, lostPeerRoundTripUs);
    return LATEST_DEADLINE_US - Math.max(relayRoundTripUs, farthestPeerUs) / 2;
  }

  /**
   * Returns until how long after a beat an amendment may leave out the terms that still wait for a
   * tally. It is no later than the given time if it may not. What has come is published a little
   * before the evidence is due, and again while there is time to probe it.
   *
   * @param costUs how long the beat's first partial took
   */
  public long patientUntilUs(long sinceBeatUs, long costUs) {
    long beforeDueUs = LOCAL_DUE_US - PROBE_WORK_US;
    if (costUs < COSTLY_PARTIAL_US) {
      return sinceBeatUs;
    }
    return sinceBeatUs < beforeDueUs ? beforeDueUs : deadlineUs() - 2 * probePassUs();
  }

  /** From a probe until its effect, and that of the other coordinators' probes, is seen. */
  public long probePassUs() {
    return PROBE_WORK_US + relayRoundTripUs + peerRoundTripUs;
  }

  /** Whether a probe that waited for the peers' partials could miss the deadline. */
  public boolean isShortOfTime() {
    return digestWaitUs(relayRoundTripUs) + probePassUs() > deadlineUs();
  }

  /** Whether two passes of probes fit before the deadline, if a peer must ask for each. */
  public boolean hasTimeForFeedback() {
    return digestWaitUs(relayRoundTripUs) + 2 * (probePassUs() + peerRoundTripUs / 2)
        <= deadlineUs();
  }

  /** How long a coordinator waits for its relays before it replies with statistics. */
  public long explainProbeUs() {
    return PROBE_WORK_US + relayRoundTripUs;
  }

  /** How long an explanation waits for the others' statistics, whose relays may be anywhere. */
  public long explainWaitUs() {
    return peerRoundTripUs + PROBE_WORK_US + LONGEST_ROUND_TRIP_US + DELIVERY_US;
  }

  /** The waits are linear in the round trips, so the extremes are enough to check. */
  static void check() {
    new AnswerTimes(0, 0, 0).checkOrder();
    new AnswerTimes(LONGEST_ROUND_TRIP_US, LONGEST_ROUND_TRIP_US, LONGEST_ROUND_TRIP_US)
        .checkOrder();
    require(
        DIGEST_WAIT_US + PROBE_PASSES * PROBE_WORK_US,
        LOCAL_DUE_US,
        "over short links every pass of probes is answered when evidence is due");
    require(
        2 * PROBE_GAP_US + AMENDMENT_US,
        PROBE_WORK_US,
        "a peer's probe is sent, and its effect published, before the next pass");
  }

  void checkOrder() {
    long partialArrivesUs = digestWaitUs(relayRoundTripUs) + peerRoundTripUs / 2;
    require(partialArrivesUs, dueUs(), "a peer's partial arrives before it is due");
    require(
        ReportTimes.SPREAD_US + GRACE_US + relayRoundTripUs + peerRoundTripUs / 2,
        dueUs(),
        "the news of a silent source arrives before it is due");
    require(
        deadlineUs() + Math.max(relayRoundTripUs, peerRoundTripUs) / 2,
        PREVIOUS_EXPIRY_US,
        "clients hear of a beat before the previous answers expire");
    require(
        partialArrivesUs + probePassUs(),
        EXTRA_INSTANT_US + 1,
        "an instant between beats can be polled and probed");
    require(explainProbeUs() + peerRoundTripUs, explainWaitUs(), "statistics arrive in time");
  }

  private static long designedFor(long roundTripUs) {
    return Math.max(0, Math.min(roundTripUs, LONGEST_ROUND_TRIP_US));
  }
}
