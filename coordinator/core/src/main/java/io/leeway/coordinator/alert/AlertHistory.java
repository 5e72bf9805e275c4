package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.model.formula.Labels;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.Timetable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one coordinator has seen of an alert's condition at past beats, which decides its "for".
 *
 * <p>An alert's window is the instant itself, and every beat back to the last one that is at least
 * the whole duration before it. It is firing if the condition certainly held at all of them, and
 * clear if it certainly failed at one.
 *
 * <p>A beat that lacks evidence, or that this coordinator missed, is left out of the window, if the
 * group's row in the catalog is older than that beat. Any coordinator that saw the condition fail
 * then has removed the row. A history that is new begins with the wait that the row records. No
 * beat is left out of the last {@link AnswerTimes#UNBROKEN_WAIT_US} of a window, since the trouble
 * may have ended unseen.
 *
 * <p>Such a beat is left out only if agents cannot tell of it: see {@link Gap} and {@link Replay}.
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

    /** The beat lacks evidence. A wait may leave out one window's worth of such beats in all. */
    PAUSED,

    /** It failed over too few members. That breaks a wait, unless the others tell that it held. */
    DOUBTED;

    boolean lacksEvidence() {
      return this == PAUSED || this == DOUBTED;
    }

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

  /**
   * The beats at which it has held, how many of those came after the last pause, the pauses that
   * may be in the window, how many of those will be the next to leave it, and the last beats that
   * broke a run.
   */
  private record Run(
      long held,
      long unbroken,
      long paused,
      long pausedEarlier,
      long failedAtBeat,
      long restartedAtBeat) {
    static final Run NONE = new Run(0, 0, 0, 0, NEVER, 0);

    /** Takes a null verdict for a beat that was missed. */
    Run after(@Nullable Verdict verdict, long beat, long beatsBack, boolean mayPause) {
      if (verdict == Verdict.HELD) {
        boolean endsAWindow = (held + 1) % (beatsBack + 1) == 0;
        long left = endsAWindow ? paused - pausedEarlier : paused;
        return new Run(
            held + 1,
            unbroken + 1,
            left,
            endsAWindow ? left : pausedEarlier,
            failedAtBeat,
            restartedAtBeat);
      } else if (verdict == null || verdict.lacksEvidence()) {
        return afterPause(1, beatsBack, mayPause);
      }
      return new Run(0, 0, 0, 0, verdict == Verdict.FAILED ? beat : failedAtBeat, beat);
    }

    /** Returns the run as of a beat, given an earlier one that is now known to have broken it. */
    Run brokenAt(long broken, long beat) {
      long since = Math.max(0, beat - broken);
      return broken <= restartedAtBeat
          ? this
          : new Run(
              Math.min(held, since),
              Math.min(unbroken, since),
              Math.min(paused, Math.max(0, since - unbroken)),
              0,
              failedAtBeat,
              broken);
    }

    Run doubtingFailureFrom(long beat) {
      return failedAtBeat < beat
          ? this
          : new Run(held, unbroken, paused, pausedEarlier, NEVER, restartedAtBeat);
    }

    Run afterPause(long beats, long beatsBack, boolean mayPause) {
      return mayPause && held > 0 && paused + beats <= beatsBack
          ? new Run(held, 0, paused + beats, pausedEarlier, failedAtBeat, restartedAtBeat)
          : new Run(0, 0, 0, 0, failedAtBeat, restartedAtBeat);
    }
  }

  private Timetable timetable = Timetable.DEFAULT;

  /** By the number of the beat, modulo their count. */
  private final @Nullable Verdict[] recent = new Verdict[REVISABLE_BEATS];

  /** The number of the first of the recent beats. */
  private long firstRecent = NEVER;

  /** As of the beat before that. */
  private Run settled = Run.NONE;

  /** As of the latest instant that was observed. */
  private Run latest = Run.NONE;

  /** The group's row, if that is waiting or open. */
  private @Nullable Page row;

  /** The latest gap after which the condition has held. */
  private @Nullable Gap gap;

  private boolean isGapInWindow;
  private boolean asksAgent;
  private long asksAfterUs = NEVER;

  private @Nullable UnseenBeats unseenBeats;
  private Labels series = Labels.NONE;
  private @Nullable ReplayedWait replayed;
  private List<Replay> replays = List.of();

  /** From now on, a beat that lacks evidence is evaluated again from what agents read at it. */
  void replayGaps(UnseenBeats shared, Labels ofSeries) {
    unseenBeats = shared;
    series = ofSeries;
  }

  /** Returns those that the latest instant awaits. */
  List<Replay> replays() {
    return replays;
  }

  /** From now on, no beat is left out before the agent that saw it has told of it. */
  void askAgentOfGaps() {
    asksAgent = true;
  }

  /** For a silence that counts as holding. Its agent may be dead, or have seen otherwise. */
  void askNothingUpTo(long instantUs) {
    asksAfterUs = instantUs;
  }

  /** Makes the failures since an instant undecided. They still break a wait. */
  void doubtFailuresFrom(long instantUs) {
    if (firstRecent == NEVER) {
      return;
    }
    long from = -Math.floorDiv(-instantUs, timetable.beatUs());
    settled = settled.doubtingFailureFrom(from);
    for (long beat = Math.max(from, firstRecent); beat < firstRecent + REVISABLE_BEATS; beat++) {
      if (recent[slotOf(beat)] == Verdict.FAILED) {
        recent[slotOf(beat)] = Verdict.UNDECIDED;
      }
    }
  }

  @Nullable Gap gap() {
    return isGapInWindow ? gap : null;
  }

  void follow(@Nullable Page current) {
    row = current != null && current.phase() != Page.Phase.CLOSING ? current : null;
  }

  Page.Waited waited() {
    return new Page.Waited(
        latest.held() * timetable.beatUs(),
        latest.paused() * timetable.beatUs(),
        timetable.beatUs());
  }

  long restartedUs() {
    return latest.restartedAtBeat() * timetable.beatUs();
  }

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
      run = run.after(recent[slotOf(past)], past, beatsBack, mayPause(past));
    }
    ReplayedWait told = noteReplayed(first, beat, current.isBeat(instantUs));
    latest = told == null ? run : run.brokenAt(told.brokenBeat(), beat);
    Gap unseen = asksAgent ? findGap(run, first, beat) : null;
    long firstUnbroken =
        Math.floorDiv(instantUs - Math.min(forUs, AnswerTimes.UNBROKEN_WAIT_US), current.beatUs());
    boolean held = run.held() > beat - first && run.unbroken() > beat - firstUnbroken;
    replays =
        told != null && verdict == Verdict.HELD && current.isBeat(instantUs)
            ? told.replaysBetween(run.restartedAtBeat(), beat, /* isDue= */ held)
            : List.of();
    if (atInstant == AlertState.CLEAR || first <= run.failedAtBeat()) {
      return AlertState.CLEAR;
    }
    if (unseen != null) {
      long firstUs = first * current.beatUs();
      // An agent knows nothing of maintenance, or of when the query was put.
      boolean hasWaited = run.restartedAtBeat() < first && mayPause(first + 1);
      held =
          (hasWaited && unseen.hasHeldFrom(firstUs))
              || (held && !unseen.mayShowFailureFrom(Math.max(firstUs, asksAfterUs + 1)));
    } else if (told != null) {
      held =
          (run.restartedAtBeat() < first && told.hasHeld(first, beat))
              || (held && !told.mayBeBrokenFrom(first));
    }
    return held ? atInstant : AlertState.UNKNOWN;
  }

  private @Nullable ReplayedWait noteReplayed(long first, long beat, boolean isBeat) {
    if (unseenBeats == null || !isBeat) {
      return replayed;
    } else if (replayed == null) {
      replayed = beginReplayed(unseenBeats, first, beat);
    }
    replayed.note(
        beat,
        requireNonNull(recent[slotOf(beat)]),
        first,
        this::mayPause,
        row != null && row.phase() == Page.Phase.OPEN);
    return replayed;
  }

  /** A waiting row vouches for its beats, unless it was paused. An open one does not say. */
  private ReplayedWait beginReplayed(UnseenBeats shared, long first, long beat) {
    long beatUs = timetable.beatUs();
    long from = row == null ? beat : first;
    long seen = from - 1;
    if (row != null && row.phase() == Page.Phase.WAITING) {
      Page.Waited waited = row.waited();
      boolean isUnbroken = waited.pausedUs() == 0 && waited.heldUs() > row.atUs() - row.sinceUs();
      from =
          waited.beatUs() == beatUs ? Math.min(beat, -Math.floorDiv(-row.sinceUs(), beatUs)) : beat;
      long recorded = Math.floorDiv(isUnbroken ? row.atUs() : row.sinceUs(), beatUs);
      seen = Math.max(from - 1, Math.min(beat - 1, recorded));
    }
    return new ReplayedWait(shared, series, beatUs, from, seen);
  }

  /** Returns the gap of the window between two beats, if a wait has gone on after one. */
  private @Nullable Gap findGap(Run run, long first, long beat) {
    long lastUnseen = beat - run.unbroken();
    long lastUnseenUs = lastUnseen * timetable.beatUs();
    boolean wasWaiting =
        run.held() > run.unbroken() || (run.restartedAtBeat() < lastUnseen && mayPause(lastUnseen));
    isGapInWindow =
        wasWaiting && run.unbroken() > 0 && first <= lastUnseen && asksAfterUs < lastUnseenUs;
    if (isGapInWindow && (gap == null || gap.lastBeatUs() != lastUnseenUs)) {
      gap = new Gap(lastUnseenUs, gap);
    }
    return gap();
  }

  private void revise(long beat, Verdict verdict) {
    Verdict earlier = recent[slotOf(beat)];
    boolean decides = verdict != Verdict.UNDECIDED && !verdict.lacksEvidence();
    if (decides
        || earlier == null
        || earlier == Verdict.PAUSED
        || (earlier == Verdict.DOUBTED && verdict == Verdict.UNDECIDED)) {
      recent[slotOf(beat)] = verdict;
    }
  }

  private void advanceTo(long beat, long beatsBack, Timetable current) {
    long first = beat - REVISABLE_BEATS + 1;
    if (firstRecent == NEVER
        || !current.equals(timetable)
        || beat < firstRecent - REVISABLE_BEATS) {
      // With another lease, or a clock that was set back, the beats seen so far are in no window.
      boolean isNew = firstRecent == NEVER;
      timetable = current;
      firstRecent = first;
      settled = Run.NONE;
      gap = null;
      replayed = null;
      Arrays.fill(recent, null);
      if (isNew && row != null) {
        resume(row, beat, beatsBack);
      }
    }
    long keptUntil = firstRecent + REVISABLE_BEATS;
    for (long past = firstRecent; past < Math.min(first, keptUntil); past++) {
      settled = settled.after(recent[slotOf(past)], past, beatsBack, mayPause(past));
      recent[slotOf(past)] = null;
    }
    if (keptUntil < first) {
      settled = settled.afterPause(first - keptUntil, beatsBack, mayPause(keptUntil));
    }
    firstRecent = Math.max(firstRecent, first);
  }

  /** Takes up the wait that a row records, as far as it is of beats before this one. */
  private void resume(Page recorded, long beat, long beatsBack) {
    if (recorded.hasFinishedItsWait()) {
      firstRecent = beat;
      settled = new Run(beatsBack + 1, 0, 0, 0, NEVER, 0);
      return;
    }
    long beatUs = timetable.beatUs();
    if (recorded.phase() != Page.Phase.WAITING || recorded.waited().beatUs() != beatUs) {
      return;
    }
    long next = Math.floorDiv(recorded.atUs(), beatUs) + 1;
    firstRecent = Math.min(next, beat);
    long held = recorded.waited().heldUs() / beatUs - (next - firstRecent);
    settled = new Run(Math.max(0, held), 0, recorded.waited().pausedUs() / beatUs, 0, NEVER, 0);
  }

  private boolean mayPause(long beat) {
    return row != null
        && (row.phase() == Page.Phase.OPEN || row.sinceUs() < beat * timetable.beatUs());
  }

  private static int slotOf(long beat) {
    return Math.floorMod(beat, REVISABLE_BEATS);
  }
}
