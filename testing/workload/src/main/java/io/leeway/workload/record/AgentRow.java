package io.leeway.workload.record;

import org.jspecify.annotations.Nullable;

/**
 * What one run of an agent did, on a server that has changes. A time is null if that never
 * happened.
 *
 * @param run how many times the server had been relabelled
 * @param startedUs read before the run was started
 * @param heardUs read after the relay in charge had first answered it
 * @param readyUs read after it had first said that it counts
 * @param goodbyeUs read before it was told to say goodbye
 * @param retiredUs read after it had said that its goodbye was confirmed
 * @param stoppedUs read after it was stopped
 */
public record AgentRow(
    String id,
    int run,
    long startedUs,
    @Nullable Long heardUs,
    @Nullable Long readyUs,
    @Nullable Long goodbyeUs,
    @Nullable Long retiredUs,
    @Nullable Long stoppedUs) {}
