package io.leeway.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sources that are expected, in the JSON of Prometheus's file and HTTP service discovery.
 *
 * @param idLabel the label that holds a source's id, or null if that is the target without its port
 * @param retires whether a source that it no longer lists is retired once it is silent
 */
public record Inventory(String json, @Nullable String idLabel, boolean retires) {
  /** Makes an inventory that retires nobody. */
  public Inventory(String json, @Nullable String idLabel) {
    this(json, idLabel, false);
  }

  /** Whether to load an inventory that differs so much from the fleet that it looks broken. */
  public enum LargeChange {
    REFUSE,
    FORCE
  }

  /**
   * What a load did.
   *
   * @param notEnrolled how many of its sources no agent has enrolled
   * @param unlisted how many enrolled sources it does not have
   * @param retired how many silent sources it retired
   */
  public record Loaded(
      int sources,
      int added,
      int removed,
      int notEnrolled,
      int unlisted,
      int retired,
      List<String> warnings) {}
}
