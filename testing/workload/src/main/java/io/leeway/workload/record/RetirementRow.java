package io.leeway.workload.record;

import org.jspecify.annotations.Nullable;

/**
 * An operator's request to retire a server that had crashed, and its acknowledgement if one came.
 */
public record RetirementRow(String id, long sentUs, @Nullable Long ackedUs) {}
