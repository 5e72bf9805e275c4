package io.leeway.server.http.request;

import io.leeway.protocol.time.Clock;
import java.util.HashMap;
import java.util.Map;

/**
 * Spaces out each token's requests. A connection's next request is not begun before the last has
 * been answered, so a delay slows a flood down, where a refusal would only speed it up. Use it on
 * the API's loop.
 */
final class RequestRates {
  /** A token gets 2,000 requests a second. */
  private static final long INTERVAL_US = 500;

  /** A token that has rested may use this much of its rate at once. */
  private static final long BURST_US = 250_000;

  private final Clock clock;
  private final Map<String, Long> nextAtUs = new HashMap<>();

  RequestRates(Clock clock) {
    this.clock = clock;
  }

  /** Books a request, and returns how long it must wait. Throws if that would be too long. */
  long delayUs(String owner) {
    if (owner.isEmpty() || owner.equals(Authorizer.ANONYMOUS)) {
      return 0;
    }
    long nowUs = clock.monotonicUs();
    long atUs = Math.max(nowUs - BURST_US, nextAtUs.getOrDefault(owner, Long.MIN_VALUE));
    if (atUs - nowUs > FairQueue.MAX_WAIT_US) {
      throw ApiException.unavailable("too many of this token's requests are waiting");
    }
    nextAtUs.put(owner, atUs + INTERVAL_US);
    return Math.max(0, atUs - nowUs);
  }
}
