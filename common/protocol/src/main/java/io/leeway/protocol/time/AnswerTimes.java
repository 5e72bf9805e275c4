package io.leeway.protocol.time;

import static io.leeway.protocol.time.Inequality.require;
import static io.leeway.protocol.time.Timetable.GRACE_US;
import static io.leeway.protocol.time.Timetable.LONGEST_ROUND_TRIP_US;
import static io.leeway.protocol.time.Timetable.PREVIOUS_EXPIRY_US;

/** A coordinator's waits while it turns the digests of one instant into answers. */
public final class AnswerTimes {
  /**
   * A beat's queries that have no bounded answer by then get a widened one. It is when the lease of
   * a source in the latest possible slot ends.
   */
  public static final long DEADLINE_US = ReportTimes.WIDEST_SPREAD_US + GRACE_US;

  /** For making answers and writing them to clients. */
  private static final long DELIVERY_US = 100_000;

  /** If the cluster itself is late, a query keeps its previous answer until then. */
  public static final long EXTENSION_US = PREVIOUS_EXPIRY_US - DELIVERY_US;

  /** After this long, the zones that have sent digests are summarised without the rest. */
  public static final long DIGEST_WAIT_US =
      ReportTimes.FIRST_DIGEST_US + 2 * ReportTimes.SITE_ROUND_TRIP_US;

  /** That wait is prolonged while digests arrive this close together, to summarise only once. */
  public static final long DIGEST_GAP_US = 40_000;

  /** It is never prolonged beyond this. */
  public static final long LONGEST_DIGEST_WAIT_US = DEADLINE_US - DIGEST_WAIT_US;

  /** Evidence that arrives after the first partial is gathered for this long into one amendment. */
  public static final long AMENDMENT_US = 15_000;

  /** How often a term that is too wide may be probed at one instant. */
  public static final int PROBE_PASSES = 3;

  /** Long enough for the other coordinators' probes to have shown their effect. */
  public static final long PROBE_PASS_US = 130_000;

  /** An instant between beats is worked on for this long. */
  public static final long EXTRA_INSTANT_US = 1_000_000;

  /** Requests for fresh answers share an instant if they come within this of each other. */
  public static final long FRESH_GRID_US = ReportTimes.SPREAD_US;

  /** Work on an instant may be requested this long before it, by a peer whose clock is ahead. */
  public static final long LEAD_US = 1_000_000;

  /** An explanation probes the previous beat until the present beat's reports are in. */
  public static final long EXPLAIN_REPORTS_US = 2 * ReportTimes.SPREAD_US;

  /** For its probe to reach a distant relay, and the digest to come back. */
  public static final long EXPLAIN_PROBE_US = 250_000;

  /** After this long it is made from the statistics of the coordinators that have replied. */
  public static final long EXPLAIN_WAIT_US = 600_000;

  private AnswerTimes() {}

  static void check() {
    require(DEADLINE_US, EXTENSION_US, "the deadline comes while the last answers are current");
    require(DIGEST_WAIT_US, LONGEST_DIGEST_WAIT_US, "the wait for digests can be prolonged");
    require(
        DIGEST_WAIT_US + PROBE_PASSES * PROBE_PASS_US,
        DEADLINE_US,
        "every pass of probes is answered before the deadline");
    require(AMENDMENT_US, PROBE_PASS_US, "a probe's effect is published before the next pass");
    require(
        LONGEST_ROUND_TRIP_US + ReportTimes.GIVE_UP_US,
        EXTRA_INSTANT_US,
        "the farthest relay can answer a poll");
    require(EXPLAIN_REPORTS_US, GRACE_US, "a relay still has the beat that is probed");
    require(EXPLAIN_PROBE_US, EXPLAIN_WAIT_US, "an explanation waits for its probes");
  }
}
