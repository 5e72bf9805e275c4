package io.leeway.workload.record;

import org.jspecify.annotations.Nullable;

/** At some instant of the span a max was at least {@code lo}, or a min at most {@code hi}. */
public record NoticeRow(
    int client,
    String query,
    long receivedUs,
    long fromUs,
    long untilUs,
    @Nullable Double lo,
    @Nullable Double hi) {}
