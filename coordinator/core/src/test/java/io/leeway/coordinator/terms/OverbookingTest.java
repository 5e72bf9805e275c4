package io.leeway.coordinator.terms;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverbookingTest {
  private final Overbooking overbooking = new Overbooking();

  @Test
  void nothingIsOverbookedUntilBeatsHaveShownThatSlackGoesUnused() {
    assertThat(settledFactor(300)).isOne();
  }

  @Test
  void onlyASumOverManyZonesIsOverbooked() {
    observe(0.7, 0.7);

    assertThat(settledFactor(300)).isBetween(1.25, 1 / 0.7);
    assertThat(settledFactor(3)).isOne();
  }

  @Test
  void aSumWhoseZonesAllReportTogetherIsNot() {
    observe(0, 1);

    assertThat(settledFactor(300)).isOne();
  }

  @Test
  void aBeatThatWasAllExactChangesNothing() {
    observe(0.7, 0.7);
    double before = settledFactor(300);

    overbooking.observe(0);

    assertThat(overbooking.nextFactor(300)).isEqualTo(before);
  }

  @Test
  void anOutlierIsForgottenWithinEightBeats() {
    overbooking.observe(1.8);
    for (int beat = 0; beat < 8; beat++) {
      overbooking.observe(0.4);
    }

    assertThat(settledFactor(300)).isGreaterThan(2);
  }

  private double settledFactor(int zones) {
    for (int plan = 0; plan < 10; plan++) {
      overbooking.nextFactor(zones);
    }
    return overbooking.nextFactor(zones);
  }

  private void observe(double one, double other) {
    for (int pair = 0; pair < 30; pair++) {
      overbooking.observe(one);
      overbooking.observe(other);
    }
  }
}
