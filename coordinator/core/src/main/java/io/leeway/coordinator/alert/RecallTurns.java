package io.leeway.coordinator.alert;

import java.util.HashSet;
import java.util.Set;

/**
 * Makes queries take turns at recalling from one zone's relay, which would otherwise be too busy to
 * report. A query that has begun to ask at an instant may ask for all that it needs.
 */
final class RecallTurns {
  /** Each may have hundreds of series. */
  static final int ITEMS_PER_INSTANT = 256;

  /** What an item of only a few series counts for. */
  private static final double WEIGHT_OF_SMALL = 1.0 / 16;

  /** Those that have had a turn since the last instant at which there was room for all. */
  private final Set<String> served = new HashSet<>();

  private final Set<String> asking = new HashSet<>();
  private long instantUs = Long.MIN_VALUE;
  private double items;
  private boolean hasTurnedAway;

  boolean mayAsk(String query, long atUs) {
    return mayAsk(query, atUs, /* isSmall= */ false);
  }

  boolean mayAsk(String query, long atUs, boolean isSmall) {
    if (atUs != instantUs) {
      instantUs = atUs;
      served.addAll(asking);
      if (!hasTurnedAway) {
        served.clear();
      }
      asking.clear();
      items = 0;
      hasTurnedAway = false;
    }
    if (!asking.contains(query) && !served.contains(query)) {
      if (items < ITEMS_PER_INSTANT) {
        asking.add(query);
      } else {
        hasTurnedAway = true;
      }
    }
    if (asking.contains(query)) {
      items += isSmall ? WEIGHT_OF_SMALL : 1;
    }
    return asking.contains(query);
  }
}
