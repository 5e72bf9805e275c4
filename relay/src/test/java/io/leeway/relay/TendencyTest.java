package io.leeway.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import org.junit.jupiter.api.Test;

class TendencyTest {
  private final Tendency tendency = new Tendency();

  @Test
  void nothingIsExpectedBeforeAnythingHasBeenSeen() {
    assertThat(tendency.driftAfter(1, 1)).isZero();
  }

  @Test
  void aRandomWalkIsExpectedToStay() {
    learnFrom(0, 0);
    assertThat(tendency.driftAfter(1, 1)).isCloseTo(0, within(0.15));
  }

  @Test
  void whiteNoiseIsExpectedBackAtItsMean() {
    learnFrom(0, 1);
    assertThat(tendency.driftAfter(0, 1)).isCloseTo(-1, within(0.1));
  }

  @Test
  void aSmoothValueIsExpectedToGoOn() {
    learnFrom(0.8, 0);
    assertThat(tendency.driftAfter(1, 0)).isBetween(1.5, 2.5);
  }

  /** Each move keeps a share of the last, takes back a share of the distance, and adds noise. */
  private void learnFrom(double momentum, double pull) {
    Random random = new Random(1);
    double move = 0;
    double distance = 0;
    for (int beat = 0; beat < 5_000; beat++) {
      double next = momentum * move - pull * distance + random.nextGaussian();
      tendency.learn(move, distance, next, distance + next, 1);
      move = next;
      distance += next;
    }
  }
}
