package io.leeway.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WindowFaultsTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 1));
  }

  @Execution(ExecutionMode.CONCURRENT)
  @ParameterizedTest
  @MethodSource("seeds")
  void windowsHoldTheTruthWhileCoordinatorsAndDisksFail(long seed) {
    WindowFleet fleet = WindowFaults.run(seed);

    assertThat(fleet.coordinators()).allMatch(host -> fleet.latest(host, "budget").mayBeActedOn());
  }
}
