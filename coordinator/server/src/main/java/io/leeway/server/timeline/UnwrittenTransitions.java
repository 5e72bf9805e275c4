package io.leeway.server.timeline;

import io.leeway.server.store.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The transitions that the disk has refused. Each is recorded only once, so a lost one would leave
 * the state before it standing for the whole of an incident. It is for one thread.
 */
final class UnwrittenTransitions {
  /** Beyond so many the oldest are dropped, since the latest say what state a query is in. */
  private static final int MOST_KEPT = 20_000;

  private final List<Entry> kept = new ArrayList<>();

  /** Tries to write those that are kept and then some more, and returns whether it could. */
  boolean writeWith(List<Entry> more, Predicate<List<Entry>> disk) {
    kept.addAll(more);
    if (kept.isEmpty() || disk.test(kept)) {
      kept.clear();
      return true;
    }
    kept.subList(0, Math.max(0, kept.size() - MOST_KEPT)).clear();
    return false;
  }
}
