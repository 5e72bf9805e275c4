package io.leeway.workload.record;

/**
 * When the run took place.
 *
 * @param clockSlackUs how far the recorders' clocks may differ: 0 on one machine
 */
public record Run(long startUs, long endUs, long clockSlackUs) {}
