package io.leeway.coordinator.admission;

import io.leeway.catalog.state.Placement;

/**
 * What the coordinators have to offer. It comes from the catalog, so that they all work from the
 * same figures.
 *
 * @param heapBytes the smallest heap among them, since each holds every query
 * @param owners how many of them share the zones when one is down
 */
public record Capacity(long heapBytes, int owners) {
  private static final long BYTES_PER_SOURCE = 600;

  /** A coordinator counts its own heap even before the catalog has been told of it. */
  public static Capacity of(Placement placement, long ownHeapBytes) {
    long smallest = placement.heapBytes().values().stream().reduce(ownHeapBytes, Math::min);
    return new Capacity(smallest, Math.max(1, placement.coordinators().size() - 1));
  }

  /** Half of what the roster leaves. The rest is for clients, history and the collector. */
  long bytesForQueries(int sources) {
    return Math.max(heapBytes / 8, (heapBytes - BYTES_PER_SOURCE * sources) / 2);
  }
}
