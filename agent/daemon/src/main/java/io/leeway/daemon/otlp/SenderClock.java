package io.leeway.daemon.otlp;

import io.leeway.protocol.time.TimeInterval;

/**
 * Dates a sender's collections. One that comes later than its stamp says was either delayed or
 * stamped by a clock that is behind, and nothing shows which. So it is dated by the whole span from
 * its stamp to its arrival, and a window covers both clocks.
 */
final class SenderClock {
  /** Clocks that differ by more than this at two collections in a row are taken to be set apart. */
  private static final long AGREEMENT_US = 1_000_000;

  /** How far the sender's clock is taken to be behind the agent's. */
  private long offsetUs;

  private boolean lastDisagreed = true;

  /**
   * Returns whether the offset has changed, so that no window may reach back past this collection.
   */
  boolean adjustTo(MetricCollection collection) {
    long lagUs = collection.arrival().wallUs() - collection.timeUs();
    long shownUs = Math.abs(lagUs) <= AGREEMENT_US ? 0 : lagUs;
    boolean disagrees = Math.abs(shownUs - offsetUs) > AGREEMENT_US;
    boolean changes = disagrees && lastDisagreed;
    lastDisagreed = disagrees && !changes;
    if (changes) {
      offsetUs = shownUs;
    }
    return changes;
  }

  /** Returns when a collection may have been made, on the agent's monotonic clock. */
  TimeInterval timeOf(MetricCollection collection) {
    Arrival arrival = collection.arrival();
    long toAgentsUs = offsetUs + arrival.atUs() - arrival.wallUs();
    return new TimeInterval(
        Math.min(arrival.atUs(), collection.earliestTimeUs() + toAgentsUs),
        Math.max(arrival.atUs(), collection.timeUs() + toAgentsUs));
  }
}
