package io.leeway.relay.membership;

import io.leeway.protocol.time.RunTimes;
import io.leeway.protocol.time.Timetable;

/**
 * When a run sent its latest message, by its own clock. An earlier message that arrives after the
 * run has ended was delayed, and does not show that the run has come back.
 */
final class LastWord {
  private long sentAtUs = Long.MIN_VALUE;
  private long staleSinceUs = Run.NEVER;
  private long staleAtUs = Run.NEVER;

  long sentAtUs() {
    return sentAtUs;
  }

  /** Takes the time of a message, and returns whether no later one has been heard. */
  boolean advanceTo(long nextUs) {
    boolean isLatest = nextUs >= sentAtUs;
    sentAtUs = Math.max(sentAtUs, nextUs);
    return isLatest;
  }

  /**
   * Takes a message of a run that has ended, and returns whether to ignore it. A machine that is
   * restored from a snapshot sends earlier times too, but it keeps sending them.
   */
  boolean isStale(long messageUs, long nowUs, Timetable timetable) {
    if (messageUs > sentAtUs) {
      return false;
    }
    if (nowUs - staleAtUs > RunTimes.successionUs(timetable)) {
      staleSinceUs = nowUs;
    }
    staleAtUs = nowUs;
    return nowUs - staleSinceUs < timetable.leaseUs();
  }
}
