package io.leeway.server.http.request;

import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TokenBucket;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Gives each token a quarter of the API's loop for encoding answers, which must be sent at once or
 * not at all. A token that has had more is refused until it has rested. Administrators have no
 * limit. Use it on the API's loop.
 */
final class LoopShares {
  private static final long LOOP_US_PER_SECOND = 250_000;

  /** How much a token that has rested may take at once. */
  private static final long BURST_US = 200_000;

  /** One piece of work that takes longer has probably met a pause, or cold code. */
  private static final long MOST_CHARGED_US = BURST_US / 2;

  /** Sending is limited by its bytes. This is twice what the most watches of plain queries need. */
  private static final int STREAMED_BYTES_PER_SECOND = 128 << 20;

  private static final int STREAMED_BYTES_AT_ONCE = 32 << 20;

  private final Map<String, TokenBucket> streamed = new HashMap<>();
  private final Clock clock;
  private final Map<String, TokenBucket> loopTimeUs = new HashMap<>();

  LoopShares(Clock clock) {
    this.clock = clock;
  }

  /** Throws if the token has had its share. */
  void check(String owner) {
    if (!owner.isEmpty() && !loopTimeOf(owner).tryTake(0, clock.monotonicUs())) {
      throw ApiException.unavailable("this token has had its share of the API's time");
    }
  }

  /** Whether the token's watches may be sent more now. */
  boolean mayStream(String owner) {
    return owner.isEmpty() || streamedTo(owner).tryTake(0, clock.monotonicUs());
  }

  void onStreamed(String owner, int bytes) {
    streamedTo(owner).take(bytes, clock.monotonicUs());
  }

  <T> T spend(String owner, Supplier<T> work) {
    check(owner);
    long beganAtUs = clock.monotonicUs();
    try {
      return work.get();
    } finally {
      long tookUs = Math.min(clock.monotonicUs() - beganAtUs, MOST_CHARGED_US);
      loopTimeOf(owner).take(tookUs, beganAtUs);
    }
  }

  private TokenBucket loopTimeOf(String owner) {
    return loopTimeUs.computeIfAbsent(
        owner, first -> new TokenBucket(BURST_US, LOOP_US_PER_SECOND, clock.monotonicUs()));
  }

  private TokenBucket streamedTo(String owner) {
    return streamed.computeIfAbsent(
        owner,
        first ->
            new TokenBucket(
                STREAMED_BYTES_AT_ONCE, STREAMED_BYTES_PER_SECOND, clock.monotonicUs()));
  }
}
