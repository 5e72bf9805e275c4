package io.leeway.agent;

import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.Dating;
import io.leeway.protocol.time.Echo;
import org.jspecify.annotations.Nullable;

/**
 * How long before an instant a source's readings begin, in case its clock lags.
 *
 * <p>A longer cover may span a change of a value, and widen the reading. A shorter one makes the
 * relay ask again for a report that was slow. So the cover grows when a longer one would have saved
 * a report. Most delays pass, so it shrinks within a few beats, unless that has lately cost several
 * reports. It is stated in the report, so no choice can make an answer wrong.
 */
final class LagCover {
  private static final int GROWTH = 4;

  /** It loses one part in so many at each beat. */
  private static final int QUICK_DECAY = 2;

  private static final int SLOW_DECAY = 32;

  /**
   * Delays that last cost one report in so many, which is how long a slow decay undoes a growth.
   */
  private static final int BEATS_PER_REPEAT = 44;

  private static final int MOST_SAVED_BEATS = 8 * BEATS_PER_REPEAT;

  private long lengthUs = ClockTimes.LEAST_COVER_US;
  private int savedBeats = MOST_SAVED_BEATS;
  private @Nullable Dating lastReport;

  long lengthUs() {
    return lengthUs;
  }

  void onBeat() {
    savedBeats = Math.min(MOST_SAVED_BEATS, savedBeats + 1);
    int decay = savedBeats >= 2 * BEATS_PER_REPEAT ? QUICK_DECAY : SLOW_DECAY;
    lengthUs = Math.max(ClockTimes.LEAST_COVER_US, lengthUs - lengthUs / decay);
  }

  void onReport(Dating dating) {
    lastReport = dating;
  }

  /** Takes the relay's reply to the last report, which shows how late that seemed. */
  void onEcho(Echo echo) {
    if (lastReport == null) {
      return;
    }
    long lateUs = echo.time().latestUs() - echo.heldUs() - lastReport.sent().latestUs();
    if (lateUs > lastReport.coveredUs() && lateUs <= ClockTimes.UNSEEN_LAG_US) {
      savedBeats = Math.max(0, savedBeats - BEATS_PER_REPEAT);
      lengthUs = Math.min(ClockTimes.UNSEEN_LAG_US, GROWTH * lengthUs);
    }
    lastReport = null;
  }
}
