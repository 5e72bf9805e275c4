package io.leeway.server.http.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.ManualClock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoopSharesTest {
  private final ManualClock clock = new ManualClock();
  private long threadTimeUs;
  private final LoopShares shares = new LoopShares(clock, () -> threadTimeUs);

  @BeforeEach
  void warmUp() {
    spend("first", 500_000);
    assertThat(spend("first", 1)).as("cold code is not charged").isTrue();
  }

  /** Bug 5401. */
  @Test
  void longWorkIsChargedInFull() {
    assertThat(spend("greedy", 500_000)).isTrue();

    assertThat(spend("greedy", 500_000)).isFalse();
  }

  @Test
  void aTokenThatHasHadItsShareIsRefusedUntilItHasRested() {
    assertThat(IntStream.range(0, 100).filter(n -> spend("greedy", 10_000)).count())
        .isBetween(20L, 30L);
    assertThat(spend("another", 10_000)).isTrue();

    clock.pass(100_000);
    assertThat(spend("greedy", 10_000)).isTrue();
  }

  @Test
  void neitherAPauseNorAnAdministratorIsRefused() {
    shares.spend(
        "paused",
        () -> {
          clock.pass(5_000_000);
          return true;
        });

    assertThat(spend("paused", 10_000)).isTrue();
    assertThat(IntStream.range(0, 100)).allMatch(n -> spend("", 10_000));
  }

  @Test
  void theWatchesOfATokenThatWasSentTooMuchWait() {
    shares.onStreamed("greedy", 40 << 20);
    shares.onStreamed("", 40 << 20);
    assertThat(shares.mayStream("greedy")).isFalse();
    assertThat(shares.mayStream("another")).isTrue();
    assertThat(shares.mayStream("")).isTrue();

    clock.pass(100_000);
    assertThat(shares.mayStream("greedy")).isTrue();
  }

  private boolean spend(String owner, long workUs) {
    try {
      return shares.spend(
          owner,
          () -> {
            clock.pass(workUs);
            threadTimeUs += workUs;
            return true;
          });
    } catch (ApiException refused) {
      return false;
    }
  }
}
