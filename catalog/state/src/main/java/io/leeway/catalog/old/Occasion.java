package io.leeway.catalog.old;

/**
 * The circumstances in which an old command was applied.
 *
 * @param version the protocol version whose rules were in force
 * @param beatUs the length of a beat
 */
record Occasion(int version, long revision, long stampUs, long beatUs) {
  private static final long ROSTER_NOTICE_US = 1_000_000;

  /** Returns the beat from which a change of the roster was to count. */
  long startUs() {
    return beatAfter(stampUs + ROSTER_NOTICE_US);
  }

  long beatAfter(long instantUs) {
    return (Math.floorDiv(instantUs, beatUs) + 1) * beatUs;
  }
}
