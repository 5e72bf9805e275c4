package io.leeway.agent;

import io.leeway.protocol.time.ClockTimes;

/**
 * How long before an instant a source's readings begin, in case its clock lags.
 *
 * <p>A longer cover may span a change of a value, and widen the reading. A shorter one makes the
 * relay ask again for a report that was slow. So the cover grows when a longer one would have saved
 * a report, and shrinks slowly. It is stated in the report, so no choice can make an answer wrong.
 */
final class LagCover {
  private static final int GROWTH = 4;

  /** It loses one part in so many at each beat, so a steady delay costs one report in 44. */
  private static final int DECAY = 32;

  private long lengthUs = ClockTimes.LEAST_COVER_US;
  private boolean wasLastShort;

  long lengthUs() {
    return lengthUs;
  }

  void onBeat() {
    lengthUs = Math.max(ClockTimes.LEAST_COVER_US, lengthUs - lengthUs / DECAY);
  }

  /** Takes how long before its instant a report's readings held. */
  void onReport(long coveredUs) {
    wasLastShort = coveredUs < ClockTimes.UNSEEN_LAG_US;
  }

  void onAskedAgain() {
    if (wasLastShort) {
      lengthUs = Math.min(ClockTimes.UNSEEN_LAG_US, GROWTH * lengthUs);
    }
  }
}
