package io.leeway.relay;

import io.leeway.protocol.time.Timetable;

/**
 * Decides whether an active relay's last values still count in its next session, which they do
 * unless its partner has been active since. An owner that it hears would have told it to stand by.
 * While it hears no owner, the agents show it: they all report to a relay that takes over.
 */
final class Tenure {
  private boolean isActive;
  private long ownerHeardAtUs;

  /** How many sources reported for the last whole beat before the owner was last heard. */
  private int usualReports;

  /** Whether most of those have been missing at some beat since. */
  private boolean hasLapsed;

  private long beatUs = Long.MIN_VALUE / 2;
  private long beatHeardAtUs;
  private int reports;
  private int reportsBefore;

  /** Takes each frame from the coordinator that gave the last assignment. */
  void onOwnerHeard(boolean active, long nowUs) {
    isActive = active;
    ownerHeardAtUs = nowUs;
    usualReports = reportsBefore;
    hasLapsed = false;
  }

  /** Takes each report of a source on the roster. One that is repeated counts only once. */
  void onReport(SourceState source, long instantUs, Timetable timetable, long nowUs) {
    if (!timetable.isBeat(instantUs) || source.hasArrived(instantUs)) {
      return;
    }
    // An agent whose clock is far ahead must not stop the count for good.
    boolean isNextBeat = instantUs > beatUs || nowUs - beatHeardAtUs > timetable.leaseUs();
    if (isNextBeat && instantUs != beatUs) {
      hasLapsed |= 2 * reports < usualReports || instantUs > timetable.beatAfter(beatUs);
      reportsBefore = reports;
      reports = 0;
      beatUs = instantUs;
      beatHeardAtUs = nowUs;
    }
    reports += instantUs == beatUs ? 1 : 0;
  }

  boolean isUnbroken(Timetable timetable, long nowUs) {
    // The reports of the present beat may still be waiting to be read.
    boolean hearsItsZone =
        usualReports > 0 && !hasLapsed && nowUs - beatHeardAtUs <= 2 * timetable.beatUs();
    return isActive && (hearsItsZone || nowUs - ownerHeardAtUs <= timetable.leaseUs());
  }
}
