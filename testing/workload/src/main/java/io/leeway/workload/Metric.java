package io.leeway.workload;

/** A number that every source tracks, and the range that it stays in. */
public record Metric(String name, double min, double max, double resolution) {}
