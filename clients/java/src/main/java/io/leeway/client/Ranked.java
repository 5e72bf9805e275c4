package io.leeway.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One of the leaders of a topk or a bottomk: a server, a series or a group. Its value is from
 * {@code lo} to {@code hi}. Its rank, counting from 1, is from {@code bestRank} to {@code
 * worstRank}: certain if those are equal.
 *
 * @param source a server's id, or the values of the labels
 * @param labels those of a series or a group. A gauge has only its server's id, as {@code instance}
 * @param reported its value over the members that reported, if some are missing that may add to it
 * @param worstRank {@link #ANY_RANK} if the missing members may have any number of groups ahead
 */
public record Ranked(
    String source,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> labels,
    double lo,
    double hi,
    @Nullable Interval reported,
    int bestRank,
    int worstRank) {
  public static final int ANY_RANK = Integer.MAX_VALUE;

  public Ranked {
    labels = labels == null ? Map.of() : Collections.unmodifiableMap(new TreeMap<>(labels));
  }
}
