package io.leeway.agent;

import io.leeway.protocol.time.TokenBucket;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps alarms from undoing the savings. A spike that is refused an alarm still rides on the next
 * report.
 */
final class AlarmBudget {
  /** In a surge every gauge of a third of the fleet trips at once, and again at every step. */
  private static final long GAP_US = 1_000_000;

  /** In the long run, for the whole source: an eighth of what its lease costs it. */
  private static final double ALARMS_PER_SECOND = 1 / 15.0;

  private static final int BURST = 3;

  /** One for each gauge, so that a restless gauge cannot silence a quiet one. */
  private final List<TokenBucket> buckets = new ArrayList<>();

  private long lastAlarmUs;

  AlarmBudget(int gauges, long nowUs) {
    for (int gauge = 0; gauge < gauges; gauge++) {
      buckets.add(new TokenBucket(BURST, ALARMS_PER_SECOND / gauges, nowUs));
    }
    lastAlarmUs = nowUs - GAP_US;
  }

  boolean tryTake(int gauge, long nowUs) {
    if (nowUs - lastAlarmUs < GAP_US || !buckets.get(gauge).tryTake(nowUs)) {
      return false;
    }
    lastAlarmUs = nowUs;
    return true;
  }
}
