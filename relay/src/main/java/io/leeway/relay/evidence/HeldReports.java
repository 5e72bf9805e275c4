package io.leeway.relay.evidence;

import io.leeway.protocol.keyed.ReadingsDecoder.Readings;
import java.util.Arrays;

/**
 * The reports that last values point into. Each source has two <i>shelves</i> for them, so that its
 * values can move from one report to the next.
 */
final class HeldReports {
  private static final long NEVER = Long.MIN_VALUE;

  /* These are by shelf. Every reading of every beat moves between two, so they are in arrays. */
  private long[] instants = {};
  private Readings[] readings = {};
  private int[] entries = {};

  private long bytes;

  /** Returns one of the two shelves of the source at a position. */
  static int shelfOf(int position, int side) {
    return 2 * position + side;
  }

  static int sideOf(int shelf) {
    return shelf & 1;
  }

  /** Has shelves for so many sources. Those that go must be empty. */
  void resize(int sources) {
    int kept = Math.min(instants.length, 2 * sources);
    instants = Arrays.copyOf(instants, 2 * sources);
    readings = Arrays.copyOf(readings, instants.length);
    entries = Arrays.copyOf(entries, instants.length);
    Arrays.fill(instants, kept, instants.length, NEVER);
    Arrays.fill(readings, kept, instants.length, Readings.NONE);
  }

  /** Returns about how much memory the reports keep. */
  long bytes() {
    return bytes;
  }

  /** Returns the shelf that has a source's report of an instant, or else should make way for it. */
  int shelfFor(int position, long instantUs) {
    int one = shelfOf(position, 0);
    boolean isOne =
        instants[one] == instantUs
            || (instants[one + 1] != instantUs && entries[one] < entries[one + 1]);
    return isOne ? one : one + 1;
  }

  long instantUs(int shelf) {
    return instants[shelf];
  }

  Readings readings(int shelf) {
    return readings[shelf];
  }

  boolean isEmpty(int shelf) {
    return entries[shelf] == 0;
  }

  /** Puts a report on an empty shelf. An entry must be added at once. */
  void put(int shelf, long instantUs, Readings report) {
    instants[shelf] = instantUs;
    readings[shelf] = report;
    bytes += report.footprint();
  }

  /**
   * Moves an entry to its source's other shelf, and returns true, if that already holds a later
   * report and this one keeps other entries. Nearly all of a beat's entries move so.
   */
  boolean moveAcross(int shelf, long instantUs, Readings report) {
    int other = shelf ^ 1;
    if (readings[other] != report
        || instants[other] != instantUs
        || instants[shelf] >= instantUs
        || entries[shelf] == 1) {
      return false;
    }
    entries[shelf]--;
    entries[other]++;
    return true;
  }

  void addEntry(int shelf) {
    entries[shelf]++;
  }

  /** The last entry to go frees the report. */
  void removeEntry(int shelf) {
    if (--entries[shelf] == 0) {
      bytes -= readings[shelf].footprint();
      instants[shelf] = NEVER;
      readings[shelf] = Readings.NONE;
    }
  }
}
