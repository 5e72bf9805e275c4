package io.leeway.coordinator;

import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.TokenBucket;

/**
 * How many sources may be polled for clients that cannot wait for a beat. It is kept in shares of
 * the fleet, so it needs no adjusting when the fleet changes.
 */
final class RefreshBudget {
  private static final int WHOLE_FLEET = 1_000_000_000;

  /** What may be polled each second, after a first whole fleet. */
  private static final double SHARE_PER_SECOND = 0.05;

  /** So that a small fleet is not held back. */
  private static final int SPARE_SOURCES = 1_000;

  private final TokenBucket shares;

  RefreshBudget(long nowUs) {
    shares = new TokenBucket(WHOLE_FLEET, WHOLE_FLEET * SHARE_PER_SECOND, nowUs);
  }

  boolean tryTake(int sources, Roster roster, long nowUs) {
    double share = (double) sources / (roster.sources() + SPARE_SOURCES);
    return shares.tryTake((int) (share * WHOLE_FLEET), nowUs);
  }
}
