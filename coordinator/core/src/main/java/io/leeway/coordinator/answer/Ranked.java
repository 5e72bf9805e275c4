package io.leeway.coordinator.answer;

import io.leeway.model.metric.Range;

/**
 * One of the leading members of a topk or a bottomk. A member's true rank is one more than the
 * number that are strictly ahead of it, and lies from {@code bestRank} to {@code worstRank}.
 */
public record Ranked(String source, Range range, int bestRank, int worstRank) {}
