package io.leeway.relay;

/** Whether one run of an agent tells of all its series. One of version 5 tells of none. */
final class SeriesTelling {
  /** A newer agent writes version 5 too, between its hello and the reply. */
  private static final int OLD_REPORTS = 2;

  private int oldReports;
  private boolean isNewer;
  private boolean hasToldAll;

  void onOldReport() {
    oldReports = Math.min(OLD_REPORTS, oldReports + 1);
  }

  void onReport(boolean tellsAll) {
    isNewer = true;
    hasToldAll |= tellsAll;
  }

  /** Returns whether it may have series that it has not told of. In doubt, the roster stands. */
  boolean leavesUntold(boolean onRoster) {
    return isNewer ? onRoster && !hasToldAll : onRoster || oldReports == OLD_REPORTS;
  }
}
