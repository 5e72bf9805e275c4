package io.leeway.coordinator.zone;

import io.leeway.protocol.time.ClockTimes;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How far a relay's monotonic clock led the arrivals of its recent frames. A delay can only lessen
 * that lead, so one that is greater than ever shows a clock that has gained, or a shorter path.
 */
final class StampLeads {
  private static final int PERIODS_KEPT = 32;

  /** The first stamps of a link are slow, so fewer periods than this show no usual lead. */
  private static final int PERIODS_NEEDED = 2;

  private record Period(long fromUs, long untilUs, long leadUs) {}

  private final Deque<Period> periods = new ArrayDeque<>(0);

  void add(long sentAtUs, long arrivedAtUs) {
    long leadUs = sentAtUs - arrivedAtUs;
    Period last = periods.peekLast();
    if (last != null && sentAtUs - last.fromUs() < ClockTimes.STAMP_PERIOD_US) {
      periods.removeLast();
      long untilUs = Math.max(last.untilUs(), sentAtUs);
      periods.add(new Period(last.fromUs(), untilUs, Math.max(last.leadUs(), leadUs)));
    } else {
      periods.add(new Period(sentAtUs, sentAtUs, leadUs));
    }
    if (periods.size() > PERIODS_KEPT) {
      periods.remove();
    }
  }

  /** Returns whether the stamps since a reading of the clock show a gain over the earlier ones. */
  boolean showGainAt(long atUs) {
    long beforeUs = Long.MIN_VALUE;
    long sinceUs = Long.MIN_VALUE;
    int earlier = 0;
    for (Period period : periods) {
      if (period.untilUs() >= atUs) {
        sinceUs = Math.max(sinceUs, period.leadUs());
      } else if (period.untilUs() < atUs - ClockTimes.UNANSWERED_STAMP_US) {
        beforeUs = Math.max(beforeUs, period.leadUs());
        earlier++;
      }
    }
    return earlier >= PERIODS_NEEDED && sinceUs > beforeUs + ClockTimes.UNSEEN_GAIN_US;
  }
}
