package io.leeway.client;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The first of the sources that match a {@link Filter}, and how many match in all. */
public record SourcePage(int total, List<Source> sources) {
  /**
   * A source on the roster.
   *
   * @param silent whether it is missing: its lease has run out, and it is not in maintenance
   * @param enrolled false if only the inventory knows of it
   * @param metrics those that it has, or null if no agent has said
   * @param maintenanceUntilUs when it counts again, or null if it is not in maintenance
   */
  public record Source(
      String id,
      String zone,
      Map<String, String> labels,
      boolean silent,
      boolean enrolled,
      @Nullable List<String> metrics,
      @Nullable Long maintenanceUntilUs) {}

  /**
   * Which sources to list, and at most how many. A null does not restrict them.
   *
   * @param joinToken the number of the join token that admitted them
   */
  public record Filter(
      boolean silentOnly,
      @Nullable String zone,
      @Nullable String withoutMetric,
      @Nullable String joinToken,
      int limit) {
    public Filter(
        boolean silentOnly, @Nullable String zone, @Nullable String withoutMetric, int limit) {
      this(silentOnly, zone, withoutMetric, null, limit);
    }

    public Filter(boolean silentOnly, @Nullable String zone, int limit) {
      this(silentOnly, zone, null, limit);
    }
  }
}
