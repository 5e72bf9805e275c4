package io.leeway.relay;

import java.util.BitSet;

/**
 * Chooses which of one instant's overdue sources to ask again.
 *
 * <p>If most of a zone is overdue, either its machines are short of time and requests would delay
 * them further, or its reports were lost together. So only a sample is asked, as it is after a
 * round of requests that nobody answered. If the next report to arrive is from the sample, asking
 * helps, and all are asked.
 */
final class RetryLimiter {
  private static final int SAMPLE_SIZE = 8;

  /** By position, those asked last. It is empty once any report has arrived. */
  private final BitSet sample = new BitSet();

  private int nextPosition;
  private boolean askingHelps;
  private boolean isUnanswered;

  /** Each sample goes on from the last, so that dead sources cannot fill them all. */
  BitSet choose(BitSet overdue, int expected) {
    sample.clear();
    boolean asksAll = !isUnanswered && (askingHelps || overdue.cardinality() <= expected / 2);
    isUnanswered = true;
    if (asksAll || overdue.cardinality() <= SAMPLE_SIZE) {
      return overdue;
    }
    for (int taken = 0; taken < SAMPLE_SIZE; taken++) {
      int following = overdue.nextSetBit(nextPosition);
      int position = following >= 0 ? following : overdue.nextSetBit(0);
      sample.set(position);
      nextPosition = position + 1;
    }
    return sample;
  }

  /** Returns whether this report shows that the sources outside the sample should be asked now. */
  boolean onReport(int position) {
    boolean answersSample = sample.get(position);
    sample.clear();
    isUnanswered = false;
    askingHelps |= answersSample;
    return answersSample;
  }
}
