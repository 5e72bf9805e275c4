package io.leeway.relay;

import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.Timetable;

/**
 * The deadlines for collecting one instant's reports, on the monotonic clock.
 *
 * @param firstDigestAtUs a digest is sent by then, even if reports are still arriving
 * @param leasesEndAtUs a few sources that have not reported by then are probably dead
 * @param giveUpAtUs sources that have not reported by then are no longer waited for
 */
record CollectionDeadlines(long firstDigestAtUs, long leasesEndAtUs, long giveUpAtUs) {
  /**
   * Works out the deadlines.
   *
   * @param startAtUs when the collection starts: at the instant, or when it is polled if later
   * @param expectedAtUs when the reports are expected to begin
   * @param slotsEndAtUs when the last source's slot ends
   * @param roundTripUs to the zone's owner
   */
  static CollectionDeadlines of(
      long startAtUs, long expectedAtUs, long slotsEndAtUs, long roundTripUs) {
    long giveUpAtUs =
        Math.max(
            startAtUs + ReportTimes.giveUpUs(slotsEndAtUs - startAtUs, roundTripUs),
            slotsEndAtUs + ReportTimes.SHORTEST_ASKING_US);
    long firstDigestAtUs = Math.max(startAtUs, expectedAtUs) + ReportTimes.FIRST_DIGEST_US;
    return new CollectionDeadlines(
        Math.min(firstDigestAtUs, giveUpAtUs - ReportTimes.RETRY_US),
        Math.max(startAtUs + ReportTimes.SPREAD_US, slotsEndAtUs) + Timetable.GRACE_US,
        giveUpAtUs);
  }
}
