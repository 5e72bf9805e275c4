package io.leeway.coordinator.answer;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.AlertHistory.Verdict;
import io.leeway.protocol.time.Timetable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class AlertHistoryTest {
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();
  private static final AlertState HOLDS = AlertState.FIRING;
  private static final AlertState FAILS = AlertState.CLEAR;
  private static final AlertState EITHER = AlertState.UNKNOWN;

  /** A coordinator that misses a beat is not even told of it. */
  @Property
  void itIsDecidedExactlyWhenTheBeatsSeenInItsWindowDecideIt(
      @ForAll Random random, @ForAll @IntRange(min = 1, max = 9_000) int forMs) {
    long forUs = forMs * 1_000L;
    int beatsBack = (int) ((forUs + BEAT_US - 1) / BEAT_US);
    AlertHistory history = new AlertHistory();
    Map<Integer, AlertState> seen = new HashMap<>();
    for (int beat = 0; beat < 60; beat++) {
      int dice = random.nextInt(16);
      if (dice == 0) {
        continue;
      }
      AlertState atBeat = dice == 1 ? FAILS : dice == 2 ? EITHER : HOLDS;
      seen.put(beat, atBeat);
      List<AlertState> window =
          IntStream.rangeClosed(beat - beatsBack, beat)
              .mapToObj(past -> seen.getOrDefault(past, EITHER))
              .toList();
      AlertState expected =
          window.contains(FAILS)
              ? AlertState.CLEAR
              : window.contains(EITHER) ? AlertState.UNKNOWN : AlertState.FIRING;

      assertThat(history.observe(forUs, atBeat, beat * BEAT_US, Timetable.DEFAULT))
          .isEqualTo(expected);
    }
  }

  @Test
  void anInstantBetweenBeatsCountsOnlyForItself() {
    long forUs = BEAT_US;
    AlertHistory history = withRow();
    history.observe(forUs, HOLDS, 0, Timetable.DEFAULT);
    history.observe(forUs, HOLDS, BEAT_US, Timetable.DEFAULT);

    assertThat(history.observe(forUs, FAILS, BEAT_US + 1, Timetable.DEFAULT))
        .isEqualTo(AlertState.CLEAR);
    assertThat(history.observe(forUs, HOLDS, BEAT_US + 2, Timetable.DEFAULT))
        .isEqualTo(AlertState.FIRING);
  }

  @Test
  void aSkippedBeatBreaksTheWaitIfItStaysUndecidedWithEveryReportIn() {
    AlertHistory history = withRow();
    history.observe(BEAT_US, HOLDS, 0, Timetable.DEFAULT);
    history.observe(BEAT_US, Verdict.PAUSED, BEAT_US, Timetable.DEFAULT);
    assertThat(history.observe(BEAT_US, HOLDS, 2 * BEAT_US, Timetable.DEFAULT))
        .isEqualTo(AlertState.FIRING);

    history.observe(BEAT_US, Verdict.PAUSED, 3 * BEAT_US, Timetable.DEFAULT);
    history.observe(BEAT_US, EITHER, 3 * BEAT_US, Timetable.DEFAULT);

    assertThat(history.observe(BEAT_US, HOLDS, 4 * BEAT_US, Timetable.DEFAULT))
        .isEqualTo(AlertState.UNKNOWN);
  }

  @Test
  void aSkippedBeatBreaksTheWaitEvenIfItsLastReportComesAfterLaterBeats() {
    AlertHistory history = withRow();
    history.observe(2 * BEAT_US, HOLDS, 0, Timetable.DEFAULT);
    history.observe(2 * BEAT_US, HOLDS, BEAT_US, Timetable.DEFAULT);
    history.observe(2 * BEAT_US, Verdict.PAUSED, 2 * BEAT_US, Timetable.DEFAULT);
    history.observe(2 * BEAT_US, HOLDS, 3 * BEAT_US, Timetable.DEFAULT);
    history.observe(2 * BEAT_US, Verdict.PAUSED, 4 * BEAT_US, Timetable.DEFAULT);

    history.observe(2 * BEAT_US, EITHER, 2 * BEAT_US, Timetable.DEFAULT);

    assertThat(history.observe(2 * BEAT_US, HOLDS, 5 * BEAT_US, Timetable.DEFAULT))
        .isEqualTo(AlertState.UNKNOWN);
    assertThat(history.observe(2 * BEAT_US, HOLDS, 6 * BEAT_US, Timetable.DEFAULT))
        .isEqualTo(AlertState.FIRING);
  }

  @Test
  void aFailureThatIsLearntAfterTheNextBeatWasSkippedStartsTheWaitAgain() {
    AlertHistory history = withRow();
    observe(history, 0, Verdict.HELD, Verdict.HELD, Verdict.PAUSED, Verdict.PAUSED);
    observe(history, 2, Verdict.FAILED);

    assertThat(observe(history, 4, Verdict.HELD, Verdict.HELD)).isEqualTo(AlertState.UNKNOWN);
    assertThat(observe(history, 6, Verdict.HELD)).isEqualTo(AlertState.FIRING);
  }

  @Test
  void aBeatThatWasSkippedInADraftCountsOnceItIsFoundToHaveHeld() {
    AlertHistory history = withRow();
    observe(history, 0, Verdict.FAILED, Verdict.HELD, Verdict.PAUSED);
    observe(history, 2, Verdict.UNDECIDED);

    assertThat(observe(history, 2, Verdict.HELD)).isEqualTo(AlertState.CLEAR);
    assertThat(observe(history, 3, Verdict.HELD)).isEqualTo(AlertState.FIRING);
  }

  @Test
  void aWaitIsPausedForOneWindowInAll() {
    AlertHistory history = withRow();
    observe(history, 0, Verdict.HELD, Verdict.PAUSED, Verdict.HELD, Verdict.PAUSED);
    AlertHistory longer = withRow();
    observe(longer, 0, Verdict.HELD, Verdict.PAUSED, Verdict.HELD, Verdict.PAUSED);

    assertThat(observe(history, 4, Verdict.HELD)).isEqualTo(AlertState.FIRING);
    assertThat(observe(longer, 4, Verdict.PAUSED, Verdict.HELD)).isEqualTo(AlertState.UNKNOWN);
  }

  @Test
  void beatsOfAnotherLeaseProveNothing() {
    long forUs = 1_000_000;
    AlertHistory history = withRow();
    history.observe(forUs, FAILS, BEAT_US, Timetable.DEFAULT);

    Timetable slower = new Timetable(3_800_000);
    assertThat(history.observe(forUs, HOLDS, slower.beatUs(), slower))
        .isEqualTo(AlertState.UNKNOWN);
  }

  @Test
  void aMissedBeatIsAPauseOnlyWhileTheCatalogHasTheWait() {
    AlertHistory history = withRow();
    observe(history, 0, Verdict.HELD, Verdict.HELD);
    assertThat(observe(history, 3, Verdict.HELD)).isEqualTo(AlertState.FIRING);

    history.follow(null);
    assertThat(observe(history, 3, Verdict.HELD)).isEqualTo(AlertState.UNKNOWN);
  }

  /**
   * The model: it fires once it has held at three beats, with no failure and at most two pauses
   * among them.
   */
  @Test
  void everyShortHistoryFiresExactlyWhenTheModelDoesWhereverItsCoordinatorRestarts() {
    List<Verdict> kinds = List.of(Verdict.values());
    int beats = 7;
    for (int code = 0; code < 1 << 2 * beats; code++) {
      for (int restartAt = 0; restartAt < beats; restartAt++) {
        AlertHistory history = new AlertHistory();
        Page row = null;
        int held = 0;
        int paused = 0;
        for (int beat = 0; beat < beats; beat++) {
          Verdict verdict = kinds.get(code >> 2 * beat & 3);
          history = beat == restartAt ? new AlertHistory() : history;
          history.follow(row);
          boolean pauses = verdict == Verdict.PAUSED && held > 0 && (held > 2 || paused < 2);
          held = verdict == Verdict.HELD ? held + 1 : pauses ? held : 0;
          paused = held == 0 ? 0 : paused + (pauses ? 1 : 0);

          assertThat(observe(history, beat, verdict) == AlertState.FIRING)
              .as("history %d, beat %d", code, beat)
              .isEqualTo(verdict == Verdict.HELD && held > 2);
          if (verdict == Verdict.HELD) {
            row =
                Page.none(new TreeMap<>())
                    .waiting(
                        row == null ? beat * BEAT_US : row.sinceUs(),
                        beat * BEAT_US,
                        history.waited());
          }
          row = held == 0 ? null : row;
        }
      }
    }
  }

  private static AlertHistory withRow() {
    AlertHistory history = new AlertHistory();
    history.follow(Page.none(new TreeMap<>()).waiting(0, 0, Page.Waited.NOTHING));
    return history;
  }

  /** Takes the verdicts of beats in a row, for an alert whose window is three beats. */
  private static AlertState observe(AlertHistory history, int firstBeat, Verdict... verdicts) {
    AlertState state = AlertState.UNKNOWN;
    for (int index = 0; index < verdicts.length; index++) {
      long instantUs = (firstBeat + index) * BEAT_US;
      state = history.observe(2 * BEAT_US, verdicts[index], instantUs, Timetable.DEFAULT);
    }
    return state;
  }
}
