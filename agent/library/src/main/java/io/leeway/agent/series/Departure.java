package io.leeway.agent.series;

/**
 * What an input knows of the sender of series that it forgets.
 *
 * @param mayBeIdle whether they are totals, which a live sender leaves silent between events
 * @param silenceUs for how long they have been silent
 * @param job the sender's, or empty if the input cannot tell processes apart
 * @param successorAtUs when the latest process that may have taken its place started, or {@link
 *     Long#MIN_VALUE}
 */
public record Departure(boolean mayBeIdle, long silenceUs, String job, long successorAtUs) {}
