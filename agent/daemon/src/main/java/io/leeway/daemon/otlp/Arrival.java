package io.leeway.daemon.otlp;

/**
 * How one sender's part of a request came.
 *
 * @param atUs when it came, on the agent's monotonic clock
 * @param connection the number of its connection, which is higher for one that was opened later
 * @param namesItsProcess whether its resource has a process id or an instance id
 */
record Arrival(long atUs, long connection, boolean namesItsProcess) {}
