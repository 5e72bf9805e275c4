package io.leeway.coordinator.evaluation;

import io.leeway.protocol.time.TimeFix;
import java.util.BitSet;

/**
 * The queries that wait for news of who their members are at one instant: an application that is
 * being committed, or the word of a zone whose servers they select and exclude.
 */
final class AwaitedNews {
  private final BitSet waiting = new BitSet();
  private boolean hasNews;
  private boolean isOverdue;

  void await(int query) {
    waiting.set(query);
  }

  void onNews() {
    hasNews = true;
  }

  /** Whether a zone's word would have come by now, unless something has failed. */
  boolean isOverdue() {
    return isOverdue;
  }

  /** Returns the queries that are to be looked at again. */
  BitSet takeReleased(TimeFix now, long dueUs) {
    if (!isOverdue && now.time().earliestUs() >= dueUs) {
      isOverdue = true;
      hasNews = true;
    }
    BitSet released = new BitSet();
    if (hasNews) {
      released.or(waiting);
      waiting.clear();
      hasNews = false;
    }
    return released;
  }

  /** Returns when the wait for zones ends, on the monotonic clock. */
  long endsAtUs(TimeFix now, long dueUs) {
    return isOverdue || waiting.isEmpty() ? Long.MAX_VALUE : now.monotonicAfter(dueUs);
  }
}
