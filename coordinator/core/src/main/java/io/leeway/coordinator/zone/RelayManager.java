package io.leeway.coordinator.zone;

import static io.leeway.protocol.time.LivenessTimes.IDLE_HEARTBEAT_US;
import static io.leeway.protocol.time.LivenessTimes.OWNER_HEARTBEAT_US;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Placement;
import io.leeway.coordinator.cluster.Decisions;
import io.leeway.coordinator.cluster.Health;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.evidence.Applications;
import io.leeway.coordinator.evidence.Claims;
import io.leeway.coordinator.evidence.PendingApplications;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.frame.SurveyReply.RelayReport;
import io.leeway.link.AgentAddresses;
import io.leeway.link.Frame;
import io.leeway.link.GaugeStatistics;
import io.leeway.link.Link;
import io.leeway.link.Moves;
import io.leeway.link.OutdatedApplications;
import io.leeway.link.Poll;
import io.leeway.link.RelayHeartbeat;
import io.leeway.link.RelayHello;
import io.leeway.link.RelayKeys;
import io.leeway.link.RosterRequests;
import io.leeway.link.Route;
import io.leeway.link.Stamp;
import io.leeway.link.evidence.Digest;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.keyed.KeyPool;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.MalformedMessageException;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Every relay that is connected: those of this coordinator's zones, and those held in reserve. */
public final class RelayManager {
  /** A relay is taken for dead when so many of the frames that it should send have not come. */
  private static final int MISSED_FRAMES = 3;

  /** Two are enough. Each is sent the whole roster, and all that the others hear of addresses. */
  private static final int MAX_RELAYS_PER_ZONE = 16;

  /** The rest of the coordinator, which is told what the active relays say. */
  public interface Listener extends FailureListener {
    /** A session has begun, or has turned to another version of its zone. */
    void onSession(RelaySession relaySession);

    void onDigest(Claims claims);

    /** The spikes are those of the moves that may make notices. */
    void onMoves(RelaySession relaySession, Moves moves, List<Moves.OfSource> spikes);

    void onGauges(RelaySession relaySession, GaugeStatistics statistics);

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
  private final RelayConnections connections = new RelayConnections();
  private final PendingApplications pendingApplications = new PendingApplications();
  private final ZoneMover mover;
  private final SortedMap<String, OwnedZone> ownedZones = new TreeMap<>();
  private final SortedMap<Integer, RelaySession> relaySessions = new TreeMap<>();

  private long heartbeatAtUs = Long.MIN_VALUE;
  private long heartbeatsSentAtUs = Long.MIN_VALUE;
  private long lastBeatUs = Long.MIN_VALUE;
  private Roster assignedRoster = Roster.EMPTY;
  private boolean unsettled;
  private long sessions;
  private final KeyPool keys = new KeyPool();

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
    this.mover = new ZoneMover(self, replica, peers, decisions, connections, listener::wasHeard);
  }

  public Collection<OwnedZone> ownedZones() {
    return ownedZones.values();
  }

  /** Of every zone, whoever owns it. */
  public PendingApplications pendingApplications() {
    return pendingApplications;
  }

  /** Of a zone that it owns. */
  public List<RelayReport> describeRelays(Zone zone, long nowUs) {
    OwnedZone ownedZone = ownedZones.get(zone.name());
    return ownedZone == null ? List.of() : ownedZone.describeRelays(nowUs);
  }

  /** Whether a member of one of its zones may be alive, although the active relay hears nothing. */
  boolean mayStandbyHear(String source, Zone zone, long nowUs) {
    OwnedZone ownedZone = ownedZones.get(zone.name());
    return ownedZone != null && ownedZone.mayStandbyHear(source, nowUs);
  }

  /** By zone number. */
  public Map<Integer, RelaySession> relaySessions() {
    return relaySessions;
  }

  /** To the relay of a session, or zero if its zone has been given up. */
  public long roundTripUs(RelaySession relaySession) {
    OwnedZone ownedZone = ownedZones.get(relaySession.zone().name());
    return ownedZone == null ? 0 : ownedZone.roundTripUs();
  }

  /** To the farthest active relay, or zero. */
  public long longestRoundTripUs() {
    return relaySessions.values().stream().mapToLong(this::roundTripUs).max().orElse(0);
  }

