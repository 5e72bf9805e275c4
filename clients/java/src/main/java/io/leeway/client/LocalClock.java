package io.leeway.client;

/**
 * Elapsed time in this process, in microseconds from an arbitrary start.
 *
 * <p>The monotonic clock stands still while a machine is suspended, which would keep old answers
 * current. So a leap forwards of the wall clock counts as time that has passed. If it was only the
 * clock being set, the mistake is on the safe side: answers expire early, once.
 */
final class LocalClock {
  private static final long LEAP_US = 250_000;

  /** If reading both clocks takes longer, the thread was held up and the two cannot be compared. */
  private static final long CLEAN_READ_US = 1_000;

  private final long startNs = System.nanoTime();
  private long wallAheadUs = System.currentTimeMillis() * 1_000;
  private long leaptUs;

  synchronized long nowUs() {
    long beforeUs = monotonicUs();
    long wallUs = System.currentTimeMillis() * 1_000;
    long afterUs = monotonicUs();
    if (afterUs - beforeUs < CLEAN_READ_US) {
      long leapUs = wallUs - afterUs - wallAheadUs;
      wallAheadUs += leapUs;
      leaptUs += leapUs > LEAP_US ? leapUs : 0;
    }
    return afterUs + leaptUs;
  }

  private long monotonicUs() {
    return (System.nanoTime() - startNs) / 1_000;
  }
}
