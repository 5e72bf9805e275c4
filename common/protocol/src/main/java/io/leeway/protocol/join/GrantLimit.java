package io.leeway.protocol.join;

import java.util.HashSet;
import java.util.Set;

/**
 * Limits the keys that a relay gives out, since encrypting them takes time from the zone's reports.
 * A source gets one turn in a period, so one key or one recording cannot use up the others' turns.
 */
final class GrantLimit {
  static final int SOURCES_PER_PERIOD = 10;
  static final long PERIOD_US = 100_000;

  private final Set<String> served = new HashSet<>();
  private long periodEndsAtUs = Long.MIN_VALUE;

  boolean tryTake(String source, long nowUs) {
    if (nowUs >= periodEndsAtUs) {
      served.clear();
      periodEndsAtUs = nowUs + PERIOD_US;
    }
    return served.size() < SOURCES_PER_PERIOD && served.add(source);
  }
}
