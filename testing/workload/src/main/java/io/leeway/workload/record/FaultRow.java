package io.leeway.workload.record;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One of the workload's faults, as it really happened.
 *
 * @param sources for a fault that struck a process, the indexes of the sources that it held
 * @param catalogLeader for a region that was cut off, the region of the catalog's leader just
 *     before
 */
public record FaultRow(
    int line,
    long startUs,
    long endUs,
    @Nullable List<Integer> sources,
    @Nullable String catalogLeader) {
  public FaultRow(int line, long startUs, long endUs, @Nullable List<Integer> sources) {
    this(line, startUs, endUs, sources, null);
  }

  /** Returns this fault for only the time that it shares with another. */
  public FaultRow within(FaultRow other) {
    return new FaultRow(
        line,
        Math.max(startUs, other.startUs),
        Math.min(endUs, other.endUs),
        sources,
        catalogLeader);
  }
}
