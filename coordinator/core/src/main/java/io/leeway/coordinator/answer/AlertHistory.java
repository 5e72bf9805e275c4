package io.leeway.coordinator.answer;

import io.leeway.protocol.time.Timetable;

/**
 * What one coordinator has seen of an alert's condition at past beats, which decides its "for".
 *
 * <p>An alert's window is the instant itself, and every beat back to the last one that is at least
 * the whole duration before it. It is firing if the condition certainly held at all of them, and
 * clear if it certainly failed at one. A beat that this coordinator missed, or could not decide,
 * proves neither: so a restart or a gap makes an alert unknown for a while, and never wrong. Under
 * a tolerance, a beat that lacks witnesses may be skipped instead.
 */
final class AlertHistory {
  private static final long NEVER = Long.MIN_VALUE;

  private Timetable timetable = Timetable.DEFAULT;
  private long failedAtUs = NEVER;

  /** The first and the last of the latest beats in a row at which it held. */
  private long heldFromUs = NEVER;

  private long heldUntilUs = NEVER;

  /** Has a bit set for each of those beats that was skipped. The lowest bit is the last beat's. */
  private long skipped;

  AlertHistory copy() {
    AlertHistory copy = new AlertHistory();
    copy.timetable = timetable;
    copy.failedAtUs = failedAtUs;
    copy.heldFromUs = heldFromUs;
    copy.heldUntilUs = heldUntilUs;
    copy.skipped = skipped;
    return copy;
  }

  /** Takes in the state by one instant alone, and returns the alert's state then. */
  AlertState observe(long forUs, AlertState atInstant, long instantUs, Timetable current) {
    if (forUs == 0) {
      return atInstant;
    }
    follow(current);
    if (timetable.isBeat(instantUs)) {
      remember(atInstant, instantUs);
    }
    long firstUs = timetable.beatAtOrBefore(instantUs - forUs);
    if (atInstant == AlertState.CLEAR || (firstUs <= failedAtUs && failedAtUs <= instantUs)) {
      return AlertState.CLEAR;
    }
    boolean held = heldFromUs <= firstUs && timetable.beatAtOrBefore(instantUs) <= heldUntilUs;
    if (held && atInstant == AlertState.FIRING && failedAtUs < firstUs) {
      // The wait is over, so no skipped beat may bring its beginning back into the window.
      failedAtUs = NEVER;
    }
    return held ? atInstant : AlertState.UNKNOWN;
  }

  /**
   * Leaves a beat out of the window, so that the wait neither advances nor starts again. The beats
   * that were seen are moved up to close the gap.
   *
   * @param failsOverReported whether a pending alert may stay clear for this beat
   */
  void skip(boolean failsOverReported, long instantUs, Timetable current) {
    follow(current);
    if (timetable.isBeat(instantUs) && heldUntilUs == instantUs - timetable.beatUs()) {
      moveStart(timetable.beatUs(), failsOverReported);
      heldUntilUs = instantUs;
      skipped = skipped << 1 | 1;
    }
  }

  /** Takes a skipped beat back into the window, since it is undecided with every witness heard. */
  void keep(long instantUs) {
    long bit = bitIfSkipped(instantUs);
    if (bit == 0) {
      return;
    }
    skipped &= bit - 1;
    if (instantUs == heldUntilUs) {
      heldUntilUs = NEVER;
    } else {
      // Later beats were evaluated first, so the wait starts again with those that held.
      long restartUs = instantUs + (1 + Long.bitCount(skipped)) * timetable.beatUs();
      heldFromUs = Math.max(heldFromUs, restartUs);
    }
  }

  /** Returns an instant's bit in {@link #skipped}, or zero if it is not a skipped beat. */
  private long bitIfSkipped(long instantUs) {
    if (skipped == 0 || instantUs > heldUntilUs || !timetable.isBeat(instantUs)) {
      return 0;
    }
    long age = (heldUntilUs - instantUs) / timetable.beatUs();
    return age < Long.SIZE ? skipped & (1L << age) : 0;
  }

  private void moveStart(long byUs, boolean withFailure) {
    if (withFailure && failedAtUs == heldFromUs - timetable.beatUs()) {
      failedAtUs += byUs;
    }
    heldFromUs += byUs;
  }

  /** With another lease the beats fall elsewhere, and those seen so far are in no window. */
  private void follow(Timetable current) {
    if (!current.equals(timetable)) {
      timetable = current;
      failedAtUs = NEVER;
      heldUntilUs = NEVER;
      skipped = 0;
    }
  }

  private void remember(AlertState state, long beatUs) {
    if (state == AlertState.CLEAR) {
      failedAtUs = Math.max(failedAtUs, beatUs);
      heldFromUs = Math.max(heldFromUs, beatUs + timetable.beatUs());
    } else if (state == AlertState.FIRING && bitIfSkipped(beatUs) == 1 && beatUs > failedAtUs) {
      // A late report has decided the beat after all.
      moveStart(-timetable.beatUs(), true);
      skipped &= ~1L;
    } else if (state == AlertState.FIRING && beatUs > heldUntilUs) {
      boolean continues = heldUntilUs == beatUs - timetable.beatUs();
      heldFromUs = continues ? heldFromUs : beatUs;
      skipped = continues ? skipped << 1 : 0;
      heldUntilUs = beatUs;
    }
  }
}
