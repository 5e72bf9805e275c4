package io.leeway.coordinator.terms;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverbookingTest {
  private final Overbooking overbooking = new Overbooking();

  @Test
  void nothingIsOverbookedUntilBeatsHaveShownThatSlackGoesUnused() {
    assertThat(overbooking.factor(300)).isOne();
  }

  @Test
  void onlyASumOverManyZonesIsOverbooked() {
    observe(0.7, 0.7);

    assertThat(overbooking.factor(300)).isBetween(1.25, 1 / 0.7);
    assertThat(overbooking.factor(4)).isOne();
  }

  @Test
  void aSumWhoseZonesAllReportTogetherIsNot() {
    observe(0, 1);

    assertThat(overbooking.factor(300)).isOne();
  }

  private void observe(double one, double other) {
    for (int pair = 0; pair < 30; pair++) {
      overbooking.observe(one);
      overbooking.observe(other);
    }
  }
}
