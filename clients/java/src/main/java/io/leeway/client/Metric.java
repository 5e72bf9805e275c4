package io.leeway.client;

/**
 * A declared metric. A source that gives no evidence may hold anything from {@code min} to {@code
 * max}.
 *
 * @param resolution the smallest step that matters. It is kept, but rounds nothing
 */
public record Metric(String name, String unit, double min, double max, double resolution) {}
