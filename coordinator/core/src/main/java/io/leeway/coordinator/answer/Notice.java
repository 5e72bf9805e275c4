package io.leeway.coordinator.answer;

import io.leeway.protocol.time.TimeInterval;
import java.util.SortedMap;

/**
 * A certain, one-sided fact that does not wait for the beat: at some instant of {@code when}, a max
 * was at least this value, or a min at most.
 *
 * @param revision that of the query which it is about
 * @param labels the group's; empty for a query without {@code by}
 * @param firing whether the query is an alert, which the value shows to have been firing then
 */
public record Notice(
    String query,
    long revision,
    SortedMap<String, String> labels,
    String source,
    TimeInterval when,
    boolean atLeast,
    double value,
    boolean firing) {}
