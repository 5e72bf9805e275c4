package io.leeway.client;

/**
 * The latest that a coordinator's clock can be, as a function of the {@link LocalClock}.
 *
 * <p>A coordinator reads its clock after our request has left. Taking the reading as made at the
 * moment of sending therefore errs only towards "later", however long the reply sat in a buffer and
 * whatever our own wall clock says.
 *
 * @param sentUs the local time at which a request was sent
 * @param serverUs a reading of the coordinator's clock in the reply
 */
record ServerTime(long sentUs, long serverUs) {
  /** Clocks may run apart by one part in this many: 200 ppm. */
  private static final long DRIFT_DIVISOR = 5_000;

  long latestAt(long localUs) {
    long elapsedUs = localUs - sentUs;
    return serverUs + elapsedUs + elapsedUs / DRIFT_DIVISOR;
  }

  /** The earliest local time at which the coordinator's clock can show this instant. */
  long earliestLocalUs(long instantUs) {
    long aheadUs = instantUs - serverUs;
    return sentUs + aheadUs - aheadUs / DRIFT_DIVISOR;
  }

  /**
   * Takes in a later reading, which changes something only if the coordinator's clock has jumped
   * ahead.
   */
  ServerTime having(long readingUs, long localUs) {
    long excessUs = readingUs - latestAt(localUs);
    return excessUs > 0 ? new ServerTime(sentUs, serverUs + excessUs) : this;
  }
}
