package io.leeway.coordinator;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Command.Announce;
import io.leeway.catalog.state.Command.DeclareHeap;
import io.leeway.catalog.state.Command.DeleteQuery;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.catalog.state.Command.Refuse;
import io.leeway.catalog.state.Command.RestoreQueries;
import io.leeway.catalog.state.Command.Retire;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.Placement;
import io.leeway.catalog.state.RosterHistory;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.admission.Admission;
import io.leeway.coordinator.admission.Capacity;
import io.leeway.coordinator.admission.QueryBudget;
import io.leeway.coordinator.allocation.Planner;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.cluster.Decisions;
import io.leeway.coordinator.cluster.Failover;
import io.leeway.coordinator.cluster.Health;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.coordinator.estimate.EstimateContext;
import io.leeway.coordinator.estimate.Estimator;
import io.leeway.coordinator.evaluation.Retries;
import io.leeway.coordinator.evidence.OutlierRegistry;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.evidence.Tallies;
import io.leeway.coordinator.evidence.Workers;
import io.leeway.coordinator.explain.StatisticsRequests;
import io.leeway.coordinator.expression.ExpressionPlanner;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.frame.AnswerCounts;
import io.leeway.coordinator.frame.DarkZones;
import io.leeway.coordinator.frame.Feedback;
import io.leeway.coordinator.frame.PeerHeartbeat;
import io.leeway.coordinator.frame.PeerMoves;
import io.leeway.coordinator.frame.Refresh;
import io.leeway.coordinator.frame.StatisticsReply;
import io.leeway.coordinator.frame.StatisticsRequest;
import io.leeway.coordinator.frame.Subscription;
import io.leeway.coordinator.frame.SurveyReply;
import io.leeway.coordinator.frame.SurveyRequest;
import io.leeway.coordinator.notice.CatalogConfirmations;
import io.leeway.coordinator.notice.NoticedSpike;
import io.leeway.coordinator.notice.SpikeNotifier;
import io.leeway.coordinator.round.RoundContext;
import io.leeway.coordinator.round.Rounds;
import io.leeway.coordinator.share.AnsweredQueries;
import io.leeway.coordinator.share.Sharing;
import io.leeway.coordinator.share.Subscribers;
import io.leeway.coordinator.survey.Surveyor;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.coordinator.zone.RelayManager;
import io.leeway.coordinator.zone.RosterUpdater;
import io.leeway.coordinator.zone.SilenceRetirer;
import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.link.Moves;
import io.leeway.link.PeerHello;
import io.leeway.link.Spike;
import io.leeway.link.evidence.Digest;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.PlanningTimes;
import io.leeway.protocol.time.StateMachine;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.time.WallClock;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Owns some zones, allocates their filters, and answers queries. It keeps nothing on disk: what
 * must last is in the catalog, and the rest is told again by the relays.
 *
 * <p>Each beat has two halves. Until the deadline it turns evidence into answers ({@link Rounds}).
 * After it come the things that could cost an answer at any other time: moving zones, replacing
 * relays, and changing filters ({@link Planner}). Clients deal with its {@link CoordinatorApi}.
 */
public final class Coordinator implements StateMachine, Link.Listener {

  private final CoordinatorConfig config;
  private final Clock clock;
  private final FailureListener failures;
  private final WallClock wallClock;
  private final CatalogReplica replica;
  private final Peers peers;
  private final Health health;
  private final Decisions decisions;
  private final Failover failover;
  private final SilenceRetirer silenceRetirer;
  private final RelayManager relayManager;
  private final BusyHeartbeats busyHeartbeats;
  private final QueryBudget budget;
  private final TermRegistry registry;
  private final LatestAnswers latestAnswers;
  private final Sharing sharing;
  private final Rounds rounds;
  private final OutlierRegistry outliers = new OutlierRegistry();
  private final Retries retries;
  private final LeaseChangeTimer leaseChangeTimer;
  private final MaintenanceTimer maintenanceTimer;
  private final SpikeNotifier spikeNotifier;
  private final CatalogConfirmations confirmations;
  private final Planner planner;
  private final ExpressionPlanner expressionPlanner;
  private final Estimator estimator;
  private final StatisticsRequests statisticsRequests;
  private final Surveyor surveyor;
  private final CoordinatorApi coordinatorApi;
  private long maintainedBeatUs = Long.MIN_VALUE;

