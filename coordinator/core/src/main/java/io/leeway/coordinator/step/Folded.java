package io.leeway.coordinator.step;

/**
 * A span of steps, summed up. Each time in the span is in exactly one of the counts.
 *
 * @param steps how many are in {@code value}
 * @param gaps the coordinators have confirmed that none of them made these. Only these may be
 *     tolerated
 * @param lost these may have been made, but no coordinator has them now
 * @param unloaded these are still to come from a disk or from a peer
 * @param early these are from before the steps began
 */
public record Folded<F>(F value, int steps, int gaps, int lost, int unloaded, int early) {}
