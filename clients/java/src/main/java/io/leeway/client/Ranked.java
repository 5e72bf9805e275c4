package io.leeway.client;

/**
 * One of the leading members of a topk or a bottomk. Its value is from {@code lo} to {@code hi}.
 * Its rank, counting from 1, is from {@code bestRank} to {@code worstRank}: certain if those are
 * equal.
 */
public record Ranked(String source, double lo, double hi, int bestRank, int worstRank) {}
