package io.leeway.core.answer;

import io.leeway.protocol.time.Bracket;

/**
 * A certain, one-sided fact that does not wait for the beat: at some instant of {@code when}, a max
 * was at least this value, or a min at most.
 */
public record Notice(String query, String source, Bracket when, boolean atLeast, double value) {}
