package io.leeway.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.SeriesProbe;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
  private final SeriesProbe clock = new SeriesProbe();
  private final StallDetector stalls = new StallDetector(clock);

  @Test
  void aLongReadSpansAStallOnlyIfTheTicksHaveStopped() {
    long beganAtUs = stalls.tick();
    for (int tick = 0; tick < 48; tick++) {
      clock.nowUs += 250_000;
      stalls.tick();
    }
    assertThat(stalls.hasStalledSince(beganAtUs)).isFalse();

    clock.nowUs += 12_000_000;
    assertThat(stalls.hasStalledSince(beganAtUs)).isTrue();
    assertThat(stalls.hasStalledSince(stalls.tick())).isFalse();
  }
}
