package io.leeway.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RateTest {
  private static final long SECOND = 1_000_000;

  private final Rate rate = new Rate(Duration.ofSeconds(3), Duration.ofSeconds(2));

  @Test
  void isUnknownUntilTheSecondSample() {
    assertThat(rate.perSecond(0, 5_000)).isNaN();
    assertThat(rate.perSecond(SECOND / 2, 5_010)).isEqualTo(20);
  }

  @Test
  void forgetsABurstOnceItLeavesTheWindow() {
    rate.perSecond(0, 0);
    assertThat(rate.perSecond(SECOND, 300)).isEqualTo(300);
    assertThat(rate.perSecond(2 * SECOND, 300)).isEqualTo(150);
    assertThat(rate.perSecond(3 * SECOND, 300)).isEqualTo(100);
    assertThat(rate.perSecond(4 * SECOND, 300)).isZero();
  }

  @Test
  void aResetIsNeitherADipNorASpike() {
    rate.perSecond(0, 9_000);
    rate.perSecond(SECOND, 9_100);
    assertThat(rate.perSecond(2 * SECOND, 7)).isEqualTo(100);
    assertThat(rate.perSecond(3 * SECOND, 107)).isEqualTo(100);
  }

  @Test
  void aCounterThatKeepsResettingBecomesUnknown() {
    rate.perSecond(0, 0);
    rate.perSecond(SECOND, 100);
    rate.perSecond(2 * SECOND, 9);
    rate.perSecond(3 * SECOND, 8);
    assertThat(rate.perSecond(4 * SECOND, 7)).isNaN();
  }

  @Test
  void oneCountersRiseDoesNotMaskAnothersReset() {
    rate.perSecond(0, Map.of("a", 50.0, "b", 0.0));
    assertThat(rate.perSecond(SECOND, Map.of("a", 0.0, "b", 90.0))).isNaN();
  }

  @Test
  void aCounterThatAppearsDoesNotBringItsPastWithIt() {
    rate.perSecond(0, Map.of("a", 0.0));
    rate.perSecond(SECOND, Map.of("a", 10.0));
    assertThat(rate.perSecond(2 * SECOND, Map.of("a", 20.0, "b", 1e9))).isEqualTo(10);
  }

  @Test
  void anOutageIsNotAveragedOver() {
    rate.perSecond(0, 0);
    assertThat(rate.perSecond(4 * SECOND, 400)).isNaN();
  }
}
