package io.leeway.workload.record;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One of the workload's faults, as it really happened.
 *
 * @param sources for a fault that struck a process, the indexes of the sources that it held
 */
public record FaultRow(int line, long startUs, long endUs, @Nullable List<Integer> sources) {}
