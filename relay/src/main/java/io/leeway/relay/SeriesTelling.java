package io.leeway.relay;

/** Whether one run of an agent tells of all its series. One of version 5 tells of none. */
final class SeriesTelling {
  /** Only its hello shows that, since a newer agent writes version 5 too until it has a reply. */
  private final boolean isOfVersion5;

  private boolean isUntold;
  private boolean hasToldAll;

  SeriesTelling(boolean isOfVersion5) {
    this.isOfVersion5 = isOfVersion5;
  }

  /** The catalog can record whether a server's series are untold. */
  void onRecordable() {
    isUntold = isOfVersion5;
  }

  void onReport(boolean tellsAll) {
    hasToldAll |= tellsAll;
  }

  /** Returns whether it may have series that it has not told of. In doubt, the roster stands. */
  boolean leavesUntold(boolean onRoster) {
    return isUntold || (onRoster && !hasToldAll);
  }
}
