package io.leeway.workload.record;

/** Running totals of the traffic up to an instant. */
public record TrafficRow(
    long atUs,
    long sourceMessages,
    long coordinatorMessages,
    long coordinatorReports,
    long coordinatorBytes,
    long allMessages,
    long sourceBytes) {}
