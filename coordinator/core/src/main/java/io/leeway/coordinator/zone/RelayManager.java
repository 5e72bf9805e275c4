package io.leeway.coordinator.zone;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command.Adopt;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.Placement;
import io.leeway.catalog.state.RosterHistory;
import io.leeway.coordinator.cluster.Decisions;
import io.leeway.coordinator.cluster.Health;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.link.AgentAddresses;
import io.leeway.link.FilterRules;
import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.link.Redirect;
import io.leeway.link.RelayHeartbeat;
import io.leeway.link.RelayHello;
import io.leeway.link.RosterRequests;
import io.leeway.link.Spike;
import io.leeway.link.Spikes;
import io.leeway.link.evidence.Digest;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.wire.MalformedMessageException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Every relay that is connected: those of this coordinator's zones, and those to be sent on. */
public final class RelayManager {

  private static final int SILENT_LEASES = 3;

  /** Two are enough. Each is sent the whole roster, and all that the others hear of addresses. */
  private static final int MAX_RELAYS_PER_ZONE = 16;

  /** The rest of the coordinator, which is told what the active relays say. */
  public interface Listener extends FailureListener {
    void onSession(RelaySession relaySession);

    /** The session has already applied it. */
    void onDigest(RelaySession relaySession, Digest digest);

    void onSpikes(List<Spike> spikes);

    /** Whether any coordinator had a digest of the zone at the last deadline. */
    boolean wasHeard(Zone zone);
  }

  private final String self;
  private final long spreadUs;
  private final CatalogReplica replica;
  private final Peers peers;
  private final Health health;
  private final Decisions decisions;
  private final RosterUpdater rosterUpdater;
  private final Listener listener;
  private final Map<Link, RelayConnection> connections = new LinkedHashMap<>();
  private final Set<RelayConnection> unplaced = new LinkedHashSet<>();
  private final SortedMap<String, OwnedZone> ownedZones = new TreeMap<>();
  private final SortedMap<Integer, RelaySession> relaySessions = new TreeMap<>();
  private final Set<String> adopting = new HashSet<>();
  private long heartbeatAtUs = Long.MIN_VALUE;
  private long busyHeartbeatAtUs = Long.MIN_VALUE;
  private Roster assignedRoster = Roster.EMPTY;
  private boolean unsettled;
  private long sessions;

  public RelayManager(
      String self,
      long spreadUs,
      CatalogReplica replica,
      Peers peers,
      Health health,
      Decisions decisions,
      RosterUpdater rosterUpdater,
      Listener listener) {
    this.self = self;
    this.spreadUs = spreadUs;
    this.replica = replica;
    this.peers = peers;
    this.health = health;
    this.decisions = decisions;
    this.rosterUpdater = rosterUpdater;
    this.listener = listener;
  }

  public Collection<OwnedZone> ownedZones() {
    return ownedZones.values();
  }

  /** By zone number. */
  public Map<Integer, RelaySession> relaySessions() {
    return relaySessions;
  }

  public void send(RelaySession relaySession, Frame frame) {
    OwnedZone ownedZone = ownedZones.get(relaySession.zone().name());
    if (ownedZone != null && ownedZone.relaySession() == relaySession) {
      ownedZone.send(frame);
    }
  }

  public void onFrame(Link link, Frame frame, TimeFix now) {
    long nowUs = now.monotonicUs();
    RelayConnection connection = connections.get(link);
    if (connection == null) {
      if (frame instanceof RelayHello hello) {
        connection = new RelayConnection(link, hello, nowUs);
        connections.put(link, connection);
        unplaced.add(connection);
        unsettled = true;
      } else {
        link.close();
      }
    } else if (frame instanceof RelayHeartbeat heartbeat) {
      connection.onStamp(heartbeat.sentAtUs(), nowUs);
      connection.sendHeartbeat(now, health.trustsClock(), addresses());
    } else if (!unplaced.contains(connection)) {
      try {
        onOwnedZoneFrame(ownedZoneOf(connection), connection, frame, nowUs);
      } catch (MalformedMessageException e) {
        // The link counts it. The session ends now, since the frame may have been half applied.
        hangUp(connection);
        throw e;
      } catch (RuntimeException e) {
        hangUp(connection);
        listener.onFailure("handling a frame of zone " + connection.hello().zone(), e);
      }
    }
  }

