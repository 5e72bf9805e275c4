package io.leeway.coordinator.answer;

import io.leeway.protocol.time.Timetable;

/**
 * What one coordinator has seen of an alert's condition at past beats, which decides its "for".
 *
 * <p>An alert's window is the instant itself, and every beat back to the last one that is at least
 * the whole duration before it. It is firing if the condition certainly held at all of them, and
 * clear if it certainly failed at one. A beat that this coordinator missed, or could not decide,
 * proves neither: so a restart or a gap makes an alert unknown for a while, and never wrong.
 */
final class AlertHistory {
  private static final long NEVER = Long.MIN_VALUE;

  private Timetable timetable = Timetable.DEFAULT;
  private long failedAtUs = NEVER;

  /** The first and the last of the latest beats in a row at which it held. */
  private long heldFromUs = NEVER;

  private long heldUntilUs = NEVER;

  AlertHistory copy() {
    AlertHistory copy = new AlertHistory();
    copy.timetable = timetable;
    copy.failedAtUs = failedAtUs;
    copy.heldFromUs = heldFromUs;
    copy.heldUntilUs = heldUntilUs;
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
    return held ? atInstant : AlertState.UNKNOWN;
  }

  /** With another lease the beats fall elsewhere, and those seen so far are in no window. */
  private void follow(Timetable current) {
    if (!current.equals(timetable)) {
      timetable = current;
      failedAtUs = NEVER;
      heldUntilUs = NEVER;
    }
  }

  private void remember(AlertState state, long beatUs) {
    if (state == AlertState.CLEAR) {
      failedAtUs = Math.max(failedAtUs, beatUs);
    } else if (state == AlertState.FIRING && beatUs > heldUntilUs) {
      heldFromUs = heldUntilUs == beatUs - timetable.beatUs() ? heldFromUs : beatUs;
      heldUntilUs = beatUs;
    }
  }
}
