package io.leeway.relay;

import io.leeway.protocol.time.ReportTimes;

/**
 * When, after a beat, each of a zone's sources reports. A zone's reports come close together, no
 * faster than a relay can take them, and different zones report at different times. So digests are
 * made and taken in while other zones are still reporting, and not all at once at the end.
 */
record ReportSchedule(long startUs, long windowUs) {

  /** A zone that is still filling up gets room for the sources to come. */
  private static final int FEWEST_SLOTS = 100;

  /** Spreads names that differ in one digit, such as those of numbered sites. */
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  static ReportSchedule of(String zone, int size, long spreadUs) {
    long windowUs =
        Math.min(ReportTimes.SPREAD_US, Math.max(FEWEST_SLOTS, size) * ReportTimes.SLOT_GAP_US);
    return new ReportSchedule(scatter(zone, spreadUs - windowUs + 1), windowUs);
  }

  /** By id and not by position, so that a slot stays where it is while the roster changes. */
  long offsetUs(String source) {
    return startUs + scatter(source, windowUs);
  }

  /** How much later the zone's timetable runs than it would with the usual spread. */
  long delayUs() {
    return Math.max(0, startUs + windowUs - ReportTimes.SPREAD_US);
  }

  /** In proportion, so that a name keeps its place among the others when the length changes. */
  private static long scatter(String name, long lengthUs) {
    return ((name.hashCode() * GOLDEN_RATIO) >>> 32) * lengthUs >>> 32;
  }
}
