package io.leeway.client;

/** How much a backup held. */
public record Restored(int metrics, int sources, int queries) {}