  public void onClosed(Link link) {
    RelayConnection connection = connections.remove(link);
    if (connection != null && !unplaced.remove(connection)) {
      ownedZoneOf(connection).remove(connection);
      unsettled = true;
    }
  }

  /** The zones, their owners or the settings may have changed. */
  public void onCatalogChanged() {
    unsettled = true;
  }

  public void onRetired(List<String> sources) {
    ownedZones.values().forEach(ownedZone -> ownedZone.forget(sources));
  }

  public void afterDeadline(long beatAtUs, long nowUs) {
    ownedZones.values().forEach(ownedZone -> ownedZone.replaceIfUseless(beatAtUs, nowUs));
    unsettled = true;
  }

  /** Sends heartbeats, redirects and assignments, and returns when to be called again. */
  public long poll(TimeFix now, Roster roster) {
    long nowUs = now.monotonicUs();
    if (nowUs >= heartbeatAtUs) {
      heartbeatAtUs = nowUs + LivenessTimes.RELAY_HEARTBEAT_US;
      sendHeartbeats(now);
      unsettled = true;
    }
    if ((unsettled || roster != assignedRoster) && health.isLoaded()) {
      releaseZonesOfOthers();
      List.copyOf(unplaced).forEach(connection -> place(connection, nowUs));
      assign(roster, nowUs);
      unsettled = false;
    }
    return heartbeatAtUs;
  }

  /** Whether long work is keeping the next poll from sending heartbeats. */
  public boolean areHeartbeatsLate(long nowUs) {
    return nowUs
        > Math.max(
            heartbeatAtUs + LivenessTimes.HEARTBEAT_SLACK_US,
            busyHeartbeatAtUs + LivenessTimes.RELAY_HEARTBEAT_US);
  }

  /** Only sends heartbeats, so it may be called in the middle of any work. */
  public void reassureRelays(TimeFix now) {
    busyHeartbeatAtUs = now.monotonicUs();
    List<String> addresses = addresses();
    connections
        .values()
        .forEach(connection -> connection.sendHeartbeat(now, health.trustsClock(), addresses));
  }

  private void onOwnedZoneFrame(
      OwnedZone ownedZone, RelayConnection connection, Frame frame, long nowUs) {
    if (frame instanceof Digest digest) {
      connection.onStamp(digest.sentAtUs(), nowUs);
      RelaySession relaySession = ownedZone.sessionOf(connection, digest.session());
      if (relaySession != null) {
        relaySession.apply(digest);
        ownedZone.onDigest(digest, nowUs);
        listener.onDigest(relaySession, digest);
      }
    } else if (frame instanceof FilterRules rules) {
      RelaySession relaySession = ownedZone.sessionOf(connection, rules.session());
      if (relaySession != null) {
        ownedZone.onRules(relaySession, rules);
      }
    } else if (frame instanceof AgentAddresses directory) {
      ownedZone.onDirectory(connection, directory);
    } else if (frame instanceof RosterRequests applications && health.isHealthy()) {
      rosterUpdater.onApplications(connection.hello().zone(), applications, nowUs);
    } else if (frame instanceof Spikes spikes) {
      RosterHistory rosters = replica.catalog().rosters();
      Zone zone = rosters.zoneNamed(connection.hello().zone());
      listener.onSpikes(
          spikes.spikes().stream()
              .filter(
                  spike ->
                      rosters.zoneOf(spike.source()) == zone && ownedZone.mayPassOnSpike(nowUs))
              .toList());
    }
  }

