package io.leeway.agent;

import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.Timetable;

/**
 * Where the beats fall on this host's monotonic clock: one came between these two readings of it,
 * and the others are whole beats away.
 */
record BeatPhase(Timetable timetable, long fromUs, long untilUs) {
  /** Until the time is known there are no reports, and any phase will do. */
  static final BeatPhase UNKNOWN = new BeatPhase(Timetable.DEFAULT, 0, 0);

  /** Long enough to read a local input, and short enough that its value is fresh at the beat. */
  private static final long LEAD_US = 100_000;

  /** Covers drift since the beat was seen, and a thread that is a little slow to wake. */
  private static final long MARGIN_US = 10_000;

  /** A value is held back for no longer than this, since the one before stands meanwhile. */
  private static final long LONGEST_WAIT_US = 100_000;

  /** The next time to sample, when a beat is divided into steps no longer than the interval. */
  long sampleAfter(long nowUs, long intervalUs) {
    int parts = timetable.partsNoLongerThan(intervalUs);
    long originUs = fromUs - Math.min(LEAD_US, timetable.beatUs() / parts / 2);
    return originUs + timetable.subBeatAfter(nowUs - originUs, parts);
  }

  /**
   * Returns the first time at which a new value cannot be mistaken for one at a beat, or the
   * present if that is too far off.
   */
  long clearOfBeatAt(long nowUs) {
    long windowFromUs = fromUs - ClockTimes.UNSEEN_LAG_US - MARGIN_US;
    long windowUs = untilUs + MARGIN_US - windowFromUs;
    long intoWindowUs = Math.floorMod(nowUs - windowFromUs, timetable.beatUs());
    long waitUs = Math.max(0, windowUs - intoWindowUs);
    return waitUs <= LONGEST_WAIT_US ? nowUs + waitUs : nowUs;
  }
}
