package io.leeway.protocol.time;

import static io.leeway.protocol.time.Inequality.require;

/** The waits by which a large cluster shares the work of answering. No promise depends on them. */
public final class SharingTimes {

  /** A query that a client has read is answered for this long, which spans several scrapes. */
  public static final long KEEP_READ_US = 300_000_000;

  /** One that a client is about to watch is answered for this long, while its stream is opened. */
  public static final long KEEP_WATCHED_US = 2_000_000;

  /** While the queries or the zones' owners keep changing, homes are found again this often. */
  private static final long REVIEW_GAP_US = 250_000;

  /** Feedback that asks for no probe waits this long for more to go with it. */
  public static final long FEEDBACK_BATCH_US = 100_000;

  /** A coordinator may be a query's home in place of another that is within this round trip. */
  public static final long NEAR_ROUND_TRIP_US = 10_000;

  /** For busy peers to send their summaries of a new subscription, and for them to be merged. */
  private static final long CATCH_UP_WORK_US = 500_000;

  private SharingTimes() {}

  /**
   * A review visits every query, so with many there are fewer, and a new one may wait a beat
   * longer.
   */
  public static long reviewGapUs(int queries) {
    return Math.max(REVIEW_GAP_US, 20L * queries);
  }

  /** How long a read waits for the first answer to a query that was not being answered. */
  public static long firstAnswerUs(long peerRoundTripUs) {
    return CATCH_UP_WORK_US + peerRoundTripUs;
  }

  static void check() {
    require(
        REVIEW_GAP_US,
        AnswerTimes.LOCAL_DUE_US,
        "a query that is put just before a beat is subscribed to before its evidence is due");
    require(
        AnswerTimes.digestWaitUs(0) + FEEDBACK_BATCH_US,
        AnswerTimes.LOCAL_DUE_US,
        "over short links a beat's feedback arrives before plans are made");
  }
}
