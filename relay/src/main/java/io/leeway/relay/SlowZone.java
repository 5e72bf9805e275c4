package io.leeway.relay;

import java.util.BitSet;

/**
 * Tells whether a zone's reports keep coming after its relay has given up on them. Its machines are
 * then short of time, and to ask again, or to tally without the late ones, would only add work.
 */
final class SlowZone {
  /** One stall makes one beat late. */
  private static final int LATE_BEATS_IN_A_ROW = 2;

  private final BitSet lateSources = new BitSet();
  private int lateBeats;

  void onLateReport(int position) {
    lateSources.set(position);
  }

  /** Begins a beat of a zone with so many sources, and returns whether the zone is slow. */
  boolean openBeat(int sources) {
    boolean wasLate = ReportCollector.areMany(lateSources.cardinality(), sources);
    lateBeats = wasLate ? Math.min(LATE_BEATS_IN_A_ROW, lateBeats + 1) : 0;
    lateSources.clear();
    return lateBeats == LATE_BEATS_IN_A_ROW;
  }
}
