package io.leeway.coordinator.load;

import static io.leeway.protocol.time.LivenessTimes.TIMER_SLACK_US;

/**
 * Adds up the time for which a state machine had work to do. That is from its first event until the
 * end of the poll that follows, and from when a poll was due. So time counts whether the thread was
 * working or waiting for a processor.
 */
public final class BusyTime {
  private long totalUs;
  private long busyFromUs = Long.MAX_VALUE;

  /** Notes that the machine is at work now, and returns the total so far. */
  public long onWork(long nowUs) {
    totalUs += nowUs > busyFromUs ? nowUs - busyFromUs : 0;
    busyFromUs = nowUs;
    return totalUs;
  }

  /** Notes that a poll has ended, and when it asked for the next. */
  public void onPolled(long nowUs, long dueUs) {
    onWork(nowUs);
    if (dueUs > nowUs) {
      busyFromUs = Math.min(dueUs, Long.MAX_VALUE - TIMER_SLACK_US) + TIMER_SLACK_US;
    }
  }
}
