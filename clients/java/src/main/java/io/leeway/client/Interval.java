package io.leeway.client;

/** The values from {@code lo} to {@code hi}, both included. */
public record Interval(double lo, double hi) {}
