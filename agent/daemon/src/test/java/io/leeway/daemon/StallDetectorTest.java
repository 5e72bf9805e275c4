package io.leeway.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.SeriesProbe;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
  private static final long SHORT_US = 500_000;
  private static final long LONG_US = 20_000_000;

  private final SeriesProbe clock = new SeriesProbe();
  private final StallDetector stalls = new StallDetector(clock);

  @Test
  void aLongReadSpansAStallOnlyIfTheTicksHaveStopped() {
    stalls.watchReadsOf(LONG_US);
    long beganAtUs = stalls.tick();
    for (int tick = 0; tick < 48; tick++) {
      clock.nowUs += 250_000;
      stalls.tick();
    }
    assertThat(stalls.hasStalledSince(beganAtUs, LONG_US)).isFalse();

    clock.nowUs += 12_000_000;
    assertThat(stalls.hasStalledSince(beganAtUs, LONG_US)).isTrue();
    assertThat(stalls.hasStalledSince(stalls.tick(), LONG_US)).isFalse();
  }

  @Test
  void aShortStallMattersOnlyToAReadWithAShortTimeout() {
    stalls.watchReadsOf(SHORT_US);
    stalls.watchReadsOf(LONG_US);
    long beganAtUs = stalls.tick();

    clock.nowUs += 700_000;

    assertThat(stalls.hasStalledSince(beganAtUs, SHORT_US)).isTrue();
    assertThat(stalls.hasStalledSince(beganAtUs, LONG_US)).isFalse();
  }
}
