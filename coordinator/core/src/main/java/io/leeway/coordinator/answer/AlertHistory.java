package io.leeway.coordinator.answer;

import io.leeway.protocol.time.Timetable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What one coordinator has seen of an alert's condition at past beats, which decides its "for".
 *
 * <p>An alert's window is the instant itself, and every beat back to the last one that is at least
 * the whole duration before it. It is firing if the condition certainly held at all of them, and
 * clear if it certainly failed at one. A beat that this coordinator missed, or could not decide,
 * proves neither: so a restart or a gap makes an alert unknown for a while, and never wrong.
 *
 * <p>Late reports can change a beat's verdict, so the latest few are kept, and the state is worked
 * out from them each time.
 */
final class AlertHistory {
  enum Verdict {
    HELD,
    FAILED,

    /** The evidence allows either. This does not replace an evaluation that decided the beat. */
    UNDECIDED,

    /** It failed over the members that reported, which ends the wait but clears nothing. */
    INTERRUPTED,

    /**
     * Every server that can be at fault was silent. The beat is left out of the window, and a wait
     * may leave out one window's worth of them in all.
     */
    PAUSED;

    static Verdict of(AlertState state) {
      return switch (state) {
        case FIRING -> HELD;
        case CLEAR -> FAILED;
        case UNKNOWN -> UNDECIDED;
      };
    }
  }

  private static final long NEVER = Long.MIN_VALUE;
  private static final int REVISABLE_BEATS = 8;

  /** The beats in a row at which it has held, the pauses between them, and its latest failure. */
  private record Run(long held, long paused, long failedAtBeat) {
    static final Run NONE = new Run(0, 0, NEVER);

    /** Takes a null verdict for a beat that was missed. */
    Run after(@Nullable Verdict verdict, long beat, long beatsBack) {
      if (verdict == Verdict.HELD) {
        return new Run(held + 1, paused, failedAtBeat);
      } else if (verdict == Verdict.PAUSED
          && held > 0
          && (held > beatsBack || paused < beatsBack)) {
        return new Run(held, paused + 1, failedAtBeat);
      }
      return new Run(0, 0, verdict == Verdict.FAILED ? beat : failedAtBeat);
    }
  }

  private Timetable timetable = Timetable.DEFAULT;

  /** By the number of the beat, modulo their count. */
  private final @Nullable Verdict[] recent = new Verdict[REVISABLE_BEATS];

  /** The number of the first of the recent beats. */
  private long firstRecent = NEVER;

  /** As of the beat before that. */
  private Run settled = Run.NONE;

  AlertHistory copy() {
    AlertHistory copy = new AlertHistory();
    copy.timetable = timetable;
    copy.firstRecent = firstRecent;
    copy.settled = settled;
    System.arraycopy(recent, 0, copy.recent, 0, REVISABLE_BEATS);
    return copy;
  }

  /** Takes in the state by one instant alone, and returns the alert's state then. */
  AlertState observe(long forUs, AlertState atInstant, long instantUs, Timetable current) {
    return observe(forUs, Verdict.of(atInstant), instantUs, current);
  }

  AlertState observe(long forUs, Verdict verdict, long instantUs, Timetable current) {
    AlertState atInstant =
        switch (verdict) {
          case HELD -> AlertState.FIRING;
          case FAILED -> AlertState.CLEAR;
          default -> AlertState.UNKNOWN;
        };
    if (forUs == 0) {
      return atInstant;
    }
    long beat = Math.floorDiv(instantUs, current.beatUs());
    long first = Math.floorDiv(instantUs - forUs, current.beatUs());
    long beatsBack = -Math.floorDiv(-forUs, current.beatUs());
    advanceTo(beat, beatsBack, current);
    if (beat < firstRecent) {
      return atInstant == AlertState.CLEAR ? atInstant : AlertState.UNKNOWN;
    } else if (current.isBeat(instantUs)) {
      revise(beat, verdict);
    }
    Run run = settled;
    for (long past = firstRecent; past <= beat; past++) {
      run = run.after(recent[slotOf(past)], past, beatsBack);
    }
    if (atInstant == AlertState.CLEAR || first <= run.failedAtBeat()) {
      return AlertState.CLEAR;
    }
    boolean held = run.held() > beat - first;
    return held ? atInstant : AlertState.UNKNOWN;
  }

  private void revise(long beat, Verdict verdict) {
    Verdict earlier = recent[slotOf(beat)];
    boolean decides = verdict != Verdict.UNDECIDED && verdict != Verdict.PAUSED;
    if (decides || earlier == null || earlier == Verdict.PAUSED) {
      recent[slotOf(beat)] = verdict;
    }
  }

  private void advanceTo(long beat, long beatsBack, Timetable current) {
    long first = beat - REVISABLE_BEATS + 1;
    if (firstRecent == NEVER
        || !current.equals(timetable)
        || beat < firstRecent - REVISABLE_BEATS) {
      // With another lease, or a clock that was set back, the beats seen so far are in no window.
      timetable = current;
      firstRecent = first;
      settled = Run.NONE;
      Arrays.fill(recent, null);
    }
    // The beats beyond those that were kept were all missed, so one of them stands for the rest.
    for (long past = firstRecent; past < first && past <= firstRecent + REVISABLE_BEATS; past++) {
      settled = settled.after(recent[slotOf(past)], past, beatsBack);
      recent[slotOf(past)] = null;
    }
    firstRecent = Math.max(firstRecent, first);
  }

  private static int slotOf(long beat) {
    return Math.floorMod(beat, REVISABLE_BEATS);
  }
}
