package io.leeway.coordinator.alert;

import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.Placement;
import io.leeway.link.evidence.SeriesAsked;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.ReplayRequest;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.Bytes;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes alerts take turns at asking for series, from the relays of this coordinator's own zones and
 * from agents. However many incidents there are, a beat then costs only a few small replies.
 */
final class SeriesTurns {
  static final int PER_BEAT = 16;

  /** The server is empty in a turn that asks the relay. */
  private record Turn(String query, int zone, String server) {}

  private final String self;
  private final Links links;
  private final ReplayInquiries agents;

  /** Those that have had a turn since the last beat at which there was room for all. */
  private final Set<Turn> served = new HashSet<>();

  private long beatUs = Long.MIN_VALUE;
  private int taken;
  private boolean hasTurnedAway;

  SeriesTurns(String self, Links links, ReplayInquiries agents) {
    this.agents = agents;
    this.self = self;
    this.links = links;
  }

  boolean isOwn(Zone zone, Placement placement) {
    CoordinatorEntry owner = zone.isOfUnenrolled() ? null : placement.serverOf(zone.number());
    return owner != null && owner.id().equals(self);
  }

  /** Sends a request if it is the alert's turn in the zone. */
  void ask(String query, int zone, long atUs, Supplier<SeriesAsked> request) {
    if (take(new Turn(query, zone, ""), atUs)) {
      links.sendToZone(zone, request.get());
    }
  }

  /** Asks an agent if it is the alert's turn there. The request is made from the asker's id. */
  void askAgent(
      String query,
      Function<String, ReplayRequest> ofAsker,
      long atUs,
      Timetable timetable,
      Consumer<Bytes> reader) {
    ReplayRequest request = ofAsker.apply(self);
    if (take(new Turn(query, request.zone(), request.source()), atUs)) {
      agents.ask(request, atUs, timetable, reader);
    }
  }

  /**
   * Asks an agent for an open page, and returns false if that must wait for a later beat. A request
   * that is null cannot be made, and counts as lost.
   */
  boolean askAgentIfRoom(
      Function<String, @Nullable ReplayRequest> ofAsker,
      long atUs,
      Timetable timetable,
      Consumer<Bytes> reader) {
    ReplayRequest request = ofAsker.apply(self);
    return request == null || agents.askIfRoom(request, atUs, timetable, reader);
  }

  private boolean take(Turn turn, long atUs) {
    if (atUs != beatUs) {
      if (!hasTurnedAway) {
        served.clear();
      }
      beatUs = atUs;
      taken = 0;
      hasTurnedAway = false;
    }
    if (taken == PER_BEAT) {
      hasTurnedAway |= !served.contains(turn);
    } else if (served.add(turn)) {
      taken++;
      return true;
    }
    return false;
  }
}
