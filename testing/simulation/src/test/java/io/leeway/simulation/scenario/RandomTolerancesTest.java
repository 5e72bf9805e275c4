package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds the rule for tolerances through deaths, deploys, maintenance and restarts. */
class RandomTolerancesTest {
  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tolerances.seeds", RandomTolerances.SEEDS));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersAndPagesFollowTheRule(int seed) {
    assertThatNoException().isThrownBy(new TrueTolerances(seed)::run);
  }
}
