package io.leeway.relay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProofMarginTest {
  private final ProofMargin margin = new ProofMargin();

  @Test
  void itFollowsTheJitterOfALongPath() {
    assertThat(margin.lengthUs(80_000, 0, 0)).isEqualTo(5_000);
    assertThat(margin.lengthUs(80_000, 6_000, 0)).isEqualTo(12_000);
    assertThat(margin.lengthUs(80_000, 50_000, 0)).isEqualTo(20_000);
  }

  @Test
  void itFollowsThatOfAShortPathOnlyWhileProofsKeepFailing() {
    margin.onUnproved(0);
    assertThat(margin.lengthUs(500, 50_000, 0)).isEqualTo(3_000);

    for (int failure = 0; failure < 100; failure++) {
      margin.onUnproved(0);
    }

    assertThat(margin.lengthUs(500, 50_000, 2_000_000)).isEqualTo(20_000);
    assertThat(margin.lengthUs(500, 50_000, 10_000_000)).isEqualTo(3_000);
  }
}
