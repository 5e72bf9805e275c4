package io.leeway.client;

/**
 * A registered query.
 *
 * @param query its text, such as {@code sum(egress_mbps) within 1%}
 * @param revision grows with each change
 */
public record Query(String id, String query, long revision) {}
