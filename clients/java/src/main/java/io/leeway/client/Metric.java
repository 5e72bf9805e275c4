package io.leeway.client;

/**
 * A declared metric. A source that gives no evidence may hold anything from {@code min} to {@code
 * max}.
 *
 * @param resolution the step to which intervals may be rounded outwards
 */
public record Metric(String name, String unit, double min, double max, double resolution) {}
