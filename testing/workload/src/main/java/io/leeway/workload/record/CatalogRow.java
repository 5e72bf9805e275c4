package io.leeway.workload.record;

/** A query that the cluster listed at the end of the run. */
public record CatalogRow(String id, long revision) {}
