package io.leeway.server.http.request;

import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TokenBucket;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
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

  /** The loop's first work runs code that has yet to be compiled, which is no token's doing. */
  private static final long COLD_US = 500_000;

  /** Sending is limited by its bytes. This is twice what the most watches of plain queries need. */
  private static final int STREAMED_BYTES_PER_SECOND = 128 << 20;

  private static final int STREAMED_BYTES_AT_ONCE = 32 << 20;

  private final Map<String, TokenBucket> streamed = new HashMap<>();
  private final Clock clock;
  private final Map<String, TokenBucket> loopTimeUs = new HashMap<>();

  private final LongSupplier threadTimeUs;
  private long coldLeftUs = COLD_US;

  /** Charges the loop's processor time, so that a pause costs no token anything. */
  LoopShares(Clock clock, LongSupplier threadTimeUs) {
    this.threadTimeUs = threadTimeUs;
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
    long usedBeforeUs = threadTimeUs.getAsLong();
    try {
      return work.get();
    } finally {
      long tookUs = threadTimeUs.getAsLong() - usedBeforeUs;
      long freeUs = Math.min(coldLeftUs, tookUs);
      coldLeftUs -= freeUs;
      loopTimeOf(owner).take(tookUs - freeUs, beganAtUs);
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
