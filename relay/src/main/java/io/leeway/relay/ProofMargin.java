package io.leeway.relay;

import io.leeway.protocol.time.ClockTimes;

/**
 * How much sooner a zone's readings begin than the usual delay of its relay's frames demands, so
 * that a slower frame still proves their time. No choice can make an answer wrong.
 *
 * <p>The margin widens every reading, and each rise of it makes all the zone's reports seem late.
 * On a long path it follows the jitter, since a second try takes long. On a short one, jitter is
 * mostly a busy owner's and a second try is cheap, so the margin rises only while proofs fail.
 */
final class ProofMargin {
  private static final long OF_A_SHORT_PATH_US = 3_000;
  private static final long LONGEST_US = ClockTimes.PROOF_MARGIN_US + ClockTimes.UNSEEN_LAG_US;

  /** One failed proof is forgotten in this time. */
  private static final long MEMORY_US = 1_000_000;

  private static final int MOST_FAILURES = 10;

  private long forgottenAtUs = Long.MIN_VALUE;

  void onUnproved(long nowUs) {
    forgottenAtUs =
        Math.min(Math.max(forgottenAtUs, nowUs) + MEMORY_US, nowUs + MOST_FAILURES * MEMORY_US);
  }

  /** Returns the margin on a path whose recent delays have differed by {@code jitterUs}. */
  long lengthUs(long roundTripUs, long jitterUs, long nowUs) {
    long failures = nowUs < forgottenAtUs ? (forgottenAtUs - nowUs - 1) / MEMORY_US + 1 : 0;
    long worthwhileUs = Math.max(2 * roundTripUs, Math.max(1, failures) * OF_A_SHORT_PATH_US);
    long safeUs = Math.max(ClockTimes.PROOF_MARGIN_US, Math.min(2 * jitterUs, LONGEST_US));
    return Math.min(safeUs, worthwhileUs);
  }
}
