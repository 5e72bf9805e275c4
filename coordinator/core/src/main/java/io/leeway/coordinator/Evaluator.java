package io.leeway.coordinator;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogLog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Firing;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.admission.DelegatedBudget;
import io.leeway.coordinator.admission.TimeBudget.Measurement;
import io.leeway.coordinator.alert.Alerts;
import io.leeway.coordinator.alert.Links;
import io.leeway.coordinator.alert.PageKeeper;
import io.leeway.coordinator.allocation.MovePlanner;
import io.leeway.coordinator.allocation.Planner;
import io.leeway.coordinator.allocation.ZonePlans;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.coordinator.evaluation.Retries;
import io.leeway.coordinator.evidence.LastReportStore;
import io.leeway.coordinator.evidence.OutlierRegistry;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.RecordedOutliers;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.evidence.SummaryParcel;
import io.leeway.coordinator.evidence.Workers;
import io.leeway.coordinator.frame.Confirmation;
import io.leeway.coordinator.frame.Feedback;
import io.leeway.coordinator.load.BusyTime;
import io.leeway.coordinator.membership.NeededZones;
import io.leeway.coordinator.membership.ZoneLists;
import io.leeway.coordinator.probe.SubjectNumbers;
import io.leeway.coordinator.round.RoundContext;
import io.leeway.coordinator.round.Rounds;
import io.leeway.coordinator.share.EvaluatedQueries;
import io.leeway.coordinator.share.FeedbackReaders;
import io.leeway.coordinator.step.FoldedWindows;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.coordinator.window.AlertSeries;
import io.leeway.coordinator.window.Lookups;
import io.leeway.link.Frame;
import io.leeway.link.evidence.ReplaysTold;
import io.leeway.link.evidence.SeriesTold;
import io.leeway.link.evidence.StreakTold;
import io.leeway.model.formula.Found;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Listing;
import io.leeway.model.profile.ProfileView;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.roster.Zone;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.StateMachine;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.time.WallClock;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Answers one {@linkplain Lots lot} of a coordinator's queries, on a thread of its own.
 *
 * <p>It works as a coordinator would that owned no zone. It has its own copy of the catalog, and is
 * told in order all that the coordinator hears from its peers or tells them. It shares nothing that
 * changes with any other thread. It confirms no instant by itself, and its answers reach clients
 * only through the coordinator, which keeps them in order.
 */
final class Evaluator implements StateMachine {
  /** The coordinator, as an evaluator sees it. Each call takes effect later, on that thread. */
  interface Front {
    CatalogLog log();

    void onAnswers(List<Answer> answers, long busyUs);

    /**
     * Says that no answer of a beat is waited for any longer.
     *
     * @param followed the alerts that must go on being answered, for the sake of their pages
     * @param measured by query, the costs that have changed much since they were last told
     */
    void onClosed(
        long beatUs, Set<String> followed, Map<String, Measurement> measured, long busyUs);

    /** Gives what it has added to the firings that page without their rows. */
    void onFirings(List<Firing> firings);

    void sendToZone(int zone, Frame frame);

    void sendToPeer(String peer, Frame frame);

    /** Sends feedback, which the caller gives up, to any coordinator. That may be this one. */
    void sendFeedback(String coordinator, Feedback feedback);

    void onFailure(String work, RuntimeException failure);
  }

  /**
   * What only the coordinator can know.
   *
   * @param inTouchAtUs the latest beat since which it has not been cut off
   * @param sharers the peers that need feedback
   * @param standIns who serves zones for owners that are out of reach
   */
  record Outlook(
      boolean trustsClock,
      boolean isShedding,
      boolean mayRowsBeLacking,
      long inTouchAtUs,
      AnswerTimes times,
      Set<String> sharers,
      int changesOfSharers,
      Map<Integer, String> standIns) {
    static final Outlook NONE =
        new Outlook(
            false, false, true, Long.MIN_VALUE, new AnswerTimes(0, 0, 0, 0), Set.of(), 0, Map.of());
  }

