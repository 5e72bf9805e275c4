package io.leeway.core.answer;

import io.leeway.core.catalog.StandingQuery;
import io.leeway.core.metric.Range;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a query's value at one instant.
 *
 * @param expiresUs from when it must not be shown as current
 * @param range null if and only if it is unavailable
 * @param allowedWidth what the bound allows a range like this one
 * @param reason null if and only if it is bounded
 * @param missingSources some of the missing members' ids
 * @param reported the aggregate over the members that are not missing, if some are and some are not
 * @param peak for a max, the highest value known to have been held since the last beat; for a min,
 *     the lowest
 */
public record Answer(
    String query,
    long revision,
    long timestampUs,
    long expiresUs,
    Status status,
    @Nullable Range range,
    double allowedWidth,
    int members,
    int missing,
    @Nullable Reason reason,
    List<String> missingSources,
    @Nullable Range reported,
    @Nullable Double peak) {

  public static Answer unavailable(
      StandingQuery query, long timestampUs, long expiresUs, Reason reason) {
    return new Answer(
        query.id(),
        query.revision(),
        timestampUs,
        expiresUs,
        Status.UNAVAILABLE,
        null,
        0,
        0,
        0,
        reason,
        List.of(),
        null,
        null);
  }
}
