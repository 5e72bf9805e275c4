package io.leeway.client;

import org.jspecify.annotations.Nullable;

/**
 * A spike, told at once by the source that saw it: at some instant from {@code fromUs} to {@code
 * untilUs} a max was at least {@code lo}, or a min at most {@code hi}. It is certain, but it is not
 * an answer and has no place in the answers' order.
 */
public record Notice(
    String query,
    String source,
    long fromUs,
    long untilUs,
    @Nullable Double lo,
    @Nullable Double hi) {}
