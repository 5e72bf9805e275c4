package io.leeway.coordinator.round;

import io.leeway.protocol.time.AnswerTimes;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the zones of this coordinator whose first digest for a beat is overdue. Only a zone's owner
 * knows how far away it is, so only the owner can tell a dark zone from a distant one.
 */
final class ZoneTimeouts {
  private final Map<Integer, Long> overdueAtUs = new HashMap<>();

  /** No zone is overdue before this. */
  private long checkAtUs = Long.MAX_VALUE;

  /** Starts the wait for a zone, or starts it again for a new session. */
  void await(int zone, long roundTripUs, long fromUs) {
    long atUs = fromUs + AnswerTimes.zoneOverdueUs(roundTripUs);
    overdueAtUs.put(zone, atUs);
    checkAtUs = Math.min(checkAtUs, atUs);
  }

  void cancel(int zone) {
    overdueAtUs.remove(zone);
  }

  boolean isWaiting() {
    return !overdueAtUs.isEmpty();
  }

  long checkAtUs() {
    return checkAtUs;
  }

  /** Stops waiting for the zones that are overdue, and returns them. */
  BitSet takeOverdue(long nowUs) {
    BitSet overdue = new BitSet();
    if (nowUs >= checkAtUs) {
      overdueAtUs.forEach((zone, atUs) -> overdue.set(zone, atUs <= nowUs));
      overdueAtUs.keySet().removeIf(overdue::get);
      checkAtUs = overdueAtUs.values().stream().reduce(Long.MAX_VALUE, Math::min);
    }
    return overdue;
  }
}
