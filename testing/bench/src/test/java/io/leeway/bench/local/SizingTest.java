package io.leeway.bench.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SizingTest {
  private static final int STEP_US = 200_000;

  /** It was measured in {@code storm}, whose rows have three values. */
  private static final int HANDOVER_OF_A_ROW_US = 20;

  @ParameterizedTest
  @ValueSource(ints = {2_000, 10_000, 60_000})
  void aThreadThatHandsOverRowsAsSeriesIsIdleForHalfOfEachStep(int sources) {
    int processes = new Sizing(32, sources, 0, 0, 3).fleetProcesses();
    assertThat(sources / processes * HANDOVER_OF_A_ROW_US).isLessThan(STEP_US / 2);
  }

  @Test
  void aLargeFleetOfSeriesHasFewProcessesAndAThreadForEveryCore() {
    Sizing sizing = new Sizing(32, 60_000, 0, 200, 0);
    assertThat(sizing.fleetProcesses()).isEqualTo(2);
    assertThat(sizing.fleetProcesses() * sizing.threadsPerFleetProcess())
        .isGreaterThanOrEqualTo(32);
  }
}