  private final CoordinatorConfig config;
  private final Clock clock;
  private final WallClock wallClock;
  private final Front front;
  private final Progress steps;
  private final BusyTime busy = new BusyTime();
  private final SummaryParcel.Unpacker unpacker = new SummaryParcel.Unpacker();
  private final CatalogReplica replica;
  private final RecordedOutliers recordedOutliers;
  private final OutlierRegistry outliers;
  private final ZoneLists zoneLists = new ZoneLists();
  private final NeededZones neededZones = new NeededZones();
  private final LastReportStore lastReports;
  private final TermRegistry registry;
  private final EvaluatorShare share;
  private final PageKeeper pages;
  private final LatestAnswers latestAnswers;
  private final Alerts alerts;
  private final Retries retries;
  private final Rounds rounds;
  private final ZonePlans plans;
  private final Planner planner;
  private final EvidenceRouter evidence;
  private final QueryChangeRouter queryChanges;
  private final Map<String, Measurement> toldMeasurements = new HashMap<>();
  private Outlook outlook = Outlook.NONE;
  private final Lookups lookups;
  private FoldedWindows windows = FoldedWindows.NONE;
  private List<String> watched = List.of();
  private long closedBeatUs = Long.MIN_VALUE;

  Evaluator(
      CoordinatorConfig config,
      Clock clock,
      RandomGenerator random,
      Predicate<StandingQuery> isOfLot,
      Front front,
      Progress steps) {
    Wiring wiring = new Wiring();
    this.config = config;
    this.clock = clock;
    this.front = front;
    this.steps = steps;
    this.wallClock = new WallClock(clock, config.clockError());
    this.replica = new CatalogReplica(front.log(), clock, random, wiring);
    this.recordedOutliers = new RecordedOutliers(config.id(), replica, clock.monotonicUs());
    this.outliers = new OutlierRegistry(recordedOutliers);
    this.lastReports = new LastReportStore(config.id(), frame -> {});

    DelegatedBudget budget = new DelegatedBudget();
    this.registry = new TermRegistry(budget, replica.scanner());
    this.share = new EvaluatorShare(registry, budget);
    this.pages =
        new PageKeeper(replica, config.id(), wiring, lastReports, wiring::latestTimeUs, wiring);
    this.lookups = new Lookups(new AlertSeries(pages.firings(), () -> outlook.mayRowsBeLacking()));
    this.latestAnswers = new LatestAnswers(wiring, clock, wallClock::steps);
    this.alerts = new Alerts(replica, pages, latestAnswers);
    this.retries = Retries.ofOthers(latestAnswers);
    this.rounds = new Rounds(wiring, registry, latestAnswers, Workers.NONE);
    // With no zones it plans no filter, but the planner also says when a term's feedback is due.
    this.plans = new ZonePlans(registry, wiring);
    this.planner =
        new Planner(
            config.allocator(),
            registry,
            plans,
            new MovePlanner(registry, plans, () -> {}),
            wiring);
    this.evidence = new EvidenceRouter(replica, rounds, outliers, lastReports);
    this.queryChanges =
        new QueryChangeRouter(
            replica, clock, () -> {}, isOfLot, registry, rounds, latestAnswers, alerts, pages);
  }

  /** Notes that an event has come, and returns for how long it has been busy in all. */
  long onWork() {
    return busy.onWork(clock.monotonicUs());
  }

  CatalogLog.Listener logListener() {
    return replica;
  }

  void onOutlook(Outlook next) {
    outlook = next;
  }

  void onFirings(List<Firing> firings) {
    pages.firings().merge(firings);
  }

  void onFolded(FoldedWindows latest) {
    windows = latest;
  }

  void onOrders(List<EvaluatorShare.Order> orders, boolean tunesAll) {
    BitSet before = share.ordered();
    BitSet resumed = (BitSet) registry.shed().clone();
    Consumer<LiveQuery> reopen = query -> rounds.onQueryChanged(query, clock.monotonicUs());
    share.follow(orders, tunesAll, reopen);
    // These orders may come so late in a beat that it has already given those queries up.
    resumed.andNot(registry.shed());
    queries(resumed).forEach(reopen);

    giveUpTakenQueries();
    BitSet added = share.ordered();
    added.andNot(before);
    if (!added.isEmpty()) {
      rounds.onSubscribed(added);
    }
  }

  /** No other thread may have seen an alert's firing, so it is followed until that is written. */
  private void giveUpTakenQueries() {
    for (StandingQuery dropped : share.giveUp(pages::hasUnwritten)) {
      registry.time().forget(dropped);
      toldMeasurements.remove(dropped.id());
      alerts.forget(dropped.id());
    }
  }

