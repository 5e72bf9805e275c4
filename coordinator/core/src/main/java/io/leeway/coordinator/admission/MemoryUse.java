package io.leeway.coordinator.admission;

/**
 * The heap that each coordinator sets aside for queries.
 *
 * @param usedBytes the estimate for those that are served
 * @param tokenLimitBytes what the queries of one token may take, unless it is an administrator's
 * @param suspendedQueries how many are registered, but not served for lack of memory or time
 */
public record MemoryUse(
    long capacityBytes, long usedBytes, long tokenLimitBytes, int suspendedQueries) {}