  /**
   * Whether relays that serve at least half of the fleet have been heard since a monotonic time.
   */
  public boolean hasHeardHalfOfFleetSince(long sinceUs) {
    Roster roster = replica.catalog().rosters().latest();
    int heard =
        roster.zones().stream()
            .filter(
                zone ->
                    connections.of(zone.name()).stream()
                        .anyMatch(relay -> relay.heardAtUs() >= sinceUs))
            .mapToInt(Zone::size)
            .sum();
    return 2 * heard >= roster.sources();
  }

  public void send(RelaySession relaySession, Frame frame, TimeFix now) {
    OwnedZone ownedZone = ownedZones.get(relaySession.zone().name());
    if (ownedZone != null && ownedZone.relaySession() == relaySession) {
      if (frame instanceof Poll) {
        tellTime(ownedZone, now);
      }
      ownedZone.send(frame);
    }
  }

  public void onFrame(Link link, Frame frame, TimeFix now) {
    long nowUs = now.monotonicUs();
    RelayConnection connection = connections.on(link);
    if (connection == null) {
      if (frame instanceof RelayHello hello) {
        accept(new RelayConnection(link, hello, nowUs));
      } else {
        link.close();
      }
    } else if (frame instanceof RelayHeartbeat heartbeat) {
      unsettled |= !connection.hasSentStatus() || !connection.status().equals(heartbeat.status());
      connection.onHeartbeat(heartbeat, nowUs);
      connection.sendHeartbeat(now, health.trustsClock());
    } else if (frame instanceof RelayKeys keys) {
      connection.onKeys(keys.expiries());
    } else {
      OwnedZone ownedZone = ownedZones.get(connection.hello().zone());
      if (ownedZone != null && ownedZone.relays().contains(connection)) {
        containFailure(connection, () -> onOwnedZoneFrame(ownedZone, connection, frame, now));
      }
    }
  }

  public void onClosed(Link link) {
    RelayConnection connection = connections.on(link);
    if (connection != null) {
      connections.remove(connection);
      OwnedZone ownedZone = ownedZones.get(connection.hello().zone());
      if (ownedZone != null) {
        ownedZone.remove(connection);
        unsettled = true;
      }
    }
  }

  /** The zones, their owners or the settings may have changed. */
  public void onCatalogChanged() {
    unsettled = true;
  }

  public void onRetired(List<String> sources) {
    ownedZones.values().forEach(ownedZone -> ownedZone.forget(sources));
  }

  public void afterDeadline(long beatAtUs, TimeFix now) {
    ownedZones.values().forEach(ownedZone -> ownedZone.onDeadline(beatAtUs, now.monotonicUs()));
    mover.onQuiet(beatAtUs, now);
    unsettled = true;
  }

  /** Sends heartbeats, routes and assignments, and returns when to be called again. */
  public long poll(TimeFix now, Roster roster) {
    ownedZones.forEach((name, owned) -> owned.overdue().poll(name, replica.catalog(), now));
    long nowUs = now.monotonicUs();
    if (nowUs >= heartbeatAtUs) {
      heartbeatAtUs = nowUs + OWNER_HEARTBEAT_US;
      connections.all().stream().filter(relay -> isDead(relay, nowUs)).forEach(this::hangUp);
      sendHeartbeats(now);
      unsettled = true;
    }
    if ((unsettled || roster != assignedRoster) && isInCatalog()) {
      releaseZonesOfOthers();
      connections.zones().forEach(zone -> place(zone, now));
      assign(roster, nowUs);
      unsettled = false;
    }
    return Math.min(heartbeatAtUs, tellTimeAtBeat(now));
  }

  /** Whether long work is keeping the next poll from sending heartbeats. */
  public boolean areHeartbeatsLate(long nowUs) {
    return nowUs
        > Math.max(
            heartbeatAtUs + LivenessTimes.HEARTBEAT_SLACK_US,
            heartbeatsSentAtUs + OWNER_HEARTBEAT_US);
  }

  /** To the relays of its own zones. It may be called in the middle of any work. */
  public void sendHeartbeats(TimeFix now) {
    heartbeatsSentAtUs = now.monotonicUs();
    for (OwnedZone ownedZone : ownedZones.values()) {
      ownedZone.relays().forEach(relay -> relay.sendHeartbeat(now, health.trustsClock()));
    }
  }

  /** Returns when the next beat is. */
  private long tellTimeAtBeat(TimeFix now) {
    Timetable timetable = replica.catalog().settings().timetable();
    long beatUs = timetable.beatAtOrBefore(now.time().earliestUs());
    if (beatUs != lastBeatUs) {
      lastBeatUs = beatUs;
      ownedZones.values().forEach(ownedZone -> tellTime(ownedZone, now));
    }
    return now.monotonicAfter(timetable.beatAfter(beatUs));
  }

