package io.leeway.coordinator.zone;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.coordinator.membership.UnopenedList;
import io.leeway.link.RelayHello;
import io.leeway.link.RunsAsked;
import io.leeway.link.RunsTold;
import io.leeway.model.membership.Pins;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Asks the relays of zones that the catalog lacks whom they hear, twice a beat. Such a zone has no
 * session, so its servers would otherwise be left out for as long as the catalog is away.
 */
final class UnopenedRelays {
  /** A list counts for so many beats, so that it outlasts its relay's search for a coordinator. */
  private static final int BEATS_VALID = 8;

  /** The relays that are asked share this many names. */
  private static final int MOST_NAMED = 2 * UndescribedRuns.MAX_NAMED;

  private final CatalogReplica replica;
  private final RelayConnections connections;

  /** The relays whose replies are awaited. None is asked again until it has replied. */
  private final Set<RelayConnection> asked = new HashSet<>();

  private long askAtUs = Long.MIN_VALUE;

  UnopenedRelays(CatalogReplica replica, RelayConnections connections) {
    this.replica = replica;
    this.connections = connections;
  }

  /** Asks if it is time to. A relay is first given half a beat, in which most zones are opened. */
  void maybeAsk(long nowUs) {
    if (nowUs < askAtUs) {
      return;
    }
    long periodUs = timetable().beatUs() / 2;
    askAtUs = nowUs + periodUs;
    List<RelayConnection> relays =
        connections.zones().stream()
            .filter(zone -> replica.catalog().rosters().zoneNamed(zone) == null)
            .flatMap(zone -> connections.of(zone).stream())
            .filter(relay -> nowUs - relay.arrivedAtUs() >= periodUs)
            .toList();
    asked.retainAll(new HashSet<>(relays));
    for (RelayConnection relay : relays) {
      if (asked.add(relay)) {
        int share = Math.max(UndescribedRuns.ALWAYS_NAMED, MOST_NAMED / relays.size());
        relay.link().send(new RunsAsked(share));
      }
    }
  }

  /** Returns what every coordinator is to be told of a reply, or null if there is nothing. */
  @Nullable UnopenedList onReply(RelayConnection from, RunsTold reply, TimeFix now) {
    // The list of a relay that has only just started must not replace that of its last run.
    if (!asked.remove(from) || reply.runs().extent() == UndescribedRuns.Extent.UNGREETED) {
      return null;
    }
    RelayHello hello = from.hello();
    Pins pins = from.link().pins();
    UndescribedRuns runs =
        pins == null ? reply.runs() : reply.runs().confinedTo(pins, Zone.empty(0, hello.zone()));
    long fromUs = timetable().beatAfter(now.time().latestUs());
    return new UnopenedList(
        hello.zone(), hello.relay(), fromUs, fromUs + BEATS_VALID * timetable().beatUs(), runs);
  }

  private Timetable timetable() {
    return replica.catalog().settings().timetable();
  }
}
