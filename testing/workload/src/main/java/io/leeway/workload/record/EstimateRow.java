package io.leeway.workload.record;

/** What a client was told between answers. It stands until its next estimate or answer. */
public record EstimateRow(int client, String query, long receivedUs, double value) {}
