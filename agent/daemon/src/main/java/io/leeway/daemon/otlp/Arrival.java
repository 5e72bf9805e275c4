package io.leeway.daemon.otlp;

/**
 * When and how a request came.
 *
 * @param atUs the time on the agent's monotonic clock
 * @param wallUs the time on its wall clock
 */
record Arrival(long atUs, long wallUs, Connection connection) {}
