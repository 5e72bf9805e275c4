package io.leeway.client;

import java.util.List;

/** Every member that is missing from a query's answer for one instant. */
public record MissingMembers(String query, long timestampUs, List<Source> sources) {
  /**
   * A missing member. One that a ratio lacks in both its sums is listed for each.
   *
   * @param lo with {@code hi}, where the answer takes its value to be
   */
  public record Source(
      String id, String zone, String metric, String reason, double lo, double hi) {}
}
