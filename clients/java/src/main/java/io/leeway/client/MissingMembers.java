package io.leeway.client;

import java.util.List;
import java.util.Objects;

/** Every member that is missing from a query's answer for one instant. */
public record MissingMembers(String query, long timestampUs, List<Source> sources) {
  /**
   * A missing member. One that a ratio lacks in both its sums is listed for each.
   *
   * @param lo with {@code hi}, where the answer takes its value to be
   * @param failingInputs the inputs that its agent has lately been unable to read in full
   */
  public record Source(
      String id,
      String zone,
      String metric,
      String reason,
      double lo,
      double hi,
      List<String> failingInputs) {
    public Source {
      failingInputs = Objects.requireNonNullElse(failingInputs, List.of());
    }
  }
}
