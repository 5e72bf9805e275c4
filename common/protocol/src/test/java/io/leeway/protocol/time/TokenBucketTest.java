package io.leeway.protocol.time;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TokenBucketTest {
  private final TokenBucket bucket = new TokenBucket(3, 2, 0);

  @Test
  void startsFullAndRefillsAtItsRate() {
    assertThat(bucket.tryTake(3, 0)).isTrue();
    assertThat(bucket.tryTake(499_000)).isFalse();
    assertThat(bucket.tryTake(501_000)).isTrue();
  }

  @Test
  void savesNoMoreThanItsCapacityAndARefusalCostsNothing() {
    assertThat(bucket.tryTake(4, 60_000_000)).isFalse();
    assertThat(bucket.tryTake(3, 60_000_000)).isTrue();
  }
}
