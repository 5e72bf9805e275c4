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
  private static final int MOST_FAILURES = 10;

  private long forgottenAtUs = Long.MIN_VALUE;

  void onUnproved(long nowUs) {
    long memoryUs = ClockTimes.FAILED_PROOF_MEMORY_US;
    forgottenAtUs =
        Math.min(Math.max(forgottenAtUs, nowUs) + memoryUs, nowUs + MOST_FAILURES * memoryUs);
  }

  /** Returns the margin on a path whose recent delays have differed by {@code jitterUs}. */
  long lengthUs(long roundTripUs, long jitterUs, long nowUs) {
    long memoryUs = ClockTimes.FAILED_PROOF_MEMORY_US;
    long failures = nowUs < forgottenAtUs ? (forgottenAtUs - nowUs - 1) / memoryUs + 1 : 0;
    long worthwhileUs =
        Math.max(2 * roundTripUs, Math.max(1, failures) * ClockTimes.NEAR_PROOF_MARGIN_US);
    long safeUs =
        Math.max(
            ClockTimes.PROOF_MARGIN_US, Math.min(2 * jitterUs, ClockTimes.LONGEST_PROOF_MARGIN_US));
    return Math.min(safeUs, worthwhileUs);
  }
}
