package io.leeway.catalog.old;

/**
 * The circumstances in which an old command was applied.
 *
 * @param version the protocol version whose rules were in force
 * @param beatUs the length of a beat
 * @param rosterStartUs the beat from which the latest roster was to count
 */
record Occasion(int version, long revision, long stampUs, long beatUs, long rosterStartUs) {
  private static final long ROSTER_NOTICE_US = 1_000_000;

  /** Returns the beat from which a change of the roster was to count. */
  long startUs() {
    return Math.max(ownStartUs(), rosterStartUs);
  }

  /** Returns the same by the command's own time alone. */
  long ownStartUs() {
    return beatAfter(stampUs + ROSTER_NOTICE_US);
  }

  Occasion withoutRostersStart() {
    return new Occasion(version, revision, stampUs, beatUs, Long.MIN_VALUE);
  }

  long beatAfter(long instantUs) {
    return (Math.floorDiv(instantUs, beatUs) + 1) * beatUs;
  }
}
