package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class RandomSendersTest {
  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("senders.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aPageLastsUntilItsPodRecoversOrIsReplaced(int seed) {
    assertThatNoException().isThrownBy(new TrueSenders(seed, /* restartsAgents= */ false)::run);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soItDoesWhileOtherAgentsRestart(int seed) {
    assertThatNoException().isThrownBy(new TrueSenders(seed, /* restartsAgents= */ true)::run);
  }
}
