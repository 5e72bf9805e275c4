package io.leeway.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's settings.
 *
 * @param leaseMs how long a source may be silent before its queries are widened
 * @param retireAfterMs how long it may be silent before it is retired, or 0 for ever
 * @param estimateBudget how many messages a minute estimates may cost, on average for each source;
 *     0 for no estimates
 * @param passingLabels the labels whose groups go with their servers, as those of pods do, or null
 *     for the default ones
 * @param controllerTokens the names of the API tokens whose queries are shed last in an overload,
 *     or null for none
 */
public record Settings(
    long leaseMs,
    long retireAfterMs,
    double estimateBudget,
    @Nullable List<String> passingLabels,
    @Nullable List<String> controllerTokens) {
  /** Makes settings that leave the passing labels and the controller tokens as they are. */
  public Settings(long leaseMs, long retireAfterMs, double estimateBudget) {
    this(leaseMs, retireAfterMs, estimateBudget, null, null);
  }
}