  public Coordinator(
      CoordinatorConfig config,
      Clock clock,
      RandomGenerator random,
      Link.Dialer dialer,
      CatalogLog log,
      AnswerListener answerListener,
      FailureListener failures) {
    Wiring wiring = new Wiring();
    Announce announcement = new Announce(config.id(), config.address(), config.httpAddress());
    this.config = config;
    this.clock = clock;
    this.failures = failures;
    this.wallClock = new WallClock(clock, config.clockError());
    this.replica = new CatalogReplica(log, clock, random, wiring);
    this.peers = new Peers(config.id(), dialer);
    this.health = new Health(clock, replica, peers, wallClock);
    this.decisions = new Decisions(config.id(), replica);
    this.failover = new Failover(announcement, replica, peers, health, decisions);
    this.silenceRetirer = new SilenceRetirer(config.id(), replica, decisions);
    this.relayManager =
        new RelayManager(
            config.id(),
            config.spreadUs(),
            replica,
            peers,
            health,
            decisions,
            new RosterUpdater(replica, clock.monotonicUs()),
            wiring);
    this.busyHeartbeats = new BusyHeartbeats(clock, wallClock, peers, health, relayManager);
    this.budget = new QueryBudget(capacity(), replica.scanner(), busyHeartbeats);
    this.registry = new TermRegistry(budget, replica.scanner());
    this.estimator = new Estimator(wiring, registry, answerListener);
    this.latestAnswers = new LatestAnswers(estimator, clock);
    this.sharing =
        new Sharing(
            config.id(),
            config.answering(),
            peers,
            registry,
            latestAnswers,
            answerListener,
            wiring::answerTimes);
    this.retries = new Retries(latestAnswers);
    this.rounds = new Rounds(wiring, registry, latestAnswers);
    this.leaseChangeTimer = new LeaseChangeTimer(replica);
    this.maintenanceTimer = new MaintenanceTimer(replica);
    this.confirmations = new CatalogConfirmations(replica, wallClock);
    this.spikeNotifier = new SpikeNotifier(registry, answerListener);
    this.planner = new Planner(config.allocator(), registry, failures, busyHeartbeats);
    this.expressionPlanner = new ExpressionPlanner(registry, relayManager::send, busyHeartbeats);
    this.statisticsRequests = new StatisticsRequests(wiring, peers, random);
    this.surveyor = new Surveyor(config.id(), config.keys(), replica, peers, health, relayManager);
    this.coordinatorApi =
        new CoordinatorApi(
            config.id(),
            wallClock,
            replica,
            new Admission(replica, budget),
            peers,
            health,
            relayManager,
            registry,
            latestAnswers,
            sharing,
            rounds,
            statisticsRequests,
            surveyor,
            silenceRetirer);
  }

  public CoordinatorApi coordinatorApi() {
    return coordinatorApi;
  }

  public CatalogLog.Listener logListener() {
    return replica;
  }

  @Override
  public void onFrame(Link link, Frame frame) {
    TimeFix now = wallClock.read();
    String peer = peers.senderOn(link);
    if (peer == null) {
      if (frame instanceof PeerHello hello) {
        peers.onHello(link, hello);
      } else {
        relayManager.onFrame(link, frame, now);
      }
    } else if (frame instanceof PeerHeartbeat heartbeat) {
      // After a step our time interval is so wide that it overlaps every peer's, and agreement
      // would prove nothing. So compare the wall clock alone.
      peers.onHeartbeat(peer, heartbeat, wallClock.wallClockOnly());
    } else if (frame instanceof Partial partial) {
      rounds.onPartial(peer, partial, now);
    } else if (frame instanceof Feedback feedback) {
      rounds.onFeedback(feedback);
    } else if (frame instanceof Subscription subscription) {
      sharing.subscribers().onSubscription(peer, subscription, rounds::ownPartials);
      estimator.onSubscribed(subscription.added());
    } else if (frame instanceof AnswerCounts counts) {
      sharing.counts().onCounts(peer, counts);
    } else if (frame instanceof DarkZones dark) {
      rounds.onDarkZones(dark);
    } else if (frame instanceof Refresh refresh) {
      rounds.onRefresh(refresh, now);
    } else if (frame instanceof PeerMoves moves) {
      onceMembersAreKnown(moves.spikes(), () -> notice(moves.spikes()));
      estimator.onPeerMoves(peer, moves, now);
    } else if (frame instanceof StatisticsRequest request) {
      statisticsRequests.onRequest(peer, request, rounds.rosterInFocus(now), now);
    } else if (frame instanceof StatisticsReply reply) {
      statisticsRequests.onReply(peer, reply);
    } else if (frame instanceof SurveyRequest request) {
      surveyor.onRequest(peer, request, now.monotonicUs());
    } else if (frame instanceof SurveyReply reply) {
      surveyor.onReply(peer, reply);
    }
    busyHeartbeats.onStep();
  }

  @Override
  public void onClosed(Link link) {
    peers.onClosed(link);
    relayManager.onClosed(link);
  }

