package io.leeway.coordinator.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

/** Bug 3941. The coordinator's own thread works for the first 0.6 s of a beat, and then rests. */
class LoadMeterTest {
  @Test
  void theWorkOfBothThreadsCountsWhileAnswersAreStillInTime() {
    assertThat(loadOf(500_000, 1_100_000, 0).headroomPercent()).isEqualTo(8);
  }

  @Test
  void answersThatAreALittleLateShowALittleExcess() {
    assertThat(loadOf(1_000_000, 1_260_000, 20).share()).isCloseTo(1.05, within(0.01));
  }

  @Test
  void aWaitForEvidenceIsNoWork() {
    assertThat(loadOf(0, 1_100_000, 0).headroomPercent()).isEqualTo(50);
  }

  private static BeatLoad loadOf(long evaluatorUs, long answeredAtUs, int latePercent) {
    LoadMeter meter = new LoadMeter(0);
    meter.onBeat(0, 0);
    meter.busy().onPolled(600_000, Long.MAX_VALUE);
    meter.onAnswers(100, latePercent, answeredAtUs);
    meter.busy().onPolled(answeredAtUs, Long.MAX_VALUE);
    return meter.measure(100, evaluatorUs, 1_800_000);
  }
}
