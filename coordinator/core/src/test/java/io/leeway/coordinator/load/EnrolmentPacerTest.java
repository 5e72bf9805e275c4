package io.leeway.coordinator.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.ManualClock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bug 1510: a million servers' ordinary turnover was taken for a wave, and piled up. */
class EnrolmentPacerTest {
  @Test
  void theTurnoverThatPassesWithoutSpareTimeGrowsWithTheFleet() {
    assertThat(admittedWithoutTime(1_000)).isEqualTo(41);
    assertThat(admittedWithoutTime(62_500)).isEqualTo(126);
  }

  private static long admittedWithoutTime(int servers) {
    SpareTime spare = new SpareTime(new ManualClock(), new LoadMeter(0));
    spare.onBeat(0, 1, 16, 0, 1_800_000);
    EnrolmentPacer pacer = new EnrolmentPacer(spare);
    pacer.onBeat(true, servers);
    return IntStream.range(0, 1_000).filter(zone -> pacer.admit(1, 0)).count();
  }
}
