package io.leeway.workload.judge;

import static io.leeway.workload.judge.AlertTruth.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AlertTruthTest {
  private static final double THRESHOLD = 5;

  private final AlertTruth truth = new AlertTruth();

  @Test
  void aFailureBetweenBeatsCountsOnlyForTheAnswerAboutThatInstant() {
    note(BEAT_US, 9);
    note(BEAT_US + 425_000, 1);
    assertThat(truth.mayHaveHeld(BEAT_US)).isFalse();
    assertThat(truth.mayHaveFailed(BEAT_US)).isTrue();

    note(2 * BEAT_US, 9);
    assertThat(truth.mayHaveHeld(BEAT_US)).isTrue();
    assertThat(truth.mayHaveFailed(BEAT_US)).isFalse();
  }

  @Test
  void aFailureAtABeatCountsThroughoutItsWindow() {
    note(BEAT_US, 1);
    note(BEAT_US + 425_000, 9);
    note(2 * BEAT_US, 9);

    assertThat(truth.mayHaveHeld(BEAT_US)).isFalse();
    assertThat(truth.mayHaveFailed(BEAT_US)).isTrue();
    assertThat(truth.mayHaveHeld(2 * BEAT_US)).isTrue();
  }

  @Test
  void theWindowOfAnInstantBetweenBeatsBeginsAtABeat() {
    assertThat(AlertTruth.windowStartUs(4 * BEAT_US, 5)).isEqualTo(BEAT_US);
    assertThat(AlertTruth.windowStartUs(4 * BEAT_US + 425_000, 5)).isEqualTo(BEAT_US);
  }

  private void note(long instantUs, double value) {
    truth.note(instantUs, new TrueValue.Scalar(new Range(value, value)), THRESHOLD, false);
  }
}
