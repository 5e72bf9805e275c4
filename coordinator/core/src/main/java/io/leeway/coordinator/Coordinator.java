package io.leeway.coordinator;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Command.Announce;
import io.leeway.catalog.state.Command.DeclareHeap;
import io.leeway.catalog.state.Firing;
import io.leeway.catalog.state.Placement;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.admission.Admission;
import io.leeway.coordinator.admission.Capacity;
import io.leeway.coordinator.admission.PutPacer;
import io.leeway.coordinator.admission.QueryBudget;
import io.leeway.coordinator.admission.TimeBudget;
import io.leeway.coordinator.alert.Alerts;
import io.leeway.coordinator.alert.Links;
import io.leeway.coordinator.alert.PageKeeper;
import io.leeway.coordinator.allocation.MovePlanner;
import io.leeway.coordinator.allocation.Planner;
import io.leeway.coordinator.allocation.ZonePlan;
import io.leeway.coordinator.allocation.ZonePlans;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.cluster.Acknowledgements;
import io.leeway.coordinator.cluster.Decisions;
import io.leeway.coordinator.cluster.Failover;
import io.leeway.coordinator.cluster.Health;
import io.leeway.coordinator.cluster.Health.Reach;
import io.leeway.coordinator.cluster.PeerLog;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.cluster.Splits;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.coordinator.estimate.EstimateContext;
import io.leeway.coordinator.estimate.Estimator;
import io.leeway.coordinator.evaluation.Retries;
import io.leeway.coordinator.evidence.Claims;
import io.leeway.coordinator.evidence.LastReportStore;
import io.leeway.coordinator.evidence.OutlierDisk;
import io.leeway.coordinator.evidence.OutlierRegistry;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.RecordedOutliers;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.evidence.UnrecordedOutliers;
import io.leeway.coordinator.evidence.Workers;
import io.leeway.coordinator.explain.StatisticsRequests;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.frame.Confirmation;
import io.leeway.coordinator.frame.Feedback;
import io.leeway.coordinator.frame.RecordedZones;
import io.leeway.coordinator.frame.SentFirings;
import io.leeway.coordinator.keeper.Steps;
import io.leeway.coordinator.load.Shedding;
import io.leeway.coordinator.membership.NeededZones;
import io.leeway.coordinator.membership.UnopenedList;
import io.leeway.coordinator.membership.ZoneLists;
import io.leeway.coordinator.notice.CatalogConfirmations;
import io.leeway.coordinator.notice.SpikeNotifier;
import io.leeway.coordinator.probe.SubjectNumbers;
import io.leeway.coordinator.profile.NewNames;
import io.leeway.coordinator.profile.ProfileKeeper;
import io.leeway.coordinator.profile.UnreadInputs;
import io.leeway.coordinator.round.RoundContext;
import io.leeway.coordinator.round.Rounds;
import io.leeway.coordinator.share.AnsweredQueries;
import io.leeway.coordinator.share.EvaluatedQueries;
import io.leeway.coordinator.share.Sharing;
import io.leeway.coordinator.share.Subscribers;
import io.leeway.coordinator.survey.Surveyor;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.coordinator.thread.Threads;
import io.leeway.coordinator.window.AlertSeries;
import io.leeway.coordinator.window.Lookups;
import io.leeway.coordinator.zone.DigestBatch;
import io.leeway.coordinator.zone.RelayManager;
import io.leeway.coordinator.zone.RosterUpdater;
import io.leeway.coordinator.zone.SilenceRetirer;
import io.leeway.coordinator.zone.WitnessAsker;
import io.leeway.link.EncodedFrame;
import io.leeway.link.Frame;
import io.leeway.link.GaugeStatistics;
import io.leeway.link.HeardProfiles;
import io.leeway.link.Link;
import io.leeway.link.Moves;
import io.leeway.link.PeerHello;
import io.leeway.link.evidence.ReplaysTold;
import io.leeway.link.evidence.SeriesTold;
import io.leeway.link.evidence.StreakTold;
import io.leeway.model.formula.Found;
import io.leeway.model.profile.ProfileView;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.roster.Zone;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.datagram.BudgetShare;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.PlanningTimes;
import io.leeway.protocol.time.StateMachine;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.time.WallClock;
import io.leeway.protocol.wire.MalformedMessageException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Owns some zones, allocates their filters, and answers queries. What must last is in the catalog,
 * or with its host until that takes it, and the rest is told again by the relays.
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
  private final CatalogLoader loader;
  private final Peers peers;
  private final PeerLog peerLog;
  private final Health health;
  private final Acknowledgements acknowledgements;
  private final Decisions decisions;
  private final Failover failover;
  private final SilenceRetirer silenceRetirer;
  private final RosterUpdater rosterUpdater;
  private final RelayManager relayManager;
  private final Workers workers;
  private final DigestBatch digests;
  private final ProfileKeeper profiles;
  private final BusyHeartbeats busyHeartbeats;
  private final Sharing sharing;
  private final Evaluators evaluators;
  private final Staffing staffing;
  private final Delegation delegation;
  private final Briefing briefing;
  private final Shedding shedding;
  private final Rounds rounds;
  private final PageKeeper pages;
  private final Alerts alerts;
  private final LatestAnswers latestAnswers;
  private final Steps steps;
  private final Splits splits = new Splits();
  private final Lookups lookups;
  private final TimeBudget timeBudget;
  private final RecordedOutliers recordedOutliers;
  private final OutlierRegistry outliers;
  private final ZoneLists zoneLists = new ZoneLists();
  private final NeededZones neededZones = new NeededZones();
  private final LastReportStore lastReports;
  private final Retries retries;
  private final LeaseChangeTimer leaseChangeTimer;
  private final MaintenanceTimer maintenanceTimer;
  private final CatalogTimekeeper timekeeper;
  private final SpikeGate spikeGate;
  private final CatalogConfirmations confirmations;
  private final Planner planner;
  private final MovePlanner movePlanner;
  private final ZonePlans plans;
  private final Estimator estimator;
  private final StatisticsRequests statisticsRequests;
  private final Surveyor surveyor;
  private final PeerFrameRouter peerFrames;
  private final CatalogChangeRouter catalogChanges;
  private final CoordinatorApi coordinatorApi;
  private UnrecordedOutliers unrecordedOutliers;
  private Map<Integer, String> standIns = Map.of();
  private long staffedBeatUs = Long.MIN_VALUE;
  private long maintainedBeatUs = Long.MIN_VALUE;

  public Coordinator(
      CoordinatorConfig config,
      Clock clock,
      RandomGenerator random,
      Link.Dialer dialer,
      CatalogLog log,
      AnswerListener answerListener,
      FailureListener failures) {
    this(
        config,
        clock,
        random,
        dialer,
        log,
        answerListener,
        failures,
        Progress.IGNORED,
        Threads.NONE,
        Steps.Host.inMemory());
  }

  /** Creates one that has more threads, and tells {@code progress} of each step of its own work. */
  public Coordinator(
      CoordinatorConfig config,
      Clock clock,
      RandomGenerator random,
      Link.Dialer dialer,
      CatalogLog log,
      AnswerListener answerListener,
      FailureListener failures,
      Progress progress,
      Threads threads,
      Steps.Host keeperHost) {
    Wiring wiring = new Wiring();
    Announce announcement = new Announce(config.id(), config.address(), config.httpAddress());
    this.config = config;
    this.clock = clock;
    this.failures = failures;
    this.wallClock = new WallClock(clock, config.clockError());
    this.workers = threads.workers();
    this.peers = new Peers(config.id(), dialer);
    this.peerLog = new PeerLog(config.id(), config.address(), log, peers, clock, random.nextLong());
    this.replica = new CatalogReplica(peerLog, clock, random, wiring);
    this.evaluators = new Evaluators(config, clock, random, threads, new EvaluatorWiring(log));
    this.loader = new CatalogLoader(replica, evaluators.logReaders(), clock);
    peerLog.deliverTo(loader);
    this.recordedOutliers = new RecordedOutliers(config.id(), replica, clock.monotonicUs());
    this.outliers = new OutlierRegistry(recordedOutliers);
    this.unrecordedOutliers = new UnrecordedOutliers(replica, outliers, OutlierDisk.NONE);
    peers.setListenerOfBroadcasts(evaluators::onBroadcast);
    this.lastReports = new LastReportStore(config.id(), peers::broadcast);
    this.health = new Health(config.id(), clock, replica, peers, peerLog, wallClock);
    this.acknowledgements = new Acknowledgements(config.id(), replica, peers, peerLog, health);
    this.decisions = new Decisions(config.id(), replica);
    this.failover = new Failover(announcement, replica, peers, health, decisions, peerLog::abandon);
    this.silenceRetirer = new SilenceRetirer(config.id(), replica, decisions);
    this.profiles = new ProfileKeeper(config.id(), replica, this::tellEveryone);
    this.rosterUpdater =
        new RosterUpdater(
            replica, acknowledgements::isPending, wiring::mayEnrol, clock.monotonicUs());
    this.relayManager =
        new RelayManager(
            config.id(),
            config.spreadUs(),
            replica,
            peers,
            health,
            decisions,
            acknowledgements,
            rosterUpdater,
            wiring);
    this.digests = new DigestBatch(relayManager, workers, wallClock, wiring::onProgress);
    this.busyHeartbeats =
        new BusyHeartbeats(clock, wallClock, peers, health, relayManager, progress);
    QueryBudget budget = new QueryBudget(capacity(), replica.scanner(), busyHeartbeats);
    this.timeBudget = budget.time();
    TermRegistry registry = new TermRegistry(budget, replica.scanner());
    this.plans = new ZonePlans(registry, wiring);
    this.estimator = new Estimator(wiring, registry, plans, answerListener);
    this.pages =
        new PageKeeper(replica, config.id(), wiring, lastReports, wiring::latestTimeUs, failures);
    this.latestAnswers = new LatestAnswers(estimator, clock, wallClock::steps);
    UnreadInputs unreadInputs = new UnreadInputs(replica, registry.unwrittenNames(), clock);
    latestAnswers.setCaveats(unreadInputs::addTo);
    this.lookups = new Lookups(new AlertSeries(pages.firings(), splits::mayRowsBeLacking));
    this.alerts = new Alerts(replica, pages, latestAnswers);
    this.sharing =
        new Sharing(
            config.id(),
            config.answering(),
            peers,
            registry,
            latestAnswers,
            answerListener,
            wiring,
            wiring::answerTimes,
            workers);
    Lots lots = new Lots(registry, threads.evaluators());
    this.staffing =
        new Staffing(evaluators, lots, registry, budget, threads.fewQueries(), config.heapBytes());
    this.delegation =
        new Delegation(evaluators, lots, registry, sharing.answered(), pages::hasUnwritten);
    PutPacer pacer = new PutPacer(budget);
    this.shedding = new Shedding(clock, peers, registry, sharing.answered(), pacer);
    shedding.countEvaluators(delegation::takeBusiestUs);
    this.steps =
        new Steps(
            keeperHost,
            threads.own(),
            config.heapBytes(),
            replica,
            peers,
            sharing.answered()::isAtHome,
            unreadInputs::isInDoubt,
            evaluators::onFolded,
            failures);
    latestAnswers.addObserver(shedding::onAnswers);
    latestAnswers.addObserver(steps::onAnswers);
    this.briefing = new Briefing(evaluators, health, shedding, sharing.subscribers(), wiring);
    this.retries = new Retries(latestAnswers);
    this.rounds = new Rounds(wiring, registry, latestAnswers, workers);
    this.leaseChangeTimer = new LeaseChangeTimer(replica);
    this.maintenanceTimer = new MaintenanceTimer(replica);
    this.timekeeper = new CatalogTimekeeper(config.id(), replica, health, clock.monotonicUs());
    this.confirmations = new CatalogConfirmations(replica, wallClock);
    this.spikeGate =
        new SpikeGate(
            new SpikeNotifier(registry, answerListener),
            confirmations,
            replica,
            health,
            wallClock,
            failures);
    this.movePlanner = new MovePlanner(registry, plans, estimator::onPlanned);
    this.planner = new Planner(config.allocator(), registry, plans, movePlanner, failures);
    this.statisticsRequests = new StatisticsRequests(wiring, registry, plans, peers, random);
    this.surveyor = new Surveyor(config.id(), config.keys(), replica, peers, health, relayManager);
    this.peerFrames =
        new PeerFrameRouter(
            wallClock,
            replica,
            peers,
            peerLog,
            acknowledgements,
            health,
            rounds,
            sharing,
            shedding,
            estimator,
            spikeGate,
            statisticsRequests,
            surveyor,
            pages,
            new EvidenceRouter(replica, rounds, outliers, lastReports),
            evaluators,
            delegation,
            steps);
    this.catalogChanges =
        new CatalogChangeRouter(
            replica,
            clock,
            new QueryChangeRouter(
                replica,
                clock,
                () -> budget.setCapacity(capacity()),
                query -> true,
                registry,
                rounds,
                latestAnswers,
                alerts,
                pages),
            sharing,
            peers,
            failover,
            relayManager);
    this.coordinatorApi =
        new CoordinatorApi(
            config.id(),
            wallClock,
            replica,
            new Admission(replica, budget, pacer, steps::problemWith),
            acknowledgements,
            shedding,
            peers,
            health,
            registry,
            latestAnswers,
            pages,
            splits,
            sharing,
            rounds,
            statisticsRequests,
            surveyor,
            silenceRetirer,
            busyHeartbeats);
  }

  /** Gives it a disk for the outliers that the catalog lacks, before it is first polled. */
  public void keepOutliersOn(OutlierDisk disk) {
    unrecordedOutliers = new UnrecordedOutliers(replica, outliers, disk);
  }

  public CoordinatorApi coordinatorApi() {
    return coordinatorApi;
  }

  /** Its own copy, which may lack the latest entries. */
  public Catalog catalog() {
    return replica.catalog();
  }

  public Steps.Report stepReport() {
    return steps.report();
  }

  public CatalogLog.Listener logListener() {
    return peerLog;
  }

  @Override
  public void onFrame(Link link, Frame frame) {
    shedding.onWork();
    TimeFix now = wallClock.read();
    String peer = peers.senderOn(link);
    if (peer == null) {
      if (frame instanceof PeerHello hello) {
        peers.onHello(link, hello);
      } else if (!digests.hold(link, frame)) {
        relayManager.onFrame(link, frame, now);
      }
    } else {
      onPeersFrame(peer, frame, now);
    }
    busyHeartbeats.onStep();
  }

  /** A link survives any exception, so one that may have left a round half changed is an error. */
  private void onPeersFrame(String peer, Frame frame, TimeFix now) {
    try {
      peerFrames.onFrame(peer, frame, now);
    } catch (MalformedMessageException refusal) {
      throw refusal;
    } catch (RuntimeException bug) {
      throw new AssertionError("a frame of " + peer + " may be half applied", bug);
    }
  }

  @Override
  public void onClosed(Link link) {
    peers.onClosed(link);
    relayManager.onClosed(link);
  }

  @Override
  public long poll() {
    shedding.onWork();
    long dueUs = doWhatIsDue();
    shedding.onPolled(dueUs);
    return dueUs;
  }

  private long doWhatIsDue() {
    long digestsDueUs = digests.poll(rounds::awaitsMoreZonesUntilUs);
    if (loader.isLoading()) {
      loader.takeTurn();
      busyHeartbeats.onStep();
      return clock.monotonicUs();
    }
    TimeFix now = wallClock.read();
    busyHeartbeats.onPoll(now.monotonicUs());
    peers.onPoll(now.monotonicUs());
    peers.setHistory(replica.history());
    pollPeerLog(now);
    long nextUs =
        Math.min(
            digestsDueUs, unrecordedOutliers.areRestored() ? health.poll(now) : Long.MAX_VALUE);
    shedding.poll(now, replica.catalog(), health.isLoaded());
    nextUs =
        Math.min(nextUs, peers.poll(now, health.mayKeepZones(now.monotonicUs()), this::greeting));
    boolean isStalled =
        health.isLoaded() && (health.lacksQuorum(now.monotonicUs()) || replica.isStalled());
    splits.follow(catalog(), peers, rounds::heardZones, isStalled, now.monotonicUs());
    updateSubscription(now);
    updateEvaluators(now);

    if (health.isLoaded() && health.trustsClock()) {
      nextUs = Math.min(nextUs, steps.poll(now));
    }

    pages.reconsider(latestAnswers);
    nextUs = Math.min(nextUs, pollRounds(now));
    nextUs = Math.min(nextUs, pages.flush(now.monotonicUs()));
    shareFirings();
    nextUs = Math.min(nextUs, sharing.poll(now));
    nextUs = Math.min(nextUs, coordinatorApi.questions().poll(now));
    maybeDoMaintenance(now);
    failover.poll(now.monotonicUs());
    recordedOutliers.poll(now.monotonicUs());
    unrecordedOutliers.poll();
    if (unrecordedOutliers.areRestored() && recordedOutliers.noteOwnHandedIn()) {
      peers.broadcast(recordedZones());
    }
    coordinatorApi.noteTrouble(now);
    decisions.noteQuorum(health);
    decisions.noteProblem(coordinatorApi.problem());
    nextUs = Math.min(nextUs, acknowledgements.poll(now.monotonicUs()));
    Roster roster = rounds.rosterInFocus(now);
    nextUs = Math.min(nextUs, relayManager.poll(now, roster));
    followCut();
    nextUs = Math.min(nextUs, plans.poll(now.monotonicUs()));
    long planAtUs = planner.poll(now, replica.catalog().settings(), roster);
    if (planAtUs == Long.MAX_VALUE) {
      delegation.onPlanned(maintainedBeatUs, planner.planned());
    }
    nextUs = Math.min(nextUs, planAtUs);
    nextUs = Math.min(nextUs, estimator.poll(now));
    nextUs = Math.min(nextUs, leaseChangeTimer.poll(now));
    nextUs = Math.min(nextUs, timekeeper.poll(now));
    if (timekeeper.speaksForCluster()) {
      nextUs = Math.min(nextUs, maintenanceTimer.poll(now));
    }
    nextUs = Math.min(nextUs, statisticsRequests.poll(now.monotonicUs()));
    nextUs = Math.min(nextUs, surveyor.poll(now.monotonicUs()));
    nextUs = Math.min(nextUs, replica.poll(now.time().earliestUs()));
    return Math.min(nextUs, peerLog.dueAtUs(health.catalogRoundTripUs()));
  }

  /** The coordinators' agreement after a beat confirms it, as a peer's word of the quorum does. */
  private void pollPeerLog(TimeFix now) {
    long beforeUs = peerLog.agreedBeatUs();
    peerLog.poll(now, health.trustsClock(), replica.catalog(), health.catalogRoundTripUs());
    if (peerLog.agreedBeatUs() > beforeUs) {
      rounds.onConfirmation(new Confirmation(peerLog.agreedBeatUs(), catalog().revision()), now);
    }
  }

  private void shareFirings() {
    List<Firing> news = pages.firings().takeNews();
    if (!news.isEmpty()) {
      evaluators.post(evaluator -> evaluator.onFirings(news));
      SentFirings.of(news).forEach(peers::broadcast);
    }
  }

  private void tellEveryone(NewNames names) {
    rounds.unwrittenNames().take(names);
    peers.broadcast(names);
  }

  /** Polls the rounds, and asks witnesses for those that nothing else confirms in time. */
  private long pollRounds(TimeFix now) {
    WitnessAsker witnesses = relayManager.witnesses();
    if (!health.mayVouch()) {
      witnesses.forget();
      return rounds.poll(now);
    }
    witnesses.tell(
        now.monotonicUs(),
        word -> {
          peers.broadcast(word);
          rounds.onWitnessed(word, now);
        });
    long nextUs = rounds.poll(now);
    long patienceUs = health.isCutOff() ? 0 : CatalogTimes.hedgeUs(health.catalogRoundTripUs());
    return Math.min(
        nextUs, witnesses.poll(now, rounds.witnessesDueUs(witnesses.askedUs(), patienceUs)));
  }

  private void followCut() {
    sharing.answered().setCutOff(health.mayAnswerFor(Reach.SOME_ZONES) && !health.mayAnswer());
    if (!standIns.equals(relayManager.standIns())) {
      standIns = relayManager.standIns();
      sharing.answered().onPlacementChanged();
    }
  }

  private List<Frame> greeting(String peer) {
    List<Frame> published = sharing.greeting(peer, rounds.ownPartials(term -> true));
    return Stream.of(
            knownOfAllZones(),
            shedding.greeting(),
            relayManager.greeting(),
            lastReports.greeting(peer).stream(),
            published.stream(),
            SentFirings.of(pages.firings().sent()))
        .<Frame>flatMap(frames -> frames)
        .toList();
  }

  /** Returns, by sender, what a new evaluator needs before any partial. */
  private Map<String, List<Frame>> greetingsOfAll() {
    Map<String, List<Frame>> greetings = lastReports.greetingsOfAll();
    knownOfAllZones()
        .map(EncodedFrame::plain)
        .forEach(greetings.computeIfAbsent(config.id(), first -> new ArrayList<>())::add);
    return greetings;
  }

  private Stream<Frame> knownOfAllZones() {
    return Stream.concat(Stream.of(recordedZones()), rounds.listsInForce());
  }

  private Frame recordedZones() {
    return new RecordedZones(
        outliers.recordedZones(catalog().rosters().latest()), recordedOutliers.handedIn());
  }

  private void updateSubscription(TimeFix now) {
    BitSet added =
        sharing.update(
            rounds.rosterInFocus(now),
            replica.catalog().placement(),
            timetable().beatAtOrBefore(now.time().earliestUs()),
            now.monotonicUs());
    if (!added.isEmpty()) {
      rounds.onSubscribed(added);
    }
  }

  private void updateEvaluators(TimeFix now) {
    long beatUs = timetable().beatAtOrBefore(now.time().earliestUs());
    if (beatUs != staffedBeatUs && health.isLoaded()) {
      staffedBeatUs = beatUs;
      staffing.onBeat(
          catalog(),
          lot -> evaluators.start(lot, replica, greetingsOfAll(), pages.firings().sent()));
    }
    briefing.update(beatUs, standIns, splits.mayRowsBeLacking());
    BitSet takenBack = delegation.update(query -> alerts.forget(query.id()));
    if (!takenBack.isEmpty()) {
      rounds.onSubscribed(takenBack);
    }
  }

  /** Once a beat, when it has closed. */
  private void maybeDoMaintenance(TimeFix now) {
    long beatUs = timetable().beatAtOrBefore(now.time().earliestUs());
    if (beatUs == maintainedBeatUs || !rounds.hasBeatClosed(now)) {
      return;
    }
    maintainedBeatUs = beatUs;

    health.onBeatClosed(rounds.reachAt(beatUs));
    timeBudget.onBeatClosed(beatUs / timetable().beatUs());
    shedding.onBeatClosed(health.catalogRoundTripUs());
    rosterUpdater.submitWaiting();
    planner.onBeatClosed(beatUs);
    lastReports.onBeatClosed(beatUs, replica.catalog().placement());
    lastReports.catchUp(peers::send);
    briefing.onBeatClosed(beatUs, latestAnswers::watchedQueries);
    sharing.onBeatClosed(beatUs, replica.catalog(), now);
    if (health.mayWrite()) {
      profiles.onBeatClosed(
          beatUs, relayManager::isPresent, relayManager::presentIn, now.monotonicUs());
    }
    profiles.repeatNewNames(beatUs);
    relayManager.amendZones(now);
    silenceRetirer.observe(rounds.silentSources(), now.monotonicUs());

    if (now.time().earliestUs() - beatUs > PlanningTimes.LAST_MOVE_US) {
      return;
    }

    maybeDeclareHeap();
    if (health.mayAnswerFor(Reach.SILENT_ZONES)) {
      relayManager.afterDeadline(now.monotonicBefore(beatUs), now);
    }
    if (health.mayWrite()) {
      silenceRetirer.retireOverdue(relayManager, now.monotonicUs());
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

  private Timetable timetable() {
    return replica.catalog().settings().timetable();
  }

  /** Acts for the evaluators, on the coordinator's own thread. */
  private final class EvaluatorWiring implements EvaluatorHandle.Listener {
    private final CatalogLog log;

    EvaluatorWiring(CatalogLog log) {
      this.log = log;
    }

    @Override
    public CatalogLog log() {
      return log;
    }

    @Override
    public void whenCurrent(Consumer<Boolean> done) {
      replica.whenCurrent(done);
    }

    @Override
    public void onFirings(List<Firing> firings) {
      pages.firings().merge(firings);
    }

    /** An answer is taken only while this thread could have given one itself. */
    @Override
    public void onAnswers(EvaluatorHandle from, List<Answer> answers) {
      TimeFix now = wallClock.read();
      if (health.trustsClock() && catalog().leaseChange() == null) {
        answers.stream()
            .filter(one -> delegation.accepts(from, one))
            .forEach(alerts::offerReviewed);
        latestAnswers.flush(now);
      }
    }

    @Override
    public void onMeasured(EvaluatorHandle from, Map<String, TimeBudget.Measurement> byQuery) {
      byQuery.forEach((id, measured) -> delegation.onMeasured(from, id, measured));
    }

    @Override
    public void sendToZone(int zone, Frame frame) {
      RelaySession relaySession = relayManager.relaySessions().get(zone);
      if (relaySession != null) {
        relayManager.send(relaySession, frame, wallClock.read());
      }
    }

    @Override
    public void sendToPeer(String peer, Frame frame) {
      peers.send(peer, frame);
    }

    @Override
    public void sendFeedback(String coordinator, Feedback feedback) {
      if (coordinator.equals(config.id())) {
        rounds.onFeedback(feedback);
      } else {
        sharing.subscribers().send(coordinator, feedback);
      }
    }

    @Override
    public void onFailure(String work, RuntimeException failure) {
      failures.onFailure(work, failure);
    }

    @Override
    public void onWork() {
      shedding.onWork();
    }
  }

  /**
   * Implements the parts' listeners and contexts, so that the parts need not refer to each other.
   */
  private final class Wiring
      implements CatalogReplica.Observer,
          RelayManager.Listener,
          RoundContext,
          EstimateContext,
          ZonePlans.Context,
          AnsweredQueries.Pages,
          Links {
    @Override
    public boolean mustFollow(StandingQuery alert) {
      return pages.mustFollow(alert) || delegation.mustFollow(alert);
    }

    @Override
    public void forget(String query) {
      alerts.forget(query);
    }

    @Override
    public void publish(Partial partial) {
      evaluators.onPartial(config.id(), partial, delegation::lotsOfTerm);
      if (partial.first() || !partial.zones().isEmpty()) {
        sharing.subscribers().sendToAll(partial);
      } else {
        sharing.subscribers().sendToSubscribers(partial);
      }
    }

    @Override
    public void onConfirmed(long instantUs) {
      pages.firings().onConfirmed(instantUs);
      evaluators.onConfirmed(
          new Confirmation(instantUs, catalog().revision()), confirmations.currentAsOfUs());
    }

    @Override
    public boolean isStillAnsweredElsewhere(long beatUs) {
      return delegation.isOpen(beatUs);
    }

    @Override
    public void onApplied(Command command) {
      coordinatorApi.onCatalogChanged();
      catalogChanges.onApplied(command);
    }

    @Override
    public void onReplaced() {
      coordinatorApi.onCatalogReplaced();
      loader.load(catalogChanges.onReplaced());
    }

    @Override
    public void onProgress() {
      shedding.onWork();
      busyHeartbeats.onStep();
    }

    @Override
    public void onSession(RelaySession relaySession) {
      plans.onSession();
      rounds.onSession(relaySession, wallClock.read());
      onProgress();
    }

    @Override
    public void onUnopenedList(UnopenedList list) {
      zoneLists().unopened().learn(list);
    }

    @Override
    public void onDigest(Claims claims) {
      lastReports.onDigest(claims.session());
      rounds.onDigest(claims, wallClock.read());
    }

    @Override
    public long longestPeerRoundTripUs() {
      return peers.longestRoundTripUs(clock.monotonicUs());
    }

    @Override
    public void onMoves(RelaySession relaySession, Moves moves, List<Moves.OfSource> spikes) {
      ZonePlan zone = plans.planOf(relaySession);
      if (zone != null) {
        spikeGate.onSpikes(zone, spikes, estimator::onNoticed);
        movePlanner.count(moves);
        long nowUs = clock.monotonicUs();
        estimator.onMoves(zone, moves, peers.isLate(nowUs), nowUs);
      }
    }

    @Override
    public List<Found> lookUp(Query query, long instantUs, WorkMeter meter) {
      return lookups.of(query, instantUs, replica.catalog(), steps.windows(), meter);
    }

    @Override
    public ProfileView profiles() {
      return profiles;
    }

    @Override
    public void onProfiles(Zone zone, HeardProfiles news) {
      profiles.onHeard(zone, news, wallClock.read());
    }

    boolean mayEnrol(int runs, int onTheirWay) {
      return shedding.enrolments().admit(runs, onTheirWay);
    }

    @Override
    public void onBudgetShare(BudgetShare use) {
      shedding.agents().onOwn(use);
    }

    @Override
    public void onSeriesTold(int zone, SeriesTold reply) {
      pages.onSeriesTold(zone, reply);
      evaluators.onReply(zone, reply);
    }

    @Override
    public void onStreakTold(StreakTold reply) {
      pages.onStreakTold(reply);
      evaluators.onReply(reply);
    }

    @Override
    public void onReplaysTold(ReplaysTold replies) {
      pages.onReplaysTold(replies);
      evaluators.onReply(replies);
    }

    @Override
    public void sendToZone(int zone, Frame frame) {
      RelaySession relaySession = relaySessions().get(zone);
      if (relaySession != null) {
        sendToRelay(relaySession, frame);
      }
    }

    @Override
    public boolean isShedding() {
      return shedding.isActive();
    }

    @Override
    public void sendToPeer(String peer, Frame frame) {
      peers.send(peer, frame);
    }

    @Override
    public void onGauges(RelaySession relaySession, GaugeStatistics statistics) {
      statisticsRequests.onGauges(relaySession, statistics);
    }

    @Override
    public void onFailure(String work, RuntimeException failure) {
      failures.onFailure(work, failure);
    }

    @Override
    public boolean wasHeard(Zone zone) {
      return rounds.wasHeard(zone);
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
    public long latestTimeUs() {
      return wallClock.read().time().latestUs();
    }

    @Override
    public LastReportStore lastReports() {
      return lastReports;
    }

    @Override
    public ZoneLists zoneLists() {
      return zoneLists;
    }

    @Override
    public NeededZones neededZones() {
      return neededZones;
    }

    @Override
    public RosterScanner scanner() {
      return replica.scanner();
    }

    @Override
    public Workers workers() {
      return workers;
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
    public Alerts alerts() {
      return alerts;
    }

    @Override
    public Retries retries() {
      return retries;
    }

    @Override
    public EvaluatedQueries answered() {
      return delegation;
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
      long beatUs = timetable().beatAtOrBefore(instantUs);
      long beatAtUs = now.monotonicUs() - (now.time().latestUs() - beatUs);
      return !relayManager.hasHeardARelaySince(beatAtUs);
    }

    @Override
    public long monotonicUs() {
      return clock.monotonicUs();
    }

    @Override
    public AnswerTimes answerTimes() {
      return new AnswerTimes(
          relayManager.longestRoundTripUs(),
          peers.longestRoundTripUs(clock.monotonicUs()),
          health.catalogRoundTripUs(),
          peers.longestLostRoundTripUs(clock.monotonicUs()));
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
      relayManager.send(relaySession, frame, wallClock.read());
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
    public SubjectNumbers subjectNumbers() {
      return plans;
    }

    @Override
    public boolean isUntrusted(Zone zone) {
      return replica.catalog().fleet().runs().pinsOf(zone.name()).isUntrusted();
    }

    @Override
    public Roster rosterInFocus() {
      return rounds.rosterInFocus(wallClock.read());
    }
  }
}
