package io.leeway.relay;

import io.leeway.protocol.time.ReportTimes;

/**
 * Notices that a relay or its agents have more work than time, because most reports are handled
 * late at beat after beat. One stall does not show that, and nor does loss. See
 * journal/living-series-in-real-processes.md.
 */
final class Overload {
  /** So few late reports cost too little to matter. */
  private static final int FEW_REPORTS = 8;

  private static final int LATE_BEATS_TO_BEGIN = 3;
  private static final int MOST_LATE_BEATS = 5;

  private int lateReports;
  private int timelyReports;

  /** Each late beat adds one, and each timely beat takes one away. */
  private int lateBeats;

  /** Counts a beat's report that is handled so long after the zone's last slot. */
  void onReport(long afterSlotsUs) {
    if (afterSlotsUs > ReportTimes.SLOW_REPORT_US) {
      lateReports++;
    } else {
      timelyReports++;
    }
  }

  /** Begins a beat. After one with no reports the zone may be cut off, and must be asked. */
  void onBeat() {
    if (lateReports > Math.max(FEW_REPORTS, timelyReports)) {
      lateBeats = Math.min(MOST_LATE_BEATS, lateBeats + 1);
    } else {
      lateBeats = lateReports + timelyReports == 0 ? 0 : Math.max(0, lateBeats - 1);
    }
    lateReports = 0;
    timelyReports = 0;
  }

  boolean isPresent() {
    return lateBeats >= LATE_BEATS_TO_BEGIN;
  }
}
