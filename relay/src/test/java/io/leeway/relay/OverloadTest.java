package io.leeway.relay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverloadTest {
  private final Overload overload = new Overload();

  @Test
  void itBeginsAtTheThirdLateBeat() {
    beats(2, 100, 0);
    assertThat(overload.isPresent()).isFalse();
    beats(1, 100, 0);
    assertThat(overload.isPresent()).isTrue();
  }

  @Test
  void itEndsWithinThreeTimelyBeats() {
    beats(50, 100, 0);
    beats(3, 0, 100);
    assertThat(overload.isPresent()).isFalse();
  }

  @Test
  void itEndsAtOnceWhenNobodyIsHeard() {
    beats(50, 100, 0);
    beats(1, 0, 0);
    assertThat(overload.isPresent()).isFalse();
  }

  @Test
  void theLossOfHalfOfTheReportsIsNoOverload() {
    beats(50, 50, 50);
    assertThat(overload.isPresent()).isFalse();
  }

  private void beats(int count, int late, int timely) {
    for (int beat = 0; beat < count; beat++) {
      for (int report = 0; report < late + timely; report++) {
        overload.onReport(report < late ? 300_000 : 0);
      }
      overload.onBeat();
    }
  }
}
