package io.leeway.coordinator.alert;

import io.leeway.coordinator.alert.AlertHistory.Verdict;
import org.jspecify.annotations.Nullable;

/**
 * Counts the beats of one wait, up to some beat. Beats go by their numbers. A pause is a stretch of
 * beats that were either <i>unsampled</i>, as their agents have said, or <i>unseen</i>.
 */
final class WaitRun {
  static final long NEVER = Long.MIN_VALUE;

  /** The beats at which the condition has held. */
  long held;

  /** How many of those came after {@link #unseenAtBeat}. */
  long unbroken;

  /** The unseen beats that may be in the window. */
  long unseen;

  long unsampled;
  long unsampledAtBeat = NEVER;

  /** The latest beat that was unseen, or that the run began after. */
  long unseenAtBeat;

  /** The latest unseen beat that the run has gone on across. */
  long leftOutBeat = NEVER;

  long failedAtBeat = NEVER;

  /** The latest beat that this coordinator saw break a run. */
  long restartedAtBeat;

  /** The latest beat that was later found to have broken it. */
  long brokenAtBeat;

  private long beat;

  /** How many of the unseen beats will be the next to leave the window. */
  private long unseenEarlier;

  /** The length of the present pause. */
  private long pause;

  /** One bit for each of the last beats, which is set if it held. The latest is the lowest. */
  private long heldBits;

  /** Begins with what was counted up to a beat. */
  WaitRun(long beat, long held, long unseen) {
    this.beat = beat;
    this.unseenAtBeat = beat;
    this.held = held;
    this.unseen = unseen;
  }

  WaitRun copy() {
    WaitRun copy = new WaitRun(beat, held, unseen);
    copy.unbroken = unbroken;
    copy.unsampled = unsampled;
    copy.unsampledAtBeat = unsampledAtBeat;
    copy.unseenAtBeat = unseenAtBeat;
    copy.leftOutBeat = leftOutBeat;
    copy.failedAtBeat = failedAtBeat;
    copy.restartedAtBeat = restartedAtBeat;
    copy.brokenAtBeat = brokenAtBeat;
    copy.unseenEarlier = unseenEarlier;
    copy.pause = pause;
    copy.heldBits = heldBits;
    return copy;
  }

  /** Takes the next beat. Its verdict is null if this coordinator missed it. */
  void add(@Nullable Verdict verdict, long beatsBack, boolean mayLeaveOut) {
    if (verdict == null || verdict.isUnseen()) {
      addUnseen(1, beatsBack, mayLeaveOut);
      return;
    }
    advance(1);
    if (verdict == Verdict.HELD) {
      addHeld(beatsBack);
    } else if (verdict == Verdict.UNSAMPLED && held > 0 && pause < beatsBack) {
      pause++;
      unsampled++;
      unsampledAtBeat = beat;
    } else {
      startAgain();
      restartedAtBeat = beat;
      failedAtBeat = verdict == Verdict.FAILED ? beat : failedAtBeat;
    }
  }

  void addUnseen(long beats, long beatsBack, boolean mayLeaveOut) {
    advance(beats);
    if (mayLeaveOut && held > 0 && Math.max(unseen, pause) + beats <= beatsBack) {
      unbroken = 0;
      unseen += beats;
      pause += beats;
      unseenAtBeat = beat;
      leftOutBeat = beat;
    } else {
      startAgain();
    }
  }

  /** Takes back the beats up to one that has been found to break the run, if it has got so far. */
  void breakAt(long broken) {
    if (broken > beat || broken <= beganAfterBeat()) {
      return;
    }
    long since = beat - broken;
    held = Math.min(held, Long.bitCount(since < Long.SIZE ? heldBits & ~(-1L << since) : heldBits));
    unbroken = Math.min(unbroken, held);
    unseen = Math.min(unseen, since - held);
    unseenEarlier = 0;
    brokenAtBeat = broken;
  }

  long beganAfterBeat() {
    return Math.max(restartedAtBeat, brokenAtBeat);
  }

  private void addHeld(long beatsBack) {
    held++;
    unbroken++;
    pause = 0;
    heldBits |= 1;
    if (held % (beatsBack + 1) == 0) {
      unseen -= unseenEarlier;
      unseenEarlier = unseen;
    }
  }

  private void advance(long beats) {
    beat += beats;
    heldBits = beats < Long.SIZE ? heldBits << beats : 0;
  }

  private void startAgain() {
    held = 0;
    unbroken = 0;
    unseen = 0;
    unseenEarlier = 0;
    unsampled = 0;
    pause = 0;
    unseenAtBeat = beat;
    leftOutBeat = NEVER;
  }
}
