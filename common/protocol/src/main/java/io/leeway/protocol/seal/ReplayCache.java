package io.leeway.protocol.seal;

/**
 * The highest packet numbers of the last few unknown or ended sessions, so that a replayed packet
 * is not challenged twice. A rate limit would also do that, but a flood could use it up and lock
 * out an agent that has restarted.
 */
final class ReplayCache {
  private static final int REMEMBERED = 8;

  private final long[] nonces = new long[REMEMBERED];
  private final long[] numbers = new long[REMEMBERED];
  private int oldest;

  /** Returns whether the number is beyond all that were noted under this nonce. */
  boolean note(long nonce, long number) {
    for (int i = 0; i < REMEMBERED; i++) {
      if (nonces[i] == nonce) {
        boolean beyond = number > numbers[i];
        numbers[i] = Math.max(numbers[i], number);
        return beyond;
      }
    }
    nonces[oldest] = nonce;
    numbers[oldest] = number;
    oldest = (oldest + 1) % REMEMBERED;
    return true;
  }
}