  @Override
  public long poll() {
    TimeFix now = wallClock.read();
    busyHeartbeats.onPoll(now.monotonicUs());
    long nextUs = health.poll(now);
    nextUs =
        Math.min(nextUs, peers.poll(now, health.mayKeepZones(now.monotonicUs()), this::greeting));
    updateSubscription(now);
    nextUs = Math.min(nextUs, rounds.poll(now));
    nextUs = Math.min(nextUs, sharing.poll(now));
    maybeDoMaintenance(now);
    failover.poll(now.monotonicUs());
    decisions.noteProblem(coordinatorApi.problem());
    Roster roster = rounds.rosterInFocus(now);
    nextUs = Math.min(nextUs, relayManager.poll(now, roster));
    nextUs =
        Math.min(
            nextUs,
            expressionPlanner.poll(now.monotonicUs(), roster, relayManager.relaySessions()));
    nextUs = Math.min(nextUs, planner.poll(now, timetable(), roster, relayManager.ownedZones()));
    nextUs = Math.min(nextUs, estimator.poll(now, roster));
    nextUs = Math.min(nextUs, leaseChangeTimer.poll(now));
    if (health.trustsClock()) {
      nextUs = Math.min(nextUs, maintenanceTimer.poll(now));
    }
    nextUs = Math.min(nextUs, statisticsRequests.poll(now.monotonicUs()));
    nextUs = Math.min(nextUs, surveyor.poll(now.monotonicUs()));
    return Math.min(nextUs, replica.poll(now.time().earliestUs()));
  }

  private List<Frame> greeting(String peer) {
    return sharing.greeting(peer, rounds.ownPartials());
  }

  private void updateSubscription(TimeFix now) {
    BitSet added =
        sharing.update(rounds.rosterInFocus(now), replica.catalog().placement(), now.monotonicUs());
    if (!added.isEmpty()) {
      rounds.onSubscribed(added);
    }
  }

  /** Once a beat, when it has closed. */
  private void maybeDoMaintenance(TimeFix now) {
    long beatUs = timetable().beatAtOrBefore(now.time().earliestUs());
    if (beatUs == maintainedBeatUs || !rounds.hasBeatClosed(now)) {
      return;
    }
    maintainedBeatUs = beatUs;
    planner.onBeatClosed(beatUs);
    sharing.onBeatClosed(beatUs, now);
    expressionPlanner.onBeatClosed();
    if (now.time().earliestUs() - beatUs > PlanningTimes.LAST_MOVE_US) {
      return;
    }

    maybeDeclareHeap();
    if (health.isHealthy()) {
      relayManager.afterDeadline(now.monotonicBefore(beatUs), now);
      silenceRetirer.onBeat(rounds.silentSources(), now.monotonicUs());
    }
  }

  private void maybeDeclareHeap() {
    Placement placement = replica.catalog().placement();
    if (placement.coordinator(config.id()) != null
        && placement.heapBytes().getOrDefault(config.id(), 0L) != config.heapBytes()) {
      replica.propose(new DeclareHeap(config.id(), config.heapBytes()));
    }
  }

  private Capacity capacity() {
    return Capacity.of(replica.catalog().placement(), config.heapBytes());
  }

  /** A notice says that its source was a member, which a replica that lags may have wrong. */
  private void onceMembersAreKnown(List<Spike> spikes, Runnable action) {
    spikes.stream()
        .mapToLong(spike -> spike.when().latestUs())
        .max()
        .ifPresent(instantUs -> confirmations.onceRosterIsKnown(instantUs, action));
  }

  private List<NoticedSpike> notice(List<Spike> spikes) {
    try {
      return health.isHealthy()
          ? spikeNotifier.onSpikes(spikes, replica.catalog().rosters(), clock.monotonicUs())
          : List.of();
    } catch (RuntimeException e) {
      failures.onFailure("making notices", e);
      return List.of();
    }
  }

  private Timetable timetable() {
    return replica.catalog().settings().timetable();
  }

  private void syncQuery(String id) {
    StandingQuery query = replica.catalog().queries().get(id);
    if (query != null) {
      LiveQuery live = registry.put(query);
      registry.findMembers(live);
      rounds.onQueryChanged(live, clock.monotonicUs());
    } else if (registry.remove(id)) {
      latestAnswers.delete(id);
    }
  }

