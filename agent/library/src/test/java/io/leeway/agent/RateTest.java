package io.leeway.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RateTest {
  private static final long SECOND = 1_000_000;

  private final Rate rate = new Rate(Duration.ofSeconds(3), Duration.ofSeconds(2));

  @Test
  void twoSamplesAMomentApartGiveNoRate() {
    Rate fresh = new Rate(Duration.ofSeconds(5), Duration.ofSeconds(2));
    fresh.update(1_000_000, 700);

    assertThat(fresh.update(1_050_000, 700)).isNaN();
    assertThat(fresh.update(2_000_000, 1_200)).isEqualTo(500);
  }

  @Test
  void isUnknownUntilTheSecondSample() {
    assertThat(rate.update(0, 5_000)).isNaN();
    assertThat(rate.update(SECOND / 2, 5_010)).isEqualTo(20);
  }

  @Test
  void forgetsABurstOnceItLeavesTheWindow() {
    rate.update(0, 0);
    assertThat(rate.update(SECOND, 300)).isEqualTo(300);
    assertThat(rate.update(2 * SECOND, 300)).isEqualTo(150);
    assertThat(rate.update(3 * SECOND, 300)).isEqualTo(100);
    assertThat(rate.update(4 * SECOND, 300)).isZero();
  }

  @Test
  void aCounterTooLargeToShowItsRisesHasNoRate() {
    rate.update(0, 1e30);
    assertThat(rate.update(SECOND, 1e30 + 100)).isNaN();
  }

  @Test
  void aResetIsNeitherADipNorASpike() {
    rate.update(0, 9_000);
    rate.update(SECOND, 9_100);
    assertThat(rate.update(2 * SECOND, 7)).isEqualTo(100);
    assertThat(rate.update(3 * SECOND, 107)).isEqualTo(100);
  }

  @Test
  void aCounterThatKeepsResettingBecomesUnknown() {
    rate.update(0, 0);
    rate.update(SECOND, 100);
    rate.update(2 * SECOND, 9);
    rate.update(3 * SECOND, 8);
    assertThat(rate.update(4 * SECOND, 7)).isNaN();
  }

  @Test
  void oneCountersRiseDoesNotMaskAnothersReset() {
    rate.update(0, Map.of("a", 50.0, "b", 0.0));
    assertThat(rate.update(SECOND, Map.of("a", 0.0, "b", 90.0))).isNaN();
  }

  @Test
  void aCounterThatAppearsDoesNotBringItsPastWithIt() {
    rate.update(0, Map.of("a", 0.0));
    rate.update(SECOND, Map.of("a", 10.0));
    assertThat(rate.update(2 * SECOND, Map.of("a", 20.0, "b", 1e9))).isEqualTo(10);
  }

  @Test
  void anOutageIsNotAveragedOver() {
    rate.update(0, 0);
    assertThat(rate.update(4 * SECOND, 400)).isNaN();
  }

  @Test
  void followsAChangeThoughCountersComeAndGoAtEverySample() {
    Rate slow = new Rate(Duration.ofSeconds(30), Duration.ofSeconds(2));
    for (int second = 0; second <= 30; second++) {
      slow.update(second * SECOND, Map.of("steady", 100.0 * second));
    }
    for (int after = 1; after <= 30; after++) {
      Map<String, Double> totals = Map.of("steady", 3_000 + 900.0 * after, "brief" + after, 0.0);
      assertThat(slow.update((30 + after) * SECOND, totals))
          .isEqualTo((100.0 * (30 - after) + 900.0 * after) / 30);
    }
  }

  @Test
  void aCounterThatHasGoneCountsOnlyForTheTimeThatItWasThere() {
    rate.update(0, Map.of("a", 0.0, "b", 0.0));
    rate.update(SECOND, Map.of("a", 10.0, "b", 60.0));
    assertThat(rate.update(2 * SECOND, Map.of("a", 20.0))).isEqualTo(40);
  }

  @Test
  void oldStepsDoNotStandInForACounterThatIsGoneReplacedOrUnknown() {
    assertThat(warmedUp().update(2 * SECOND, Map.of())).isNaN();
    assertThat(warmedUp().update(2 * SECOND, Map.of("other", 5.0))).isNaN();
    assertThat(warmedUp().update(2 * SECOND, Double.NaN)).isNaN();
  }

  @Test
  void stepsFromBeforeAnOutageAreForgotten() {
    Rate slow = warmedUp();
    assertThat(slow.update(20 * SECOND, 9_000)).isNaN();
    assertThat(slow.update(21 * SECOND, 9_900)).isEqualTo(900);
  }

  @Test
  void aSecondResetInARowIsUnknownHoweverLongTheWindow() {
    Rate slow = warmedUp();
    slow.update(2 * SECOND, 9);
    assertThat(slow.update(3 * SECOND, 8)).isNaN();
  }

  /** Has seen a rise of 100 in its first second, and has a window of 30 s. */
  private static Rate warmedUp() {
    Rate slow = new Rate(Duration.ofSeconds(30), Duration.ofSeconds(2));
    slow.update(0, 0);
    slow.update(SECOND, 100);
    return slow;
  }
}