  void onPartial(String sender, Partial withoutRows, SummaryParcel rows) {
    rounds.onPartial(sender, withoutRows.with(unpacker.unpack(rows)), wallClock.read());
  }

  void onEvidence(String sender, Frame frame, boolean sharesHistory) {
    evidence.onFrame(sender, frame, sharesHistory, wallClock.read());
  }

  /** Takes the coordinator's word, which follows every entry of the log that it rests on. */
  void onConfirmation(Confirmation confirmation, long asOfUs) {
    rounds.onConfirmation(confirmation, asOfUs, wallClock.read());
  }

  /** Takes a relay's reply to this coordinator. Some other thread may have asked for it. */
  void onReply(int zone, Frame reply) {
    if (reply instanceof SeriesTold series) {
      pages.onSeriesTold(zone, series);
    } else if (reply instanceof StreakTold streak) {
      pages.onStreakTold(streak);
    } else if (reply instanceof ReplaysTold replays) {
      pages.onReplaysTold(replays);
    }
  }

  /** Follows the coordinator, which has closed a beat and names the queries that clients watch. */
  void onBeatClosed(long beatUs, List<String> nowWatched) {
    watched = nowWatched;
    giveUpTakenQueries();
    registry.time().onBeatClosed(beatUs / timetable().beatUs());
    planner.onBeatClosed(beatUs);
    lastReports.onBeatClosed(beatUs, replica.catalog().placement());
  }

  /** Takes what the coordinator's new plans list of some terms, which feedback has to follow. */
  void onPlanned(Map<Long, Listing> listings) {
    listings.forEach(
        (key, listing) -> {
          LiveTerm term = registry.withKey(key);
          if (term != null) {
            term.statistics().onListingChosen(listing);
            if (term.isCoarse() && term.combination() == Combination.SUM) {
              term.measureOnly(listing.wanted());
            }
          }
        });
  }

  @Override
  public long poll() {
    onWork();
    TimeFix now = wallClock.read();
    registry.setSettings(replica.catalog().settings());
    replica.catalog().placement().setStandIns(outlook.standIns());
    pages.reconsider(latestAnswers);
    long nextUs = rounds.poll(now);
    nextUs = Math.min(nextUs, pages.flush(now.monotonicUs()));
    List<Firing> firings = pages.firings().takeOwnChanges();
    if (!firings.isEmpty()) {
      front.onFirings(firings);
    }
    maybeReportClosing(now);
    recordedOutliers.poll(now.monotonicUs());
    nextUs = Math.min(nextUs, plans.poll(now.monotonicUs()));
    nextUs =
        Math.min(
            nextUs, planner.poll(now, replica.catalog().settings(), rounds.rosterInFocus(now)));
    nextUs = Math.min(nextUs, replica.poll(now.time().earliestUs()));
    busy.onPolled(clock.monotonicUs(), nextUs);
    return nextUs;
  }

  private void maybeReportClosing(TimeFix now) {
    long beatUs = timetable().beatAtOrBefore(now.time().earliestUs());
    if (beatUs != closedBeatUs && rounds.hasBeatClosed(now)) {
      closedBeatUs = beatUs;
      Set<String> followed =
          queries(share.numbers())
              .map(LiveQuery::standing)
              .filter(pages::mustFollow)
              .map(StandingQuery::id)
              .collect(Collectors.toUnmodifiableSet());
      front.onClosed(beatUs, followed, takeNewMeasurements(), onWork());
    }
  }

  private Map<String, Measurement> takeNewMeasurements() {
    Map<String, Measurement> news = new HashMap<>();
    for (LiveQuery query : queries(share.numbers()).toList()) {
      String id = query.standing().id();
      Measurement measured = registry.time().measurementOf(id);
      if (measured.isFarFrom(toldMeasurements.getOrDefault(id, Measurement.NONE))) {
        news.put(id, measured);
      }
    }
    toldMeasurements.putAll(news);
    return news;
  }

  private Stream<LiveQuery> queries(BitSet numbers) {
    return numbers.stream().mapToObj(registry::withNumber).filter(Objects::nonNull);
  }

  private Timetable timetable() {
    return replica.catalog().settings().timetable();
  }

