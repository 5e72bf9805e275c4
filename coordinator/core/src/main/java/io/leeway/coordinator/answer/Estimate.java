package io.leeway.coordinator.answer;

import java.util.SortedMap;

/**
 * A guess at a query's value since its latest answer. It takes silent sources not to have moved, so
 * it promises nothing, and has no place in the answers' order.
 *
 * @param labels the group's; empty for a query without {@code by}
 * @param answerUs the timestamp of the answer that it follows. A later answer replaces it
 * @param expiresUs that answer's
 */
public record Estimate(
    String query,
    SortedMap<String, String> labels,
    long atUs,
    long answerUs,
    long expiresUs,
    double value) {}
