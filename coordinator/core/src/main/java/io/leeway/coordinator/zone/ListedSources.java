package io.leeway.coordinator.zone;

import java.util.HashMap;
import java.util.Map;

/** The ids of the agents whose addresses any of this coordinator's zones keeps. */
final class ListedSources {
  /** By id, how many zones do. */
  private final Map<String, Integer> zones = new HashMap<>();

  void add(String source) {
    zones.merge(source, 1, Integer::sum);
  }

  void remove(String source) {
    zones.computeIfPresent(source, (same, count) -> count == 1 ? null : count - 1);
  }

  boolean includes(String source) {
    return zones.containsKey(source);
  }
}
