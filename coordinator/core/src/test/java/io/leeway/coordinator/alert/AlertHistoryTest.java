package io.leeway.coordinator.alert;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.alert.AlertHistory.Verdict;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.protocol.time.Timetable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void aShortWindowLeavesOutNoBeat() {
    AlertHistory history = withRow();
    assertThat(observe(history, 0, Verdict.HELD, Verdict.HELD, Verdict.HELD)).isEqualTo(HOLDS);

    assertThat(observe(history, 3, Verdict.PAUSED, Verdict.HELD, Verdict.HELD)).isEqualTo(EITHER);
    assertThat(observe(history, 6, Verdict.HELD)).isEqualTo(HOLDS);
  }

  @Test
  void aSkippedBeatBreaksTheWaitIfItStaysUndecidedWithEveryReportIn() {
    AlertHistory history = withRow();
    assertThat(observeLong(history, 0, "HHPHHHHHHH")).isEqualTo(AlertState.FIRING);

    observeLong(history, 10, "P");
    assertThat(observeLong(history, 10, "UHHHHHHHH")).isEqualTo(AlertState.UNKNOWN);
  }

  @Test
  void aSkippedBeatBreaksTheWaitEvenIfItsLastReportComesAfterLaterBeats() {
    AlertHistory history = withRow();
    observeLong(history, 0, "HHPHP");
    observeLong(history, 2, "U");

    assertThat(observeLong(history, 5, "HHHHHHH")).isEqualTo(AlertState.UNKNOWN);
    assertThat(observeLong(history, 12, "H")).isEqualTo(AlertState.FIRING);
  }

  @Test
  void aFailureThatIsLearntAfterTheNextBeatWasSkippedStartsTheWaitAgain() {
    AlertHistory history = withRow();
    observeLong(history, 0, "HHPP");
    observeLong(history, 2, "F");

    assertThat(observeLong(history, 4, "HHHHHHHH")).isEqualTo(AlertState.UNKNOWN);
    assertThat(observeLong(history, 12, "H")).isEqualTo(AlertState.FIRING);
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
    assertThat(observeLong(withRow(), 0, "HPPPPHPPPPHHHHHHH")).isEqualTo(AlertState.FIRING);
    assertThat(observeLong(withRow(), 0, "HPPPPHPPPPPHHHHHHH")).isEqualTo(AlertState.UNKNOWN);
  }

  @Test
  void aWaitThatHasNotFiredIsNotPausedWithoutLimit() {
    assertThat(observeLong(withRow(), 0, "HHHHHHHHPHH" + "P".repeat(50) + "HHHHHHH"))
        .isEqualTo(EITHER);
  }

  @Test
  void anAlertThatHasFiredOutlastsAnyNumberOfShortPausesButNoLongOne() {
    AlertHistory history = new AlertHistory();
    history.follow(Page.none(new TreeMap<>()).opened(0, Excused.NOBODY, 1));
    for (int beat = 0; beat < 800; beat += 8) {
      assertThat(observeLong(history, beat, "PHHHHHHH")).isEqualTo(HOLDS);
    }

    assertThat(observeLong(history, 800, "P".repeat(50) + "HHHHHHH")).isEqualTo(EITHER);
  }

  @Test
  void aPageThatIsOnlyKeptOpenIsNoFinishedWait() {
    AlertHistory history = new AlertHistory();
    history.follow(Page.none(new TreeMap<>()).keptOpen(0, new Page.Waited(BEAT_US, 0, BEAT_US)));

    assertThat(observeLong(history, 1, "HHHHHHH")).isEqualTo(EITHER);
    assertThat(observeLong(history, 8, "HH")).isEqualTo(HOLDS);
  }

  /** A condition that fails in just those gaps gives the same evidence (1503). */
  @Test
  void aWaitWithAGapEveryTenSecondsNeverEnds() {
    for (int gaps = 1; gaps < 30; gaps++) {
      assertThat(observeLong(withRow(), 0, "HHHHP".repeat(gaps) + "HHHH")).isEqualTo(EITHER);
    }
  }

  @Test
  void unsampledBeatsOnlyPauseAWaitHoweverOften() {
    String eightHeld = "HNNNNNNNN".repeat(7) + "H";
    assertThat(observeLong(withRow(), 0, eightHeld)).isEqualTo(EITHER);
    assertThat(observeLong(withRow(), 0, eightHeld + "NH")).isEqualTo(HOLDS);
  }

  @ParameterizedTest
  @ValueSource(strings = {"NNNNNNNNN", "PPPPNNNNN", "NNNNNPPPP"})
  void onePauseThatIsLongerThanTheWindowStartsTheWaitAgain(String pause) {
    AlertHistory history = withRow();
    assertThat(observeLong(history, 0, "HHHHHHHH" + pause + "HHHHHHHH")).isEqualTo(EITHER);
    assertThat(observeLong(history, 25, "H")).isEqualTo(HOLDS);
  }

  @Test
  void unsampledBeatsDoNotCountTowardsTheTenSecondsAfterAnUnseenOne() {
    assertThat(observeLong(withRow(), 0, "HHHHPHHHNNNHHH")).isEqualTo(EITHER);
    assertThat(observeLong(withRow(), 0, "HHHHPHHHNNNHHHH")).isEqualTo(HOLDS);
  }

  @Test
  void aBeatWhoseSamplesAreLostStartsTheWaitAgainOnlyOnce() {
    AlertHistory history = withRow();
    history.loseGaps();

    assertThat(observeLong(history, 0, "HHHHHHPHHHHHHHH")).isEqualTo(EITHER);
    assertThat(history.waited().hasRestarted()).isTrue();
    assertThat(observeLong(history, 15, "PHHHHHHH")).isEqualTo(HOLDS);

    observeLong(history, 23, "F");
    assertThat(history.waited().hasRestarted()).isFalse();
    assertThat(observeLong(history, 24, "HHHHHHPHHHHHHHH")).isEqualTo(EITHER);
  }

  @ParameterizedTest
  @CsvSource({"false, UNKNOWN", "true, FIRING"})
  void anotherCoordinatorKnowsThatTheWaitHasStartedAgain(boolean hasRestarted, AlertState state) {
    AlertHistory history = new AlertHistory();
    history.loseGaps();
    Page.Waited waited = new Page.Waited(5 * BEAT_US, 0, BEAT_US, hasRestarted);
    history.follow(Page.none(new TreeMap<>()).waiting(BEAT_US, 5 * BEAT_US, waited));

    assertThat(observeLong(history, 8, "HHHHHHH")).isEqualTo(state);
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
    observeLong(history, 0, "HH");
    assertThat(observeLong(history, 3, "HHHHHHH")).isEqualTo(AlertState.FIRING);

    history.follow(null);
    assertThat(observeLong(history, 9, "H")).isEqualTo(AlertState.UNKNOWN);
  }

  /**
   * The model: it fires once it has held at nine beats, the last seven in a row, with no failure
   * and at most eight pauses among them.
   */
  @Test
  void everyShortHistoryFiresExactlyWhenTheModelDoesWhereverItsCoordinatorRestarts() {
    List<String> histories = List.of("");
    for (int step = 0; step < 6; step++) {
      histories =
          histories.stream()
              .flatMap(
                  past -> Stream.of("H", "HHHHHH", "P", "PPPPPPPP", "F", "U").map(past::concat))
              .toList();
    }
    for (String code : histories) {
      int beats = code.length();
      for (int restartAt = 0; restartAt < beats; restartAt++) {
        AlertHistory history = new AlertHistory();
        Page row = null;
        int held = 0;
        int paused = 0;
        int unbroken = 0;
        for (int beat = 0; beat < beats; beat++) {
          Verdict verdict = verdictOf(code.charAt(beat));
          history = beat == restartAt ? new AlertHistory() : history;
          unbroken = beat == restartAt ? 0 : unbroken;
          history.follow(row);
          boolean pauses = verdict == Verdict.PAUSED && held > 0 && paused < 8;
          unbroken = verdict == Verdict.HELD ? unbroken + 1 : 0;
          held = verdict == Verdict.HELD ? held + 1 : pauses ? held : 0;
          paused = held == 0 ? 0 : paused + (pauses ? 1 : 0);

          if ((observeLong(history, beat, code.substring(beat, beat + 1)) == AlertState.FIRING)
              != (unbroken > 6 && held > 8)) {
            fail("history %s, beat %d, restart at %d", code, beat, restartAt);
          }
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

  /** Takes the first letters of the verdicts, for an alert whose window is nine beats. */
  private static AlertState observeLong(AlertHistory history, int firstBeat, String verdicts) {
    AlertState state = AlertState.UNKNOWN;
    for (int index = 0; index < verdicts.length(); index++) {
      long instantUs = (firstBeat + index) * BEAT_US;
      state =
          history.observe(
              8 * BEAT_US, verdictOf(verdicts.charAt(index)), instantUs, Timetable.DEFAULT);
    }
    return state;
  }

  private static Verdict verdictOf(char letter) {
    return switch (letter) {
      case 'H' -> Verdict.HELD;
      case 'P' -> Verdict.PAUSED;
      case 'N' -> Verdict.UNSAMPLED;
      case 'F' -> Verdict.FAILED;
      default -> Verdict.UNDECIDED;
    };
  }

  /** Bug 4142. */
  @Test
  void aBeatStaysUnseenIfItsAgentTellsOfNoSampleOnlyOnceALaterInstantHasBeenAnswered() {
    AlertHistory history = new AlertHistory();
    observe(history, 100, Verdict.HELD, Verdict.HELD, Verdict.PAUSED);
    history.observe(2 * BEAT_US, Verdict.PAUSED, 102 * BEAT_US + 1, Timetable.DEFAULT);

    assertThat(observe(history, 102, Verdict.UNSAMPLED, Verdict.HELD))
        .isEqualTo(AlertState.UNKNOWN);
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
