package io.leeway.relay;

import io.leeway.protocol.time.ReportTimes;

/**
 * Notices that the relay has been paused or starved, by a poll that is overdue. A datagram that it
 * reads meanwhile may have been waiting in its socket since that poll was due.
 */
final class StallWatch {
  private long dueUs;
  private long unreadSinceUs;
  private boolean isCatchingUp;

  StallWatch(long nowUs) {
    this.dueUs = nowUs;
    this.unreadSinceUs = nowUs;
  }

  /** Returns how long a datagram that is read now can have waited because the relay was stalled. */
  long stalledUs(long nowUs) {
    return Math.max(0, nowUs - dueUs);
  }

  /**
   * Returns the earliest time at which a datagram that is read now can have arrived. Those that
   * waited through a stall are dated at its start, in the order in which they are read.
   */
  long dateArrival(long nowUs) {
    boolean mayHaveWaited = stalledUs(nowUs) > ReportTimes.SITE_ROUND_TRIP_US;
    unreadSinceUs = mayHaveWaited ? Math.min(nowUs, unreadSinceUs + 1) : nowUs;
    return unreadSinceUs;
  }

  /**
   * Returns whether a poll is to do nothing but ask for another. The sockets are read in between,
   * so no wait ends for want of a message that has arrived.
   */
  boolean mustReadFirst(long nowUs) {
    isCatchingUp = !isCatchingUp && stalledUs(nowUs) > ReportTimes.SITE_ROUND_TRIP_US;
    return isCatchingUp;
  }

  /** Notes when a poll has asked to be followed by the next, and returns that. */
  long expectPoll(long nextUs, long nowUs) {
    dueUs = Math.max(nextUs, nowUs);
    unreadSinceUs = nowUs;
    return nextUs;
  }
}
