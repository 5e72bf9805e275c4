package io.leeway.coordinator.admission;

/**
 * The memory that one more query would take at each coordinator.
 *
 * @param costBytes if it shared nothing with other queries
 * @param roomBytes what is left for the token that asks
 */
public record Quote(long costBytes, long roomBytes) {}
