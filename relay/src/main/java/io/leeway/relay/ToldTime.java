package io.leeway.relay;

import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.TimeFix;

/**
 * The time that a relay has told one agent. An agent reports once an instant has certainly passed,
 * so it seems late by as much as the relay has since raised its own earliest time.
 */
final class ToldTime {
  private static final long NOTHING = Long.MAX_VALUE;

  /** How far the earliest time of the latest order was ahead of the monotonic clock. */
  private long latestLeadUs = NOTHING;

  /** The least such lead that the agent may go by, since an order can be lost. */
  private long leastLeadUs = NOTHING;

  void onOrder(TimeFix now) {
    latestLeadUs = now.time().earliestUs() - now.monotonicUs();
    leastLeadUs = Math.min(leastLeadUs, latestLeadUs);
  }

  void onTimelyReport() {
    leastLeadUs = latestLeadUs;
  }

  /**
   * Returns whether the agent may take an instant to pass only after the last slot for its reports.
   *
   * @param atUs when the relay took the instant to have passed, on the monotonic clock
   */
  boolean delays(long instantUs, long atUs) {
    return leastLeadUs < instantUs - atUs - ReportTimes.SPREAD_US;
  }
}
