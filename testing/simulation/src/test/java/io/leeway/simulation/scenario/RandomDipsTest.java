package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RandomDipsTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("dips.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noCoordinatorFiresAcrossAFailureThatAnyHasAnswered(long seed) {
    assertThatNoException().isThrownBy(new TrueWaits(seed)::run);
  }
}
