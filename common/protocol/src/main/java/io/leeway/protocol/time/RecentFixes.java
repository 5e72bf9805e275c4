package io.leeway.protocol.time;

import java.util.ArrayDeque;
import java.util.Deque;

/** The fixes of one monotonic clock over the last few seconds, for placing an instant on it. */
public final class RecentFixes {
  private static final int MOST_KEPT = 256;

  /** A fix is dropped once a later one lags no less, which makes it needless. */
  private final Deque<TimeFix> fixes = new ArrayDeque<>(0);

  /** Adds a fix, and forgets those that are too old. */
  public void add(TimeFix fix, long keptForUs) {
    while (!fixes.isEmpty()
        && fixes.getLast().monotonicUs() <= fix.monotonicUs()
        && fixes.getLast().at(fix.monotonicUs()).latestUs() >= fix.time().latestUs()) {
      fixes.removeLast();
    }
    fixes.add(fix);
    while (fixes.size() > MOST_KEPT
        || fix.monotonicUs() - fixes.element().monotonicUs() > keptForUs) {
      fixes.remove();
    }
  }

  /**
   * Returns the latest reading that any fix since a given reading puts before an instant, or {@link
   * Long#MIN_VALUE} if there is no such fix.
   */
  public long latestBefore(long instantUs, long sinceAtUs) {
    long latestAtUs = Long.MIN_VALUE;
    for (TimeFix fix : fixes) {
      if (fix.monotonicUs() >= sinceAtUs) {
        latestAtUs = Math.max(latestAtUs, fix.monotonicBefore(instantUs));
      }
    }
    return latestAtUs;
  }
}
