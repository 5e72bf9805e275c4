package io.leeway.relay.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A zone of 200 sources, whose share of the budget is 12 messages a second. */
class MoveLimiterTest {
  private static final long BEAT_US = 1_800_000;

  private final MoveLimiter limiter = new MoveLimiter(200);

  MoveLimiterTest() {
    limiter.setShare(12, 0);
  }

  @Test
  void aZoneThatSteadilyUsesTwiceItsShareIsNotPaused() {
    assertThat(pauses(1_000, 0, 1_000_000 / 24)).isZero();
  }

  @Test
  void aZoneWhoseSourcesAllMoveAtOnceIsPausedOnceInEachBeat() {
    assertThat(pauses(200, 0, 1_000)).isOne();
    assertThat(pauses(200, BEAT_US, 1_000)).isOne();
  }

  private long pauses(int moves, long fromUs, long gapUs) {
    return IntStream.range(0, moves)
        .mapToLong(move -> fromUs + move * gapUs)
        .filter(atUs -> limiter.onMove(atUs / BEAT_US * BEAT_US, atUs))
        .count();
  }
}
