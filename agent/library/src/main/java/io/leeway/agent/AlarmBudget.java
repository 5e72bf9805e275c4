package io.leeway.agent;

import io.leeway.protocol.time.NoticeTimes;
import io.leeway.protocol.time.TokenBucket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Limits the rate of a source's alarms. A spike that gets no alarm is still included in the next
 * report.
 */
final class AlarmBudget {

  /** The long-run rate for the whole source: an eighth of the rate of its reports. */
  private static final double ALARMS_PER_SECOND = 1 / 15.0;

  private static final int BURST = 3;

  /** One for each gauge, so that a noisy gauge cannot use up the alarms of the others. */
  private final List<TokenBucket> buckets = new ArrayList<>();

  private long lastAlarmUs;

  AlarmBudget(int gauges, long nowUs) {
    for (int gauge = 0; gauge < gauges; gauge++) {
      buckets.add(new TokenBucket(BURST, ALARMS_PER_SECOND / gauges, nowUs));
    }
    lastAlarmUs = nowUs - NoticeTimes.ALARM_GAP_US;
  }

  /** Returns one gauge's part, which takes an alarm at the given time if there is one left. */
  LongPredicate of(int gauge) {
    return nowUs -> tryTake(gauge, nowUs);
  }

  private boolean tryTake(int gauge, long nowUs) {
    if (nowUs - lastAlarmUs < NoticeTimes.ALARM_GAP_US || !buckets.get(gauge).tryTake(nowUs)) {
      return false;
    }
    lastAlarmUs = nowUs;
    return true;
  }
}