  /**
   * A relay whose clocks have stood still must learn of that before it collects an instant. A
   * heartbeat that is sent at the instant reaches it before it takes the instant to have passed.
   */
  private void tellTime(OwnedZone ownedZone, TimeFix now) {
    if (health.trustsClock()) {
      ownedZone.tellTime(now);
    }
  }

  private void accept(RelayConnection arrival) {
    RelayHello hello = arrival.hello();
    List<RelayConnection> others =
        connections.of(hello.zone()).stream()
            .filter(other -> other.hello().relay().equals(hello.relay()))
            .toList();
    // A link that the relay gave up during a partition may deliver its hello long afterwards.
    if (others.stream().anyMatch(other -> hello.precedes(other.hello()))) {
      arrival.link().close();
      return;
    }
    // A relay that lost power left its old link open.
    others.forEach(this::hangUp);
    if (connections.of(hello.zone()).size() < MAX_RELAYS_PER_ZONE) {
      connections.add(arrival);
    } else {
      arrival.link().close();
    }
  }

  private void containFailure(RelayConnection connection, Runnable handling) {
    try {
      handling.run();
    } catch (MalformedMessageException e) {
      // The link counts it. The session ends now, since the frame may have been half applied.
      hangUp(connection);
      throw e;
    } catch (RuntimeException e) {
      hangUp(connection);
      listener.onFailure("handling a frame of zone " + connection.hello().zone(), e);
    }
  }

  /** Those that a new owner is sent at first may have waited for as long as the zone had none. */
  private void onApplications(
      OwnedZone ownedZone, RelayConnection connection, RosterRequests requests, TimeFix now) {
    String zone = connection.hello().zone();
    Catalog catalog = replica.catalog();
    Zone roster = catalog.rosters().latest().zones().get(ownedZone.number());
    RosterRequests applications = requests.admitting(member -> keepsItsLabels(member, roster));
    RosterRequests toRecord = ownedZone.doubtRelabellings(applications, roster, now);
    Applications news =
        pendingApplications.addCrowd(
            pendingApplications.add(rosterUpdater.newsIn(zone, toRecord, now), now.monotonicUs()),
            rosterUpdater.unrecordableIn(zone, toRecord, now),
            toRecord.pins().keySet(),
            now.monotonicUs());
    if (!news.all().isEmpty() || news.crowd() != null) {
      peers.broadcast(news);
    }
    List<String> outdated = rosterUpdater.outdatedIn(zone, applications, now);
    if (!outdated.isEmpty()) {
      connection.link().send(new OutdatedApplications(outdated));
    }
    long servedForUs =
        now.monotonicUs() - Math.max(ownedZone.ownedSinceUs(), connection.arrivedAtUs());
    if (!health.isHealthy() || servedForUs < catalog.settings().timetable().beatUs()) {
      List<Member> standing =
          applications.joining().stream()
              .filter(member -> rosterUpdater.canRecord(member, zone, applications, now))
              .toList();
      ownedZone.overdue().add(standing, zone, catalog, now.monotonicUs());
    }
    if (health.isHealthy() && catalog.placement().owns(self, ownedZone.number())) {
      rosterUpdater.onApplications(zone, toRecord, now);
    }
  }

  /** Pins that came after a server's enrolment do not take it out of its queries. */
  private static boolean keepsItsLabels(Member applicant, Zone roster) {
    int position = roster.positionOf(applicant.id());
    return position >= 0 && roster.member(position).labels().equals(applicant.labels());
  }

