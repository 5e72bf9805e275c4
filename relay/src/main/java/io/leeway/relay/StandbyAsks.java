package io.leeway.relay;

/** What one source has made of the asks of a {@link StandbyCheck}. */
final class StandbyAsks {
  /** A source does not answer once so many asks have each had their time. */
  private static final int MISSES = 3;

  /** From then on it is asked only so often, since it is most likely down. */
  private static final int BEATS_BETWEEN_LATER_ASKS = 3;

  private boolean wasHeard;
  private int unanswered;
  private long askAtUs = Long.MIN_VALUE;

  void onHeard() {
    wasHeard = true;
    unanswered = 0;
  }

  void forget() {
    wasHeard = false;
    unanswered = 0;
    askAtUs = Long.MIN_VALUE;
  }

  void onAsked(long nowUs, long beatUs) {
    unanswered = Math.min(unanswered + 1, MISSES + 1);
    askAtUs = nowUs + (isUnanswering() ? BEATS_BETWEEN_LATER_ASKS * beatUs : beatUs / 2);
  }

  /** Returns when to ask out of its turn, which is never while it answers. */
  long dueAtUs() {
    return wasHeard && unanswered == 0 ? Long.MAX_VALUE : askAtUs;
  }

  boolean isUnanswering() {
    return unanswered > MISSES;
  }
}
