package io.leeway.coordinator.alert;

import static io.leeway.coordinator.alert.WaitRun.NEVER;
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
 * <p>A beat of which an agent says that it had no sample only pauses the wait. One pause that is
 * longer than the window starts the wait again.
 *
 * <p>Agents are asked about a beat that lacks evidence, or that this coordinator missed: see {@link
 * Gap} and {@link Replay}. If its samples are lost, the wait starts again, but only once. Any other
 * such beat is left out of the window, if the wait in the group's row is older than that beat. Any
 * coordinator that saw the condition fail then has removed the row, or dated its wait anew. None is
 * left out of the last {@link AnswerTimes#UNBROKEN_WAIT_US} for which the condition has held, since
 * the trouble may have ended unseen. A history that is new begins with the wait that the row
 * records.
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

    /** The members that the beat lacks have said that they had no sample. */
    UNSAMPLED,

    /**
     * It failed over too few members. That breaks a wait, unless the others tell that it held, or
     * had no sample and made it hold again.
     */
    DOUBTED,

    /**
     * It failed within the tolerance, but only because a server at fault was not heard. That breaks
     * a wait, unless the server tells that it held.
     */
    OVERLOOKED;

    boolean isUnseen() {
      return this == PAUSED || isDoubted();
    }

    boolean isDoubted() {
      return this == DOUBTED || this == OVERLOOKED;
    }

    static Verdict of(AlertState state) {
      return switch (state) {
        case FIRING -> HELD;
        case CLEAR -> FAILED;
        case UNKNOWN -> UNDECIDED;
      };
    }
  }

  private static final int REVISABLE_BEATS = 8;

  private Timetable timetable = Timetable.DEFAULT;

  /** By the number of the beat, modulo their count. */
  private final @Nullable Verdict[] recent = new Verdict[REVISABLE_BEATS];

  /** The number of the first of the recent beats. */
  private long firstRecent = NEVER;

  /** As of the beat before that. */
  private WaitRun settled = new WaitRun(0, 0, 0);

  /** As of the latest instant that was observed. */
  private WaitRun latest = settled;

  private long observedUs = NEVER;

  /** The latest beat that was found to have broken the wait after it had been left out. */
  private long brokenBeat;

  /** The beat whose lost samples last started the wait again. */
  private long lostBeat = NEVER;

  /** The group's row, if that is waiting or open. */
  private @Nullable Page row;

  /** As the row has it. */
  private long unfailedAfterUs = Long.MAX_VALUE;

  /** The latest gap after which the condition has held. */
  private @Nullable Gap gap;

  private boolean isGapInWindow;
  private boolean asksAgent;
  private boolean losesGaps;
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

  /** From now on, a beat that is left out has lost its samples, since nobody can be asked. */
  void loseGaps() {
    losesGaps = true;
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
    settled.failedAtBeat = settled.failedAtBeat < from ? settled.failedAtBeat : NEVER;
    for (long beat = Math.max(from, firstRecent); beat < firstRecent + REVISABLE_BEATS; beat++) {
      if (recent[slotOf(beat)] == Verdict.FAILED) {
        recent[slotOf(beat)] = Verdict.UNDECIDED;
      }
    }
  }

  @Nullable Gap gap() {
    return isGapInWindow ? gap : null;
  }

  /** A failure that the row has learned of may lie in beats that were left out long ago. */
  void follow(@Nullable Page current) {
    long afterUs = current == null ? Long.MAX_VALUE : current.unfailedAfterUs();
    if (afterUs > unfailedAfterUs) {
      long failedBy = Math.floorDiv(afterUs, timetable.beatUs());
      brokenBeat = Math.max(brokenBeat, Math.min(settled.unseenAtBeat, failedBy));
    }
    unfailedAfterUs = afterUs;
    row = current != null && current.phase() != Page.Phase.CLOSING ? current : null;
  }

  /** Returns whether a wait is running, here or in the row that a new history will take up. */
  boolean isWaiting() {
    return firstRecent == NEVER ? row != null : latest.held > 0;
  }

  Page.Waited waited() {
    return new Page.Waited(
        latest.held * timetable.beatUs(),
        latest.unseen * timetable.beatUs(),
        timetable.beatUs(),
        hasRestartedBefore(Long.MAX_VALUE));
  }

  /**
   * The row outlasts a failure that one agent has told of, since that agent would tell it again.
   */
  long restartedUs() {
    return (asksAgent ? latest.restartedAtBeat : latest.beganAfterBeat()) * timetable.beatUs();
  }

  AlertHistory copy() {
    AlertHistory copy = new AlertHistory();
    copy.timetable = timetable;
    copy.firstRecent = firstRecent;
    copy.settled = settled.copy();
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
      // No client is told of a beat that has been overtaken, so it must not shorten a wait.
      boolean isUntold = verdict == Verdict.UNSAMPLED && instantUs < observedUs;
      revise(beat, isUntold && recent[slotOf(beat)] == Verdict.PAUSED ? Verdict.PAUSED : verdict);
    }
    observedUs = Math.max(observedUs, instantUs);
    WaitRun run = settled.copy();
    for (long past = firstRecent; past <= beat; past++) {
      run.add(recent[slotOf(past)], beatsBack, mayPause(past));
    }
    latest = run;
    ReplayedWait told = noteReplayed(first - run.unsampled, beat, current.isBeat(instantUs));
    Gap unseen = asksAgent ? findGap(run, first - run.unsampled) : null;
    takeBreaks(told);
    long firstUnbroken =
        Math.floorDiv(instantUs - Math.min(forUs, AnswerTimes.UNBROKEN_WAIT_US), current.beatUs());
    boolean held = run.held > beat - first && run.unbroken > beat - firstUnbroken;
    replays =
        told != null && verdict == Verdict.HELD && current.isBeat(instantUs)
            ? told.replaysBetween(run.restartedAtBeat, beat, /* isDue= */ held)
            : List.of();
    if (atInstant == AlertState.CLEAR || first <= run.failedAtBeat) {
      return AlertState.CLEAR;
    }
    boolean isWhole = Math.max(run.restartedAtBeat, run.unsampledAtBeat) < first;
    if (unseen != null) {
      // An agent knows nothing of maintenance, or of when the query was put.
      boolean hasWaited = isWhole && mayPause(first + 1);
      held =
          (hasWaited && unseen.hasHeldFrom(first * current.beatUs())) || (held && unseen.isTold());
    } else if (told != null) {
      held =
          (isWhole && told.hasHeld(first, beat))
              || (held && !told.awaitsAnyFrom(first - run.unsampled));
    }
    return held ? atInstant : AlertState.UNKNOWN;
  }

  /** Starts the wait again after the failures that agents have told of, and its first lost beat. */
  private void takeBreaks(@Nullable ReplayedWait told) {
    if (told != null) {
      brokenBeat = Math.max(brokenBeat, told.brokenBeat());
    } else if (gap != null && gap.failedAtUs() > asksAfterUs) {
      brokenBeat = Math.max(brokenBeat, Math.floorDiv(gap.failedAtUs(), timetable.beatUs()));
    }
    latest.breakAt(brokenBeat);
    long lost =
        told != null
            ? told.lostBeat()
            : losesGaps && latest.unbroken > 0 ? latest.leftOutBeat : NEVER;
    boolean hasFired = row != null && row.phase() == Page.Phase.OPEN;
    if (lost > latest.beganAfterBeat() && !hasFired && !hasRestartedBefore(lost)) {
      lostBeat = lost;
      brokenBeat = lost;
      latest.breakAt(lost);
    }
  }

  /** Returns whether the samples of an earlier beat were lost, and have started this wait again. */
  private boolean hasRestartedBefore(long beat) {
    return lostBeat >= latest.beganAfterBeat()
        || (row != null
            && row.waited().hasRestarted()
            && restartedUs() <= row.sinceUs()
            && Math.floorDiv(row.sinceUs(), timetable.beatUs()) < beat);
  }

  private @Nullable ReplayedWait noteReplayed(long first, long beat, boolean isBeat) {
    if (unseenBeats == null || !isBeat) {
      return replayed;
    } else if (replayed == null) {
      replayed = beginReplayed(unseenBeats, first, beat);
    }
    replayed.note(beat, requireNonNull(recent[slotOf(beat)]), first, this::mayPause);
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
    long judged = row == null ? seen : Math.floorDiv(row.atUs(), beatUs);
    return new ReplayedWait(shared, series, beatUs, from, seen, judged);
  }

  /** Returns the gap of the window that begins at a beat, if a wait has gone on after one. */
  private @Nullable Gap findGap(WaitRun run, long first) {
    long lastUnseen = run.unseenAtBeat;
    long lastUnseenUs = lastUnseen * timetable.beatUs();
    boolean wasWaiting =
        run.held > run.unbroken || (run.restartedAtBeat < lastUnseen && mayPause(lastUnseen));
    isGapInWindow =
        wasWaiting && run.unbroken > 0 && first <= lastUnseen && asksAfterUs < lastUnseenUs;
    if (isGapInWindow && (gap == null || gap.lastBeatUs() != lastUnseenUs)) {
      gap = new Gap(lastUnseenUs, gap);
    }
    return gap();
  }

  private void revise(long beat, Verdict verdict) {
    Verdict earlier = recent[slotOf(beat)];
    boolean decides = verdict == Verdict.HELD || verdict == Verdict.FAILED;
    if (decides
        || earlier == null
        || earlier == Verdict.PAUSED
        || earlier == Verdict.UNSAMPLED
        || (earlier == Verdict.DOUBTED && verdict == Verdict.OVERLOOKED)
        || (earlier.isDoubted() && verdict == Verdict.UNDECIDED)) {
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
      settled = new WaitRun(first - 1, 0, 0);
      observedUs = NEVER;
      brokenBeat = 0;
      lostBeat = NEVER;
      gap = null;
      replayed = null;
      Arrays.fill(recent, null);
      if (isNew && row != null) {
        resume(row, beat, beatsBack);
      }
    }
    long keptUntil = firstRecent + REVISABLE_BEATS;
    for (long past = firstRecent; past < Math.min(first, keptUntil); past++) {
      settled.add(recent[slotOf(past)], beatsBack, mayPause(past));
      recent[slotOf(past)] = null;
    }
    if (keptUntil < first) {
      settled.addUnseen(first - keptUntil, beatsBack, mayPause(keptUntil));
    }
    settled.breakAt(brokenBeat);
    firstRecent = Math.max(firstRecent, first);
  }

  /** Takes up the wait that a row records, as far as it is of beats before this one. */
  private void resume(Page recorded, long beat, long beatsBack) {
    if (recorded.hasFinishedItsWait()) {
      firstRecent = beat;
      settled = new WaitRun(beat - 1, beatsBack + 1, 0);
      return;
    }
    long beatUs = timetable.beatUs();
    if (recorded.phase() != Page.Phase.WAITING || recorded.waited().beatUs() != beatUs) {
      return;
    }
    long next = Math.floorDiv(recorded.atUs(), beatUs) + 1;
    firstRecent = Math.min(next, beat);
    long held = recorded.waited().heldUs() / beatUs - (next - firstRecent);
    settled =
        new WaitRun(firstRecent - 1, Math.max(0, held), recorded.waited().pausedUs() / beatUs);
  }

  private boolean mayPause(long beat) {
    return unfailedAfterUs < beat * timetable.beatUs();
  }

  private static int slotOf(long beat) {
    return Math.floorMod(beat, REVISABLE_BEATS);
  }
}
