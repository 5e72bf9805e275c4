package io.leeway.coordinator.zone;

import static io.leeway.protocol.time.LivenessTimes.IDLE_HEARTBEAT_US;
import static io.leeway.protocol.time.LivenessTimes.OWNER_HEARTBEAT_US;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Edit;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.Placement;
import io.leeway.catalog.state.Profiles;
import io.leeway.coordinator.cluster.Acknowledgements;
import io.leeway.coordinator.cluster.Decisions;
import io.leeway.coordinator.cluster.Health;
import io.leeway.coordinator.cluster.Health.Reach;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.evidence.Claims;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.frame.SurveyReply.RelayReport;
import io.leeway.coordinator.frame.ZoneAmendment;
import io.leeway.coordinator.membership.UnopenedList;
import io.leeway.coordinator.profile.FleetJobs;
import io.leeway.link.AgentAddresses;
import io.leeway.link.BudgetShares;
import io.leeway.link.Frame;
import io.leeway.link.GaugeStatistics;
import io.leeway.link.HeardProfiles;
import io.leeway.link.InputFailures;
import io.leeway.link.KinshipAsked;
import io.leeway.link.KinshipTold;
import io.leeway.link.Link;
import io.leeway.link.Moves;
import io.leeway.link.OverheardRuns;
import io.leeway.link.Poll;
import io.leeway.link.RelayHeartbeat;
import io.leeway.link.RelayHello;
import io.leeway.link.RelayKeys;
import io.leeway.link.Requirement;
import io.leeway.link.RequirementTold;
import io.leeway.link.Route;
import io.leeway.link.RunClaims;
import io.leeway.link.RunRecords;
import io.leeway.link.RunsTold;
import io.leeway.link.SoughtSources;
import io.leeway.link.Stamp;
import io.leeway.link.Twins;
import io.leeway.link.Unanswering;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.KeptOutliers;
import io.leeway.link.evidence.ReplaysTold;
import io.leeway.link.evidence.SeriesTold;
import io.leeway.link.evidence.StreakTold;
import io.leeway.model.membership.Pins;
import io.leeway.model.membership.RunClaim;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.datagram.BudgetShare;
import io.leeway.protocol.datagram.FailingInputs;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.MalformedMessageException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

    /** The zone is given in its latest version. */
    void onProfiles(Zone zone, HeardProfiles news);

    void onBudgetShare(BudgetShare use);

    /** A relay of a zone that the catalog lacks has told whom it hears. Peers have been told. */
    void onUnopenedList(UnopenedList list);

    void onSeriesTold(int zone, SeriesTold reply);

    void onStreakTold(StreakTold reply);

    void onReplaysTold(ReplaysTold replies);

    /** Whether any coordinator had a digest of the zone at the last deadline. */
    boolean wasHeard(Zone zone);
  }

  /** An owner of more zones looks at all of them only at a review, and not at each relay's news. */
  private static final int FEW_ZONES = 50;

  private final String self;
  private final long spreadUs;
  private final CatalogReplica replica;

  private final Peers peers;
  private final Health health;
  private final Decisions decisions;
  private final Acknowledgements acknowledgements;
  private final RelayRequirements requirements;
  private final RosterUpdater rosterUpdater;
  private final Listener listener;
  private final RelayConnections connections = new RelayConnections();
  private final ListedSources listed = new ListedSources();
  private final FleetJobs jobs = new FleetJobs();

  /** What the relays are to be told of the commands that have been applied since the last poll. */
  private final Queue<Consumer<TimeFix>> untold = new ArrayDeque<>();

  /** What they are to be told of each revision's claims, once its roster has been settled. */
  private final NavigableMap<Long, Consumer<TimeFix>> unsettledNews = new TreeMap<>();

  private final ZoneMover mover;
  private final StandIns standIns;
  private final WitnessAsker witnesses;
  private final UnopenedRelays unopened;
  private final SortedMap<String, OwnedZone> ownedZones = new TreeMap<>();
  private final SortedMap<Integer, RelaySession> relaySessions = new TreeMap<>();

  private long heartbeatAtUs = Long.MIN_VALUE;
  private long heartbeatsSentAtUs = Long.MIN_VALUE;
  private long reviewAtUs = Long.MIN_VALUE;
  private long lastBeatUs = Long.MIN_VALUE;
  private Roster assignedRoster = Roster.EMPTY;
  private boolean unsettled;
  private boolean hasAssigned;

  /** The zones that are to be placed again, unless all are. */
  private final Set<String> unsettledZones = new LinkedHashSet<>();

  private boolean hasToldOfDoubt;
  private long sessions;

  public RelayManager(
      String self,
      long spreadUs,
      CatalogReplica replica,
      Peers peers,
      Health health,
      Decisions decisions,
      Acknowledgements acknowledgements,
      RosterUpdater rosterUpdater,
      Listener listener) {
    this.self = self;
    this.spreadUs = spreadUs;
    this.replica = replica;

    this.peers = peers;
    this.health = health;
    this.decisions = decisions;
    this.acknowledgements = acknowledgements;
    this.requirements = new RelayRequirements(self, replica, health, acknowledgements, connections);
    this.rosterUpdater = rosterUpdater;
    this.listener = listener;
    this.mover = new ZoneMover(self, replica, peers, decisions, connections, listener::wasHeard);
    this.witnesses = new WitnessAsker(replica, connections);
    this.unopened = new UnopenedRelays(replica, connections);
    this.standIns = new StandIns(self, replica, health, decisions, connections, listener::wasHeard);
  }

  public Collection<OwnedZone> ownedZones() {
    return ownedZones.values();
  }

  public WitnessAsker witnesses() {
    return witnesses;
  }

  /** Returns who serves zones for owners that are out of reach, by zone number. */
  public Map<Integer, String> standIns() {
    return standIns.byZone();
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

  /** Returns whether a member of one of its zones was in the active relay's latest digest. */
  public boolean isPresent(Zone zone, String source) {
    OwnedZone ownedZone = ownedZones.get(zone.name());
    return ownedZone != null && ownedZone.isPresent(source);
  }

  /** Returns the positions of the sources in a zone's last digest. They must not be changed. */
  public BitSet presentIn(Zone zone) {
    OwnedZone ownedZone = ownedZones.get(zone.name());
    return ownedZone == null ? new BitSet() : ownedZone.present();
  }

  /** Returns what the relays of a zone say of the failing inputs of its own members. */
  public Stream<FailingInputs> failingInputsOf(Zone zone) {
    return connections.of(zone.name()).stream()
        .flatMap(relay -> relay.failingInputs().stream())
        .filter(failing -> zone.positionOf(failing.source()) >= 0);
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

  /** Returns whether any zone's relay has been heard since a monotonic time. */
  public boolean hasHeardARelaySince(long sinceUs) {
    return replica.catalog().rosters().latest().zones().stream()
        .flatMap(zone -> connections.of(zone.name()).stream())
        .anyMatch(relay -> relay.heardAtUs() >= sinceUs);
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
        accept(new RelayConnection(link, hello, health::recentStep, nowUs));
      } else {
        link.close();
      }
    } else if (frame instanceof RelayHeartbeat heartbeat) {
      if (!connection.hasSentStatus() || !connection.status().equals(heartbeat.status())) {
        unsettledZones.add(connection.hello().zone());
      }
      connection.onHeartbeat(heartbeat, nowUs);
      connection.sendHeartbeat(now, health.trustsClock());
    } else if (frame instanceof Requirement taken) {
      requirements.onTaken(connection, taken);
    } else if (frame instanceof RelayKeys keys) {
      connection.onKeys(keys.expiries());
    } else if (frame instanceof RequirementTold reply) {
      witnesses.onReply(connection, reply);
    } else if (frame instanceof RunsTold reply) {
      UnopenedList list = unopened.onReply(connection, reply, now);
      if (list != null && health.trustsClock()) {
        peers.broadcast(list);
        listener.onUnopenedList(list);
      }
    } else if (frame instanceof InputFailures failures) {
      connection.onFailingInputs(failures.sources());
    } else {
      OwnedZone ownedZone = ownedZones.get(connection.hello().zone());
      if (ownedZone != null && ownedZone.relays().contains(connection)) {
        containFailure(connection, () -> onOwnedZoneFrame(ownedZone, connection, frame, now));
      }
    }
  }

  /**
   * Returns the task that applies a digest, which must be the link's next frame to be handled. It
   * returns null if the digest is of no session.
   */
  @Nullable EarlyRead readEarly(Link link, Digest digest, long nowUs) {
    RelayConnection connection = connections.on(link);
    OwnedZone ownedZone = connection == null ? null : ownedZones.get(connection.hello().zone());
    if (connection == null || ownedZone == null) {
      return null;
    }
    RelaySession relaySession = ownedZone.sessionOf(connection, digest.session());
    return relaySession == null
        ? null
        : ownedZone.readEarly(relaySession, confined(digest, connection, ownedZone), nowUs);
  }

  public void onClosed(Link link) {
    RelayConnection connection = connections.on(link);
    if (connection != null) {
      connections.remove(connection);
      OwnedZone ownedZone = ownedZones.get(connection.hello().zone());
      if (ownedZone != null) {
        ownedZone.remove(connection);
        unsettledZones.add(connection.hello().zone());
      }
    }
  }

  /** The zones, their owners or the settings may have changed. */
  public void onCatalogChanged() {
    unsettled = true;
  }

  /** One zone has been opened or pinned, or has another owner or successor. */
  public void onZoneChanged(String name) {
    if (!connections.of(name).isEmpty() || ownedZones.containsKey(name)) {
      unsettledZones.add(name);
    }
  }

  /** A command to retire these sources as of a time has been applied. */
  public void onRetired(List<String> sources, long atUs) {
    List<String> unenrolled =
        sources.stream().filter(id -> !replica.catalog().rosters().isEnrolled(id)).toList();
    for (OwnedZone ownedZone : thatMayKnowAnyOf(unenrolled)) {
      List<String> gone = new ArrayList<>(unenrolled);
      gone.removeIf(id -> !ownedZone.mayKnow(id, latest(ownedZone)));
      if (!gone.isEmpty()) {
        ownedZone.forget(gone);
        untold.add(
            now -> {
              tellOfRetirements(ownedZone, gone, atUs, now);
              tellAgainOnceAcknowledged(ownedZone, gone, atUs, now);
            });
      }
    }
  }

  /** Most retirements are of other owners' zones, and must not cost a look at each of these. */
  private Collection<OwnedZone> thatMayKnowAnyOf(List<String> sources) {
    if (sources.stream().anyMatch(listed::includes)) {
      return ownedZones.values();
    }
    Roster latest = replica.catalog().rosters().latest();
    return Arrays.stream(latest.zonesUnlike(assignedRoster))
        .filter(relaySessions::containsKey)
        .mapToObj(latest::zone)
        .map(zone -> zone == null ? null : ownedZones.get(zone.name()))
        .filter(Objects::nonNull)
        .toList();
  }

  private void tellOfRetirements(OwnedZone ownedZone, List<String> gone, long atUs, TimeFix now) {
    ownedZone.sendToAll(rosterUpdater.describeRetirements(latest(ownedZone), gone, atUs, now));
  }

  /** The end of a record is held until then, and a standby makes no claim that would get it. */
  private void tellAgainOnceAcknowledged(
      OwnedZone ownedZone, List<String> gone, long atUs, TimeFix now) {
    List<String> held = gone.stream().filter(rosterUpdater::isHeld).toList();
    if (held.isEmpty() || !ownedZones.containsValue(ownedZone)) {
      return;
    }
    Consumer<TimeFix> again =
        later -> {
          List<String> free = held.stream().filter(id -> !rosterUpdater.isHeld(id)).toList();
          if (!free.isEmpty()) {
            tellOfRetirements(ownedZone, free, atUs, later);
          }
          tellAgainOnceAcknowledged(ownedZone, held, atUs, later);
        };
    acknowledgements.await(
        held.stream().map(Edit::ofSource).toList(), now.monotonicUs(), isOver -> untold.add(again));
  }

  /** Some claims have been applied. */
  public void onRecorded(FleetChange.RecordRuns command) {
    OwnedZone ownedZone = ownedZones.get(command.zone());
    if (ownedZone != null) {
      ownedZone.forget(
          command.claims().stream()
              .filter(RunClaim::leaving)
              .map(claim -> claim.member().id())
              .filter(id -> !replica.catalog().rosters().isEnrolled(id))
              .toList());
      unsettledNews.put(
          replica.catalog().revision(),
          now -> answerOnceAcknowledged(ownedZone, command.claims(), now));
    }
  }

  /** It waits however long that takes, since a standby repeats no claim. */
  private void answerOnceAcknowledged(OwnedZone ownedZone, List<RunClaim> claims, TimeFix now) {
    acknowledgements.await(
        claims.stream().map(claim -> Edit.ofSource(claim.member().id())).toList(),
        now.monotonicUs(),
        isOver ->
            untold.add(
                later -> {
                  if (isOver) {
                    ownedZone.sendToAll(rosterUpdater.answer(latest(ownedZone), claims, later));
                  } else if (ownedZones.containsValue(ownedZone)) {
                    answerOnceAcknowledged(ownedZone, claims, later);
                  }
                }));
  }

  /**
   * Tells a zone's relays that these servers are not new, though this catalog had not known them.
   */
  public void onRestored(FleetChange.RestoreZone restore) {
    onRecordsReplaced();
    RunRecords news = RunRecords.ofRestored(restore.sources().stream().map(Member::id).toList());
    ownedZones.values().stream()
        .filter(ownedZone -> latest(ownedZone).name().equals(restore.zone()))
        .forEach(ownedZone -> untold.add(now -> ownedZone.sendToAll(news)));
  }

  /** Any record may have changed, as it does in a restore. */
  public void onRecordsReplaced() {
    ownedZones.values().forEach(OwnedZone::onRecordsReplaced);
  }

  public void afterDeadline(long beatAtUs, TimeFix now) {
    ownedZones.values().forEach(ownedZone -> ownedZone.onDeadline(beatAtUs, now.monotonicUs()));
    ownedZones.values().forEach(ownedZone -> shareRecords(ownedZone, true));
    ownedZones.values().forEach(ownedZone -> vouchForPartners(ownedZone, now.monotonicUs()));
    ownedZones.values().stream().filter(this::mayPropose).forEach(this::recordPins);
    if (health.mayWrite()) {
      mover.onQuiet(beatAtUs, now);
    }
    unsettled = true;
  }

  /** Tells every coordinator who has joined and left its zones without the catalog. */
  public void amendZones(TimeFix now) {
    if (!health.trustsClock()) {
      return;
    }
    ZoneAmender.Seats seats = new ZoneAmender.Seats();
    for (OwnedZone ownedZone : ownedZones.values()) {
      Zone zone = latest(ownedZone);
      Pins pins = ownedZone.pins();
      ZoneAmendment news =
          ownedZone
              .amender()
              .afterBeat(
                  replica.catalog(),
                  ownedZone.relaySession() != null && health.mayWrite(),
                  seats,
                  claim ->
                      (pins == null || pins.allows(claim.member()))
                          && rosterUpdater.wouldRecord(zone, claim, now),
                  now);
      List<RunClaim> orphans = ownedZone.amender().orphans();
      if (!orphans.isEmpty() && mayPropose(ownedZone)) {
        rosterUpdater.propose(zone, orphans, now);
      }
      if (news != null) {
        news.applyTo(replica.catalog().rosters().amendments(), self);
        peers.broadcast(news);
      }
    }
  }

  /** Returns what a peer on a new link needs to know of its zones. */
  public Stream<ZoneAmendment> greeting() {
    return ownedZones.values().stream()
        .flatMap(ownedZone -> ownedZone.amender().greeting(replica.catalog()));
  }

  /** Sends heartbeats, routes and assignments, and returns when to be called again. */
  public long poll(TimeFix now, Roster roster) {
    while (!unsettledNews.isEmpty()
        && replica.catalog().rosters().isSettledUpTo(unsettledNews.firstKey())) {
      unsettledNews.pollFirstEntry().getValue().accept(now);
    }
    for (int left = untold.size(); left > 0; left--) {
      untold.remove().accept(now);
    }
    long nowUs = now.monotonicUs();
    Timetable timetable = replica.catalog().settings().timetable();
    long beatUs = timetable.beatAtOrBefore(now.time().earliestUs());
    if (nowUs >= heartbeatAtUs || beatUs != lastBeatUs) {
      lastBeatUs = beatUs;
      heartbeatAtUs = nowUs + OWNER_HEARTBEAT_US;
      sendHeartbeats(now);
    }
    boolean isReviewDue = nowUs >= reviewAtUs;
    if (isReviewDue) {
      reviewAtUs = nowUs + LivenessTimes.ZONE_REVIEW_US;
      review(nowUs);
    }
    unsettled |= standIns.followPeers(nowUs);
    if ((isReviewDue || unsettled || !unsettledZones.isEmpty() || roster != assignedRoster)
        && isInCatalog()) {
      standIns.update();
      releaseZonesOfOthers();
      List<String> addresses = mover.addresses();
      (unsettled ? connections.zones() : List.copyOf(unsettledZones))
          .forEach(zone -> place(zone, addresses, now));
      if (hasTrueRoster(roster, beatUs)) {
        boolean isOfAll =
            isReviewDue || unsettled || roster != assignedRoster || ownedZones.size() <= FEW_ZONES;
        assign(
            isOfAll
                ? ownedZones.values()
                : unsettledZones.stream().map(ownedZones::get).filter(Objects::nonNull).toList(),
            roster,
            nowUs);
      }
      unsettled = false;
      unsettledZones.clear();
    }
    return Math.min(
        Math.min(Math.min(heartbeatAtUs, reviewAtUs), requirements.poll(nowUs)),
        now.monotonicAfter(timetable.beatAfter(beatUs)));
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
      ownedZone.sendHeartbeats(now, health.trustsClock());
    }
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
      witnesses.ask(arrival);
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

  private void onClaims(
      OwnedZone ownedZone, RelayConnection from, List<RunClaim> claims, TimeFix now) {
    // With no query, an amendment would be work for every coordinator and would help no answer.
    ownedZone
        .amender()
        .onClaims(
            claims,
            replica.catalog(),
            !replica.catalog().queries().isEmpty()
                && health.mayAnswerFor(Reach.SILENT_ZONES)
                && health.lacksQuorum(now.monotonicUs()));
    if (mayPropose(ownedZone) && recordPins(ownedZone)) {
      List<RunClaim> news = rosterUpdater.withoutProposed(claims);
      from.link().send(rosterUpdater.answer(latest(ownedZone), news, now));
      rosterUpdater.propose(latest(ownedZone), news, now);
    } else if (health.mayVouch() && !health.mayWrite()) {
      // A standby tells each new session of runs that it once heard, which would stay missing.
      List<RunClaim> staying = claims.stream().filter(claim -> !claim.leaving()).toList();
      List<RunRecords.Ending> endings =
          rosterUpdater.answer(latest(ownedZone), staying, now).endings();
      if (!endings.isEmpty()) {
        from.link().send(new RunRecords(false, List.of(), endings, List.of()));
      }
    }
  }

  private boolean mayPropose(OwnedZone ownedZone) {
    return health.mayAcknowledge() && replica.catalog().placement().owns(self, ownedZone.number());
  }

  /** Returns whether the catalog has the pins of the active relay, and proposes them if not. */
  private boolean recordPins(OwnedZone ownedZone) {
    Pins pins = ownedZone.pins();
    return pins == null || rosterUpdater.recordPins(latest(ownedZone), pins);
  }

  private void shareRecords(OwnedZone ownedZone, boolean isBeatOver) {
    ownedZone.releaseRecords(ids -> rosterUpdater.describeReleased(latest(ownedZone), ids));
    ownedZone.shareRecords(() -> rosterUpdater.describeAll(latest(ownedZone)), isBeatOver);
  }

  /** Returns a digest whose list has only the labels that its relay's certificate allows. */
  private Digest confined(Digest digest, RelayConnection from, OwnedZone ownedZone) {
    Pins pins = digest.undescribed().isEmpty() ? null : from.link().pins();
    return pins == null
        ? digest
        : digest.withUndescribed(digest.undescribed().confinedTo(pins, latest(ownedZone)));
  }

  private Zone latest(OwnedZone ownedZone) {
    return replica.catalog().rosters().latest().zones().get(ownedZone.number());
  }

  private void onOwnedZoneFrame(
      OwnedZone ownedZone, RelayConnection connection, Frame frame, TimeFix now) {
    long nowUs = now.monotonicUs();
    if (frame instanceof Digest digest) {
      connection.onStamp(digest.sentAtUs(), nowUs);
      RelaySession relaySession = ownedZone.sessionOf(connection, digest.session());
      if (relaySession != null) {
        Claims claims =
            ownedZone.read(relaySession, confined(digest, connection, ownedZone), nowUs);
        if (digest.undescribed().extent() != UndescribedRuns.Extent.UNGREETED
            && health.trustsClock()) {
          ownedZone.admit(claims, now).forEach(listener::onDigest);
        }
      }
    } else if (frame instanceof Stamp stamp) {
      long arrivedAtUs = Math.min(nowUs, connection.link().stampArrivedAtUs());
      connection.echoNext(stamp.sentAtUs(), arrivedAtUs);
      if (health.trustsClock() && ownedZone.isActive(connection)) {
        TimeFix arrival = new TimeFix(arrivedAtUs, now.at(arrivedAtUs));
        ownedZone.onStamp(stamp.sentAtUs(), arrival).forEach(listener::onDigest);
      }
    } else if (frame instanceof AgentAddresses directory) {
      ownedZone.onDirectory(connection, directory, nowUs);
    } else if (frame instanceof Unanswering unanswering) {
      ownedZone.onUnanswering(connection, unanswering, nowUs);
    } else if (frame instanceof HeardProfiles news && ownedZone.isActive(connection)) {
      listener.onProfiles(replica.catalog().rosters().amended(latest(ownedZone)), news);
    } else if (frame instanceof BudgetShares shares) {
      shares.fullest().stream()
          .filter(use -> latest(ownedZone).positionOf(use.source()) >= 0)
          .forEach(listener::onBudgetShare);
    } else if (frame instanceof KinshipAsked asked) {
      Profiles profiles = replica.catalog().profiles();
      connection.link().send(new KinshipTold(jobs.replyTo(asked.request(), profiles, nowUs)));
    } else if (frame instanceof Twins twins) {
      ownedZone.onTwins(connection, twins);
    } else if (frame instanceof RunClaims claims) {
      onClaims(ownedZone, connection, claims.claims(), now);
    } else if (frame instanceof OverheardRuns runs) {
      ownedZone.onOverheard(connection, rosterUpdater.withoutEnded(runs, now), nowUs);
    } else if (frame instanceof KeptOutliers kept) {
      ownedZone.onKeptOutliers(connection, kept, replica.catalog());
    } else if (frame instanceof SoughtSources found) {
      ownedZone.onFound(connection, found, nowUs);
    } else if (frame instanceof SeriesTold reply) {
      RelaySession relaySession = ownedZone.sessionOf(connection, reply.session());
      if (relaySession != null) {
        listener.onSeriesTold(relaySession.zone().number(), reply);
      }
    } else if (frame instanceof StreakTold reply) {
      RelaySession relaySession = ownedZone.sessionOf(connection, reply.session());
      if (relaySession != null && relaySession.zone().number() == reply.streak().request().zone()) {
        listener.onStreakTold(reply);
      }
    } else if (frame instanceof ReplaysTold replies) {
      RelaySession relaySession = ownedZone.sessionOf(connection, replies.session());
      if (relaySession != null && replies.isAllOfZone(relaySession.zone().number())) {
        listener.onReplaysTold(replies);
      }
    } else if (frame instanceof GaugeStatistics statistics) {
      RelaySession relaySession = ownedZone.sessionOf(connection, statistics.session());
      if (relaySession != null) {
        listener.onGauges(relaySession, statistics);
      }
    } else if (frame instanceof Moves moves) {
      RelaySession relaySession = ownedZone.sessionOf(connection, moves.session());
      if (relaySession != null) {
        Moves checked = moves.checked(relaySession.slots(), relaySession.metrics().size());
        List<Moves.OfSource> spikes =
            checked.sources().stream()
                .filter(move -> relaySession.hasAgreedOccupant(move.position()))
                .filter(move -> move.spikeAt() != null && ownedZone.mayPassOnSpike(nowUs))
                .toList();
        listener.onMoves(relaySession, checked, spikes);
      }
    }
  }

  /** Finds what only the passing of time can change. A zone without complaints has nothing. */
  private void review(long nowUs) {
    unsettled |= hasToldOfDoubt || health.mayBeEvicted(nowUs);
    hasToldOfDoubt = false;
    if (isInCatalog()) {
      unopened.maybeAsk(nowUs);
    }
    for (RelayConnection relay : connections.all()) {
      requirements.greet(relay);
      if (isDead(relay, nowUs)) {
        hangUp(relay);
      } else if (relay.lacksACoordinator()) {
        unsettledZones.add(relay.hello().zone());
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
      if (!placement.serves(self, ownedZone.number())) {
        relaySessions.remove(ownedZone.number());
        ownedZone.forgetAll();
        owned.remove();
      }
    }
  }

  private void place(String name, List<String> addresses, TimeFix now) {
    Route route = mover.route(name, addresses, standIns, now);
    Zone zone = replica.catalog().rosters().zoneNamed(name);
    Route told =
        health.mayBeEvicted(now.monotonicUs())
            ? route.inDoubt(name.hashCode() + now.monotonicUs() / IDLE_HEARTBEAT_US)
            : route;
    hasToldOfDoubt |= told.isInDoubt();
    connections.of(name).forEach(relay -> relay.sendRouteIfNew(told));
    if (zone != null && replica.catalog().placement().owns(self, zone.number())) {
      connections.of(name).forEach(relay -> attach(relay, zone, now.monotonicUs()));
    } else if (zone != null && replica.catalog().placement().serves(self, zone.number())) {
      connections.of(name).stream()
          .filter(RelayConnection::hasLostItsOwner)
          .forEach(relay -> attach(relay, zone, now.monotonicUs()));
    } else if (zone != null && health.mayWrite()) {
      mover.maybeAdopt(zone, now);
    } else if (health.mayWrite()) {
      rosterUpdater.open(name);
    }
  }

  private void attach(RelayConnection relay, Zone zone, long nowUs) {
    OwnedZone ownedZone =
        ownedZones.computeIfAbsent(
            zone.name(),
            absent ->
                new OwnedZone(
                    zone.number(),
                    spreadUs,
                    () -> ++sessions,
                    rosterUpdater::wasRetired,
                    member -> rosterUpdater.hasLeftUnrecorded(member, zone.number()),
                    listed,
                    decisions,
                    nowUs));
    if (relay.hasSentStatus() && !ownedZone.relays().contains(relay)) {
      ownedZone.add(relay);
    }
  }

  /**
   * A coordinator begins its first beat before it has read the catalog. A relay that was sent that
   * beat's roster would forget its servers' last values, and then take the servers for new ones.
   */
  private boolean hasTrueRoster(Roster roster, long beatUs) {
    if (!hasAssigned && health.hasLoaded()) {
      Roster due = replica.catalog().rosters().settledAt(beatUs);
      hasAssigned = due == null || roster.revision() >= due.version();
    }
    return hasAssigned;
  }

  private void assign(Collection<OwnedZone> zones, Roster roster, long nowUs) {
    Catalog catalog = replica.catalog();
    assignedRoster = roster;
    for (OwnedZone ownedZone : zones) {
      Zone zone = roster.versionOf(catalog.rosters().latest().zones().get(ownedZone.number()));
      shareRecords(ownedZone, false);
      boolean isNews =
          ownedZone.assign(
              zone,
              () -> rosterUpdater.describeAll(latest(ownedZone)),
              roster.metrics(),
              catalog.settings().timetable(),
              nowUs);
      vouchForPartners(ownedZone, nowUs);
      RelaySession relaySession = ownedZone.relaySession();
      if (relaySession == null) {
        relaySessions.remove(ownedZone.number());
      } else if (isNews) {
        relaySessions.put(ownedZone.number(), relaySession);
        listener.onSession(relaySession);
      }
    }
  }

  private void vouchForPartners(OwnedZone ownedZone, long nowUs) {
    ownedZone.vouchForPartners(
        () -> replica.catalog().knownRelays().of(latest(ownedZone).name()), nowUs);
  }

  private void hangUp(RelayConnection connection) {
    connection.link().close();
    onClosed(connection.link());
  }
}
