package io.leeway.client;

/**
 * The cluster's settings.
 *
 * @param leaseMs how long a source may be silent before its queries are widened
 * @param retireAfterMs how long it may be silent before it is retired, or 0 for ever
 * @param estimateBudget how many messages a minute estimates may cost, on average for each source;
 *     0 for no estimates
 */
public record Settings(long leaseMs, long retireAfterMs, double estimateBudget) {}
