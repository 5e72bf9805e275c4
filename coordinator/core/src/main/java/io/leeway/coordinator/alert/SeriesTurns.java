package io.leeway.coordinator.alert;

import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.Placement;
import io.leeway.link.evidence.SeriesAsked;
import io.leeway.model.roster.Zone;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Makes alerts take turns at asking the relays of this coordinator's own zones for series. However
 * many incidents there are, a beat then costs only a few small replies.
 */
final class SeriesTurns {
  static final int PER_BEAT = 16;

  private record Turn(String query, int zone) {}

  private final String self;
  private final Links links;

  /** Those that have had a turn since the last beat at which there was room for all. */
  private final Set<Turn> served = new HashSet<>();

  private long beatUs = Long.MIN_VALUE;
  private int taken;
  private boolean hasTurnedAway;

  SeriesTurns(String self, Links links) {
    this.self = self;
    this.links = links;
  }

  boolean isOwn(Zone zone, Placement placement) {
    CoordinatorEntry owner = zone.isOfUnenrolled() ? null : placement.ownerOf(zone.number());
    return owner != null && owner.id().equals(self);
  }

  /** Sends a request if it is the alert's turn in the zone. */
  void ask(String query, int zone, long atUs, Supplier<SeriesAsked> request) {
    if (atUs != beatUs) {
      if (!hasTurnedAway) {
        served.clear();
      }
      beatUs = atUs;
      taken = 0;
      hasTurnedAway = false;
    }
    Turn turn = new Turn(query, zone);
    if (taken == PER_BEAT) {
      hasTurnedAway |= !served.contains(turn);
    } else if (served.add(turn)) {
      taken++;
      links.sendToZone(zone, request.get());
    }
  }
}
