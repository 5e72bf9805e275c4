package io.leeway.workload.record;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/** What became of one of the workload's operations. The last two are null without an ack. */
@JsonInclude(JsonInclude.Include.ALWAYS)
public record OperationRow(
    int line, long sentUs, @Nullable Long ackedUs, @Nullable Long revision) {}
