package io.leeway.coordinator.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Bug 4180. A put costs 2 ms, and a beat lasts 2 s. */
class PutCreditTest {
  private static final long BEAT_US = 2_000_000;

  private final PutCredit credit = new PutCredit();

  @Test
  void itSavesUpNoMoreThanOneBeatsShare() {
    credit.onBeat(30, 2_000, BEAT_US);
    credit.update(0, 100 * BEAT_US);

    assertThat(credit.covers(49)).isTrue();
    assertThat(credit.covers(51)).isFalse();
  }

  @Test
  void everyCoordinatorsPutsUseItUpButForAtMostOneMoreBeat() {
    credit.onBeat(30, 2_000, BEAT_US);
    credit.update(5_000, BEAT_US);
    credit.update(5_000, 2 * BEAT_US);
    assertThat(credit.covers(1)).isFalse();

    credit.update(5_000, 3 * BEAT_US);
    assertThat(credit.covers(49)).isTrue();
  }

  @Test
  void itIsGoneOnceTheHeadroomIs() {
    credit.onBeat(60, 2_000, BEAT_US);
    credit.update(0, BEAT_US);

    credit.onBeat(20, 2_000, BEAT_US);
    credit.update(0, BEAT_US + 1);

    assertThat(credit.covers(1)).isFalse();
  }
}
