package io.leeway.protocol.time;

/** What the true time was at one reading of the monotonic clock, and so roughly at any other. */
public record TimeFix(long monotonicUs, TimeInterval time) {
  /** The monotonic clock may gain or lose one part in this many: 200 ppm. */
  private static final long DRIFT_DIVISOR = 5_000;

  /** The most that a monotonic clock can drift in the given time, forwards or backwards. */
  public static long driftUs(long elapsedUs) {
    return Math.abs(elapsedUs) / (DRIFT_DIVISOR - 1) + 1;
  }

  /** The true time at another reading of the monotonic clock. */
  public TimeInterval at(long otherMonotonicUs) {
    long elapsedUs = otherMonotonicUs - monotonicUs;
    long driftUs = driftUs(elapsedUs);
    return new TimeInterval(
        time.earliestUs() + elapsedUs - driftUs, time.latestUs() + elapsedUs + driftUs);
  }

  /** The reading of the monotonic clock before which the instant has certainly not come. */
  public long monotonicBefore(long instantUs) {
    long aheadUs = instantUs - time.latestUs();
    return monotonicUs + aheadUs - driftUs(aheadUs);
  }

  /** The reading of the monotonic clock by which the instant has certainly passed. */
  public long monotonicAfter(long instantUs) {
    long aheadUs = instantUs - time.earliestUs();
    return monotonicUs + aheadUs + driftUs(aheadUs) + 1;
  }
}
