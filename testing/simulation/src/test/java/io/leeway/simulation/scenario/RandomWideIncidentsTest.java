package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs {@link TrueWideIncidents}, with a "for" and without. */
class RandomWideIncidentsTest {
  static IntStream seeds() {
    return IntStream.range(0, 6);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void pagesStartAndEndOnlyWithTheirTroubleAndNoneIsLost(int seed) {
    assertThatNoException().isThrownBy(new TrueWideIncidents(seed)::run);
  }
}