  private void sendHeartbeats(TimeFix now) {
    long nowUs = now.monotonicUs();
    boolean shedding = health.shouldShedRelays(nowUs);
    long silenceUs = SILENT_LEASES * replica.catalog().settings().timetable().leaseUs();
    List<String> addresses = addresses();
    for (RelayConnection connection : List.copyOf(connections.values())) {
      boolean waitedTooLong =
          !health.isLoaded() && nowUs - connection.arrivedAtUs() > LivenessTimes.REDIRECT_HOLD_US;
      if (shedding || waitedTooLong || nowUs - connection.heardAtUs() > silenceUs) {
        hangUp(connection);
      } else {
        connection.sendHeartbeat(now, health.trustsClock(), addresses);
      }
    }
  }

  private void releaseZonesOfOthers() {
    Placement placement = replica.catalog().placement();
    for (Iterator<OwnedZone> owned = ownedZones.values().iterator(); owned.hasNext(); ) {
      OwnedZone ownedZone = owned.next();
      if (!placement.owns(self, ownedZone.number())) {
        unplaced.addAll(ownedZone.relays());
        relaySessions.remove(ownedZone.number());
        owned.remove();
      }
    }
  }

  private void place(RelayConnection connection, long nowUs) {
    String name = connection.hello().zone();
    Zone zone = replica.catalog().rosters().zoneNamed(name);
    CoordinatorEntry owner =
        zone == null ? null : replica.catalog().placement().ownerOf(zone.number());
    if (zone == null && health.isHealthy()) {
      rosterUpdater.open(name);
    } else if (zone != null && owner != null && owner.id().equals(self)) {
      OwnedZone ownedZone =
          ownedZones.computeIfAbsent(
              name,
              absent -> new OwnedZone(zone.number(), spreadUs, () -> ++sessions, decisions, nowUs));
      // A relay that lost power left its old link open.
      List.copyOf(ownedZone.relays()).stream()
          .filter(other -> other.hello().relay().equals(connection.hello().relay()))
          .forEach(this::hangUp);
      if (ownedZone.relays().size() < MAX_RELAYS_PER_ZONE) {
        unplaced.remove(connection);
        ownedZone.add(connection);
      } else {
        hangUp(connection);
      }
    } else if (zone != null && owner != null && hearsComplaint(connection, owner, nowUs)) {
      // Only if the zone is silent: its other relay may have no trouble with the owner.
      if (!listener.wasHeard(zone) && adopting.add(name)) {
        decisions.propose(
            new Adopt(self, owner.id(), zone.number()),
            "adopted zone " + name,
            "its relays cannot reach " + owner.id(),
            () -> adopting.remove(name));
      }
    } else if (owner != null
        && (peers.isInTouch(owner.id(), nowUs)
            || nowUs - connection.arrivedAtUs() > LivenessTimes.REDIRECT_HOLD_US)) {
      connection.link().send(new Redirect(owner.address()));
      hangUp(connection);
    }
  }

  private boolean hearsComplaint(RelayConnection connection, CoordinatorEntry owner, long nowUs) {
    return connection.hello().unreachable().equals(owner.address())
        && nowUs - connection.arrivedAtUs() <= LivenessTimes.COMPLAINT_US
        && health.isHealthy()
        && replica.catalog().placement().isServing(self);
  }

  private void assign(Roster roster, long nowUs) {
    Catalog catalog = replica.catalog();
    assignedRoster = roster;
    for (OwnedZone ownedZone : ownedZones.values()) {
      Zone zone = roster.versionOf(catalog.rosters().latest().zones().get(ownedZone.number()));
      boolean began =
          ownedZone.assign(zone, roster.metrics(), catalog.settings().timetable(), nowUs);
      RelaySession relaySession = ownedZone.relaySession();
      if (relaySession == null) {
        relaySessions.remove(ownedZone.number());
      } else if (began) {
        relaySessions.put(ownedZone.number(), relaySession);
        listener.onSession(relaySession);
      }
    }
  }

  private void hangUp(RelayConnection connection) {
    connection.link().close();
    onClosed(connection.link());
  }

  private OwnedZone ownedZoneOf(RelayConnection connection) {
    return requireNonNull(ownedZones.get(connection.hello().zone()));
  }

  private List<String> addresses() {
    return replica.catalog().placement().coordinators().stream()
        .map(CoordinatorEntry::address)
        .toList();
  }
}
