package io.leeway.coordinator.answer;

import io.leeway.model.metric.Range;
import io.leeway.model.query.Alert;
import io.leeway.protocol.time.Timetable;
import org.jspecify.annotations.Nullable;

/**
 * What one coordinator has seen of an alert's condition at past beats, which decides its "for".
 *
 * <p>An alert's window is the instant itself, and every beat back to the last one that is at least
 * the whole duration before it. It is firing if the condition certainly held at all of them, and
 * clear if it certainly failed at one. A beat that this coordinator missed, or could not decide,
 * proves neither: so a restart or a gap makes an alert unknown for a while, and never wrong.
 */
public final class AlertHistory {
  private static final long NEVER = Long.MIN_VALUE;

  private Timetable timetable = Timetable.DEFAULT;
  private long failedAtUs = NEVER;

  /** The first and the last of the latest beats in a row at which it held. */
  private long heldFromUs = NEVER;

  private long heldUntilUs = NEVER;

  /**
   * Takes in the value at an instant, and returns the alert's state then.
   *
   * @param range null if nothing is known of the value
   */
  public AlertState observe(Alert alert, @Nullable Range range, long instantUs, Timetable current) {
    AlertState atInstant = AlertState.of(alert.threshold(), range);
    if (alert.forUs() == 0 || range == null) {
      return atInstant;
    }
    follow(current);
    if (timetable.isBeat(instantUs)) {
      remember(atInstant, instantUs);
    }
    long firstUs = timetable.beatAtOrBefore(instantUs - alert.forUs());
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
