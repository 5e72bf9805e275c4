package io.leeway.relay.evidence;

import io.leeway.protocol.keyed.EncodedReadings;

/**
 * What one digest of a zone may cost its relay.
 *
 * @param values how many values may be added to tallies, besides the first use of each reading
 * @param cells how many keys all the tallies may hold together
 */
public record ZoneBudget(int values, int cells) {
  /** The heap that a relay is packaged with. */
  public static final long USUAL_HEAP_BYTES = 256 << 20;

  /** They take about half a second. */
  private static final int VALUES = 10_000_000;

  /**
   * A cell with a key of its own takes about 200 bytes, and the tallies may have a quarter of the
   * heap.
   */
  private static final int HEAP_BYTES_PER_CELL = 800;

  private static final int MAX_CELLS = 2_000_000;

  /** A reading without values takes about a quarter of a cell's memory. */
  private static final int READINGS_PER_CELL = 4;

  /** A source may be asked for so many expressions, however small its relay's heap is. */
  private static final int FEWEST_EXPRESSIONS = 256;

  public static ZoneBudget ofHeap(long heapBytes) {
    return new ZoneBudget(VALUES, (int) Math.min(MAX_CELLS, heapBytes / HEAP_BYTES_PER_CELL));
  }

  /** Returns how much memory the session's table of keys may take. */
  long keyBytes() {
    return (long) cells * HEAP_BYTES_PER_CELL / 6;
  }

  /** Returns how much memory the reports may take that are held for their last values. */
  long heldBytes() {
    return (long) cells * HEAP_BYTES_PER_CELL / 8;
  }

  /** Returns how many expressions each of so many sources may be asked for. */
  int expressionsOfEach(int sources) {
    int share = READINGS_PER_CELL * cells / Math.max(1, sources);
    return Math.min(EncodedReadings.MAX_EXPRESSIONS, Math.max(FEWEST_EXPRESSIONS, share));
  }

  /** Returns the budget once so much of the heap is taken. A fifth of its cells always stay. */
  ZoneBudget besides(long takenBytes) {
    return new ZoneBudget(
        values, (int) Math.max(cells / 5, cells - takenBytes / HEAP_BYTES_PER_CELL));
  }
}