  private void onOwnedZoneFrame(
      OwnedZone ownedZone, RelayConnection connection, Frame frame, TimeFix now) {
    long nowUs = now.monotonicUs();
    if (frame instanceof Digest digest) {
      connection.onStamp(digest.sentAtUs(), nowUs);
      RelaySession relaySession = ownedZone.sessionOf(connection, digest.session());
      if (relaySession != null) {
        Claims claims = ownedZone.read(relaySession, digest, nowUs);
        if (!ownedZone.overdue().mayBeLackingAt(digest.instantUs(), now)) {
          if (health.trustsClock()) {
            ownedZone.admit(claims, now).forEach(listener::onDigest);
          }
        }
      }
    } else if (frame instanceof Stamp stamp) {
      connection.echoNext(stamp.sentAtUs(), nowUs);
      if (health.trustsClock() && ownedZone.isActive(connection)) {
        ownedZone.onStamp(stamp.sentAtUs(), now).forEach(listener::onDigest);
      }
    } else if (frame instanceof AgentAddresses directory) {
      ownedZone.onDirectory(connection, directory, nowUs);
    } else if (frame instanceof RosterRequests applications) {
      Zone zone = replica.catalog().rosters().latest().zones().get(ownedZone.number());
      onApplications(
          ownedZone, connection, ownedZone.reconcile(connection, applications, zone, nowUs), now);
    } else if (frame instanceof GaugeStatistics statistics) {
      RelaySession relaySession = ownedZone.sessionOf(connection, statistics.session());
      if (relaySession != null) {
        listener.onGauges(relaySession, statistics);
      }
    } else if (frame instanceof Moves moves) {
      RelaySession relaySession = ownedZone.sessionOf(connection, moves.session());
      if (relaySession != null) {
        Moves checked = moves.checked(relaySession.zone().slots(), relaySession.metrics().size());
        List<Moves.OfSource> spikes =
            checked.sources().stream()
                .filter(move -> relaySession.zone().occupant(move.position()) != null)
                .filter(move -> move.spikeAt() != null && ownedZone.mayPassOnSpike(nowUs))
                .toList();
        listener.onMoves(relaySession, checked, spikes);
      }
    }
  }

  /** A relay speaks to its owner at every beat, and to any other coordinator more seldom. */
  private boolean isDead(RelayConnection relay, long nowUs) {
    long leaseUs = replica.catalog().settings().timetable().leaseUs();
    OwnedZone ownedZone = ownedZones.get(relay.hello().zone());
    return ownedZone == null
        ? nowUs - relay.heardAtUs() > MISSED_FRAMES * IDLE_HEARTBEAT_US
        : nowUs - Math.max(relay.heardAtUs(), ownedZone.ownedSinceUs()) > MISSED_FRAMES * leaseUs;
  }

  private boolean isInCatalog() {
    return health.isLoaded() && replica.catalog().placement().coordinator(self) != null;
  }

  private void releaseZonesOfOthers() {
    Placement placement = replica.catalog().placement();
    for (Iterator<OwnedZone> owned = ownedZones.values().iterator(); owned.hasNext(); ) {
      OwnedZone ownedZone = owned.next();
      if (!placement.owns(self, ownedZone.number())) {

        relaySessions.remove(ownedZone.number());
        owned.remove();
      }
    }
  }

  private void place(String name, TimeFix now) {
    Route route = mover.route(name, now);
    Zone zone = replica.catalog().rosters().zoneNamed(name);
    Route told = health.mayBeEvicted(now.monotonicUs()) ? route.withAllAsCandidates() : route;
    connections.of(name).forEach(relay -> relay.sendRouteIfNew(told));
    if (zone != null && replica.catalog().placement().owns(self, zone.number())) {
      connections.of(name).forEach(relay -> attach(relay, zone, now.monotonicUs()));
    } else if (zone != null && health.isHealthy()) {
      mover.maybeAdopt(zone, now);
    } else if (health.isHealthy()) {
      rosterUpdater.open(name);
    }
  }

  private void attach(RelayConnection relay, Zone zone, long nowUs) {
    OwnedZone ownedZone =
        ownedZones.computeIfAbsent(
            zone.name(),
            absent ->
                new OwnedZone(zone.number(), spreadUs, () -> ++sessions, keys, decisions, nowUs));
    if (relay.hasSentStatus() && !ownedZone.relays().contains(relay)) {
      ownedZone.add(relay);
    }
  }

  private void assign(Roster roster, long nowUs) {
    Catalog catalog = replica.catalog();
    assignedRoster = roster;
    for (OwnedZone ownedZone : ownedZones.values()) {
      Zone zone = roster.versionOf(catalog.rosters().latest().zones().get(ownedZone.number()));
      boolean isNews =
          ownedZone.assign(zone, roster.metrics(), catalog.settings().timetable(), nowUs);
      RelaySession relaySession = ownedZone.relaySession();
      if (relaySession == null) {
        relaySessions.remove(ownedZone.number());
      } else if (isNews) {
        relaySessions.put(ownedZone.number(), relaySession);
        listener.onSession(relaySession);
      }
    }
  }

  private void hangUp(RelayConnection connection) {
    connection.link().close();
    onClosed(connection.link());
  }
}
