package io.leeway.server.http.request;

import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TokenBucket;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Limits how often a token writes one thing. Each write makes stale all the others that are on
 * their way, so without pauses nobody else could ever write that thing. It refuses and does not
 * delay, since a client would give up a delayed try and add another. Use it on the API's loop.
 */
final class Rewrites {
  private static final int PER_SECOND = 1;
  private static final int AT_ONCE = 50;
  private static final int THINGS_KEPT = 20_000;

  private final Clock clock;

  /** By the owner and the thing, the least recently used first. */
  private final Map<List<String>, TokenBucket> budgets = new LinkedHashMap<>(16, 0.75f, true);

  Rewrites(Clock clock) {
    this.clock = clock;
  }

  void require(String owner, String thing) {
    if (owner.isEmpty()) {
      return;
    }
    long nowUs = clock.monotonicUs();
    TokenBucket budget =
        budgets.computeIfAbsent(
            List.of(owner, thing), first -> new TokenBucket(AT_ONCE, PER_SECOND, nowUs));
    if (budgets.size() > THINGS_KEPT) {
      budgets.remove(budgets.keySet().iterator().next());
    }
    if (!budget.tryTake(nowUs)) {
      throw ApiException.unavailable("this token has written that too often; wait a second");
    }
  }
}