  /** Implements the parts' listeners and contexts, as they are for a coordinator with no zone. */
  private final class Wiring
      implements CatalogReplica.Observer,
          RoundContext,
          ZonePlans.Context,
          Links,
          AnswerListener,
          FeedbackReaders {
    @Override
    public void onApplied(Command command) {
      queryChanges.onApplied(command);
    }

    @Override
    public void onReplaced() {
      queryChanges.onReplaced().forEachRemaining(Runnable::run);
    }

    @Override
    public void onProgress() {
      steps.onStep();
    }

    @Override
    public boolean logsWrites() {
      return false;
    }

    @Override
    public void onAnswers(List<Answer> answers) {
      front.onAnswers(answers, onWork());
    }

    @Override
    public Stream<String> watchedQueries() {
      return watched.stream();
    }

    @Override
    public void onNotice(Notice notice) {
      throw new IllegalStateException("only gauges have notices");
    }

    @Override
    public void onDeleted(String query) {
      share.forgetDeleted();
      toldMeasurements.remove(query);
    }

    @Override
    public void onFailure(String work, RuntimeException failure) {
      front.onFailure(work, failure);
    }

    /** The coordinator is one more sender of partials here, so this name must not be its id. */
    @Override
    public String self() {
      return config.id() + "/evaluator";
    }

    @Override
    public Catalog catalog() {
      return replica.catalog();
    }

    /** The coordinator confirms each instant anyway, and {@link #onConfirmation} follows. */
    @Override
    public void whenCurrent(Consumer<Boolean> done) {}

    @Override
    public void onConfirmed(long instantUs) {
      pages.firings().onConfirmed(instantUs);
    }

    @Override
    public boolean isStillAnsweredElsewhere(long beatUs) {
      return false;
    }

    @Override
    public List<Found> lookUp(Query query, long instantUs, WorkMeter meter) {
      return lookups.of(query, instantUs, replica.catalog(), windows, meter);
    }

    @Override
    public ProfileView profiles() {
      return zone -> replica.catalog().profiles().of(zone);
    }

    @Override
    public void sendToZone(int zone, Frame frame) {
      front.sendToZone(zone, frame);
    }

    @Override
    public void sendToPeer(String peer, Frame frame) {
      front.sendToPeer(peer, frame);
    }

    @Override
    public void sendToPeers(Frame frame) {}

    @Override
    public void publish(Partial partial) {}

    @Override
    public boolean doesAnyShare() {
      return true;
    }

    @Override
    public boolean shares(String coordinator) {
      return coordinator.equals(config.id()) || outlook.sharers().contains(coordinator);
    }

    @Override
    public int changesOfSharers() {
      return outlook.changesOfSharers();
    }

    @Override
    public void send(String coordinator, Feedback feedback) {
      boolean isWhole = !share.areAll() || coordinator.equals(config.id());
      Feedback sent = isWhole ? feedback : feedback.only(share::tellsPeersOf);
      if (!sent.fits().isEmpty() || !sent.passes().isEmpty()) {
        front.sendFeedback(coordinator, sent);
      }
    }

    @Override
    public boolean isShedding() {
      return outlook.isShedding();
    }

    @Override
    public boolean trustsClock() {
      return outlook.trustsClock();
    }

    @Override
    public boolean isCutOffSince(long instantUs) {
      return timetable().beatAtOrBefore(instantUs) > outlook.inTouchAtUs();
    }

    @Override
    public AnswerTimes answerTimes() {
      return outlook.times();
    }

    @Override
    public long latestTimeUs() {
      return wallClock.read().time().latestUs();
    }

    @Override
    public long monotonicUs() {
      return clock.monotonicUs();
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
    public Progress progress() {
      return steps;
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
      return share;
    }

    @Override
    public FeedbackReaders subscribers() {
      return this;
    }

    @Override
    public Map<Integer, RelaySession> relaySessions() {
      return Map.of();
    }

    @Override
    public long roundTripUs(RelaySession relaySession) {
      return 0;
    }

    @Override
    public void sendToRelay(RelaySession relaySession, Frame frame) {}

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
      return true;
    }

    @Override
    public Roster rosterInFocus() {
      return rounds.rosterInFocus(wallClock.read());
    }
  }
}