  /**
   * Implements the parts' listeners and contexts, so that the parts need not refer to each other.
   */
  private final class Wiring
      implements CatalogReplica.Observer, RelayManager.Listener, RoundContext, EstimateContext {
    @Override
    public void onApplied(Command command) {
      if (command instanceof PutQuery put) {
        syncQuery(put.id());
      } else if (command instanceof RestoreQueries backup) {
        backup.queries().forEach(query -> syncQuery(query.id()));
      } else if (command instanceof DeleteQuery delete) {
        syncQuery(delete.id());
      } else if (!(command instanceof Refuse)) {
        budget.setCapacity(capacity());
        peers.sync(replica.catalog().placement(), clock.monotonicUs());
        relayManager.onCatalogChanged();
        sharing.answered().onPlacementChanged();
      }
      if (command instanceof Announce announce) {
        failover.onAnnounced(announce.coordinator(), clock.monotonicUs());

      } else if (command instanceof Retire retire) {
        relayManager.onRetired(retire.sources());
      } else if (command instanceof FleetChange.RetireSilent retire) {
        RosterHistory rosters = replica.catalog().rosters();
        relayManager.onRetired(
            retire.sources().stream().filter(id -> !rosters.isEnrolled(id)).toList());
      }
    }

    @Override
    public void onReplaced() {
      budget.setCapacity(capacity());
      registry.admit(replica.catalog().rosters().latest());
      List.copyOf(registry.queryIds()).forEach(Coordinator.this::syncQuery);
      replica.catalog().queries().keySet().forEach(Coordinator.this::syncQuery);
      peers.sync(replica.catalog().placement(), clock.monotonicUs());
      relayManager.onCatalogChanged();
      sharing.answered().onPlacementChanged();
    }

    @Override
    public void onProgress() {
      busyHeartbeats.onStep();
    }

    @Override
    public void onSession(RelaySession relaySession) {
      rounds.onSession(relaySession, wallClock.read());
      expressionPlanner.onSession(relaySession);
      planner.onSession();
      onProgress();
    }

    @Override
    public void onDigest(RelaySession relaySession, Digest digest) {
      rounds.onDigest(relaySession, digest, wallClock.read());
    }

    @Override
    public void onExpressions(Tallies tallies) {
      rounds.onExpressions(tallies, wallClock.read());
    }

    @Override
    public void onSpikes(List<Spike> spikes) {
      onceMembersAreKnown(spikes, () -> estimator.onNoticed(notice(spikes)));
      estimator.onSpikes(spikes);
    }

    @Override
    public long longestPeerRoundTripUs() {
      return peers.longestRoundTripUs(clock.monotonicUs());
    }

    @Override
    public void onMoves(RelaySession relaySession, Moves moves) {
      estimator.onMoves(relaySession, moves);
    }

    @Override
    public void onFailure(String work, RuntimeException failure) {
      failures.onFailure(work, failure);
    }

    @Override
    public boolean wasHeard(Zone zone) {
      return rounds.silentSources().wasHeard(zone);
    }

    @Override
    public String self() {
      return config.id();
    }

    @Override
    public Catalog catalog() {
      return replica.catalog();
    }

    @Override
    public void whenCurrent(Consumer<Boolean> done) {
      confirmations.whenCurrent(done);
    }

    @Override
    public RosterScanner scanner() {
      return replica.scanner();
    }

    @Override
    public Workers workers() {
      return config.workers();
    }

    @Override
    public Progress progress() {
      return busyHeartbeats;
    }

    @Override
    public OutlierRegistry outliers() {
      return outliers;
    }

    @Override
    public Retries retries() {
      return retries;
    }

    @Override
    public AnsweredQueries answered() {
      return sharing.answered();
    }

    @Override
    public Subscribers subscribers() {
      return sharing.subscribers();
    }

    @Override
    public boolean trustsClock() {
      return health.trustsClock();
    }

    @Override
    public boolean isCutOffSince(long instantUs) {
      if (!peers.isCutOffSince(instantUs)) {
        return false;
      }
      TimeFix now = wallClock.read();
      long beatUs = replica.catalog().settings().timetable().beatAtOrBefore(instantUs);
      long beatAtUs = now.monotonicUs() - (now.time().latestUs() - beatUs);
      return !relayManager.hasHeardHalfOfFleetSince(beatAtUs);
    }

    @Override
    public AnswerTimes answerTimes() {
      return new AnswerTimes(
          relayManager.longestRoundTripUs(),
          peers.longestRoundTripUs(clock.monotonicUs()),
          health.catalogRoundTripUs());
    }

    @Override
    public long roundTripUs(RelaySession relaySession) {
      return relayManager.roundTripUs(relaySession);
    }

    @Override
    public Map<Integer, RelaySession> relaySessions() {
      return relayManager.relaySessions();
    }

    @Override
    public void sendToRelay(RelaySession relaySession, Frame frame) {
      relayManager.send(relaySession, frame);
    }

    @Override
    public void sendToPeers(Frame frame) {
      peers.broadcast(frame);
    }

    @Override
    public long spreadUs() {
      return config.spreadUs();
    }

    @Override
    public boolean poolsSums() {
      return config.allocator().usesPools();
    }
  }
}
