package io.leeway.coordinator;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.Edit;
import io.leeway.catalog.state.Firing;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.Placement;
import io.leeway.catalog.state.RecordRead;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.catalog.state.StepSources;
import io.leeway.catalog.state.WriteKey;
import io.leeway.coordinator.ClusterOverview.CoordinatorStatus;
import io.leeway.coordinator.ClusterOverview.ZoneState;
import io.leeway.coordinator.admission.Admission;
import io.leeway.coordinator.admission.Quote;
import io.leeway.coordinator.alert.Firings;
import io.leeway.coordinator.alert.PageKeeper;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.cluster.Acknowledgements;
import io.leeway.coordinator.cluster.Health;
import io.leeway.coordinator.cluster.Health.Reach;
import io.leeway.coordinator.cluster.Peers;
import io.leeway.coordinator.cluster.Splits;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.coordinator.explain.FilterSurvey;
import io.leeway.coordinator.explain.QueryStatistics;
import io.leeway.coordinator.explain.StatisticsRequests;
import io.leeway.coordinator.frame.AnswerCounts;
import io.leeway.coordinator.frame.Refresh;
import io.leeway.coordinator.load.Shedding;
import io.leeway.coordinator.question.QuestionResult;
import io.leeway.coordinator.question.Questions;
import io.leeway.coordinator.round.Rounds;
import io.leeway.coordinator.round.SilentSources;
import io.leeway.coordinator.share.Sharing;
import io.leeway.coordinator.survey.Survey;
import io.leeway.coordinator.survey.Surveyor;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.coordinator.zone.SilenceRetirer;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.WallClock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that clients and operators can ask of a coordinator. Use it on the coordinator's thread. */
public final class CoordinatorApi {

  private static final int STEPS_LIKE_ONE_SOURCE = 1_000;

  private static final String UNKNOWN_TO_THE_OTHERS =
      "this coordinator is new, and no earlier one has read of it in the catalog; try another, or"
          + " if they are all gone for good, run leeway drain ID --forget for each";

  private final String id;
  private final WallClock wallClock;
  private final CatalogReplica replica;
  private final Admission admission;
  private final Acknowledgements acknowledgements;
  private final Shedding shedding;
  private final Peers peers;
  private final Health health;
  private final TermRegistry registry;
  private final LatestAnswers latestAnswers;
  private final PageKeeper pages;
  private final Splits splits;
  private final Sharing sharing;
  private final Rounds rounds;
  private final StatisticsRequests statisticsRequests;
  private final Surveyor surveyor;
  private final RefreshBudget refreshBudget;
  private final ReadOrder readOrder;
  private final SettledChanges settledChanges;
  private final Questions questions;
  private final SilenceRetirer silenceRetirer;
  private final BusyHeartbeats busyHeartbeats;
  private long troubleAtUs = Long.MAX_VALUE;

  CoordinatorApi(
      String id,
      WallClock wallClock,
      CatalogReplica replica,
      Admission admission,
      Acknowledgements acknowledgements,
      Shedding shedding,
      Peers peers,
      Health health,
      TermRegistry registry,
      LatestAnswers latestAnswers,
      PageKeeper pages,
      Splits splits,
      Sharing sharing,
      Rounds rounds,
      StatisticsRequests statisticsRequests,
      Surveyor surveyor,
      SilenceRetirer silenceRetirer,
      BusyHeartbeats busyHeartbeats) {
    this.id = id;
    this.wallClock = wallClock;
    this.replica = replica;
    this.admission = admission;
    this.acknowledgements = acknowledgements;
    this.shedding = shedding;
    this.peers = peers;
    this.health = health;
    this.registry = registry;
    this.latestAnswers = latestAnswers;
    this.pages = pages;
    this.splits = splits;
    this.sharing = sharing;
    this.rounds = rounds;
    this.statisticsRequests = statisticsRequests;
    this.surveyor = surveyor;
    this.silenceRetirer = silenceRetirer;
    this.busyHeartbeats = busyHeartbeats;
    this.settledChanges = new SettledChanges(wallClock);
    this.readOrder =
        new ReadOrder(replica, wallClock, () -> acknowledgements.isPending(Edit.SETTINGS));
    this.questions = new Questions(id, replica, admission, latestAnswers, sharing);
    this.refreshBudget = new RefreshBudget(wallClock.read().monotonicUs());
  }

  void onCatalogChanged() {
    readOrder.onCatalogChanged();
    settledChanges.onApplied(catalog());
  }

  void onCatalogReplaced() {
    readOrder.onCatalogChanged();
    settledChanges.onReplaced(catalog());
  }

  /**
   * Returns a time that moves on while the coordinator is busy, and not stuck. Any thread may call.
   */
  public long workedAtUs() {
    return busyHeartbeats.workedAtUs();
  }

  public String id() {
    return id;
  }

  /**
   * The local copy, which may be behind. Read it after {@link #whenCurrent} to be sure of the
   * latest.
   */
  public Catalog catalog() {
    return replica.catalog();
  }

  /** Calls back with true once the catalog holds all that was acknowledged before this call. */
  public void whenCurrent(Consumer<Boolean> done) {
    replica.whenCurrent(done);
  }

  /**
   * Changes the catalog, and calls back once.
   *
   * @param key the same for each retry of one write, so that it takes effect only once
   */
  public void submit(String key, Command command, Consumer<Outcome> done) {
    submit(WriteKey.unchecked(key), command, done);
  }

  /** Changes the catalog unless that might undo a later write, and calls back once. */
  public void submit(WriteKey key, Command command, Consumer<Outcome> done) {
    shedding.onWork();
    if (!health.trustsClock()) {
      done.accept(
          Outcome.failed(Outcome.Kind.UNCERTAIN, "try another coordinator: " + health.problem()));

    } else if (command instanceof Command.Forget) {
      write(key, command, done);
    } else {
      replica.await(
          this::isEstablishedIn,
          isEstablished -> {
            if (isEstablished) {
              write(key, command, done);
            } else {
              done.accept(unknownToTheOthers());
            }
          });
    }
  }

  /** The others ask only such a coordinator how far it has read before they answer. */
  private boolean isEstablishedIn(Catalog catalog) {
    if (health.isListedElsewhere()) {
      return false;
    }
    return catalog.placement().isEstablished(id);
  }

  private Outcome unknownToTheOthers() {
    List<String> former = catalog().placement().formerProcesses();
    String why =
        former.isEmpty()
            ? UNKNOWN_TO_THE_OTHERS
            : UNKNOWN_TO_THE_OTHERS + ", with --force for " + String.join(" and ", former);
    return Outcome.failed(
        Outcome.Kind.UNCERTAIN, Objects.requireNonNullElse(health.problem(), why));
  }

  private void write(WriteKey key, Command command, Consumer<Outcome> done) {
    if (command instanceof PutQuery put) {
      admission.submit(key, put, outcome -> acknowledge(key, command, outcome, done));
    } else {
      replica.submit(
          key,
          command,
          outcome ->
              replica.whenSettled(outcome, settled -> acknowledge(key, command, settled, done)));
    }
  }

  /** Passes on an outcome once a loss of the write would be noticed. */
  private void acknowledge(WriteKey key, Command command, Outcome outcome, Consumer<Outcome> done) {
    replica.whenRemembered(() -> acknowledgeOnceItCounts(key, command, outcome, done));
  }

  /** Passes on an outcome once no coordinator can answer without the write. */
  private void acknowledgeOnceItCounts(
      WriteKey key, Command command, Outcome outcome, Consumer<Outcome> done) {
    // A second removal finds nothing, which would tell its client that the first is done.
    boolean isFinal =
        outcome.kind() == Outcome.Kind.DONE
            || (outcome.kind() == Outcome.Kind.NOT_FOUND && command instanceof Command.Retire);
    if (isFinal && !(command instanceof Command.Forget) && !isEstablishedIn(catalog())) {
      // It was forgotten while it ran, and has read of that only on the way to this write.
      done.accept(unknownToTheOthers());
      return;
    } else if (!isFinal || !catalog().pending().hasWitnesses()) {
      done.accept(settledChanges.dated(outcome));
      return;
    }
    acknowledgements.await(
        key,
        catalog().thingsOf(command),
        wallClock.read().monotonicUs(),
        isOver -> {
          Outcome dated = settledChanges.datedAfterNow(outcome, catalog().settings().timetable());
          done.accept(isOver ? dated : dated.pending(whyPending()));
        });
  }

  /** Calls back with whether the writes of some things so far have ceased to be pending in time. */
  public void whenAcknowledged(List<String> things, Consumer<Boolean> done) {
    acknowledgements.await(things, wallClock.read().monotonicUs(), done);
  }

  /** Returns what the client of a pending write is told. */
  public String whyPending() {
    return ("the write is saved but pending: %s may be cut off with the relays of a zone that it"
            + " concerns, and answer without it until the cut heals. If that coordinator has"
            + " stopped for good, run leeway drain ID --forget --force")
        .formatted(String.join(" or ", laggards()));
  }

  /** Returns the coordinators that may lack some pending write. */
  public List<String> laggards() {
    return acknowledgements.laggards();
  }

  /** Returns the things that have a pending write of a client, as {@link Edit} names them. */
  public List<String> pendingThings() {
    return catalog().pending().hasWitnesses()
        ? catalog().pending().things(acknowledgements.floor())
        : List.of();
  }

  /** Returns false while it cannot reach a quorum of the catalog, though it may still answer. */
  public boolean mayWrite() {
    return health.mayWrite();
  }

  /**
   * Returns whether it answers by the word of witnesses alone, for some zones or for all. It cannot
   * tell that its copy has every write, so {@link #whenCurrent} would fail.
   */
  public boolean answersForItsRegion() {
    CoordinatorEntry entry = catalog().placement().coordinator(id);
    return health.isCutOff()
        && health.mayAnswerFor(Reach.SOME_ZONES)
        && entry != null
        && !catalog().placement().isRelieved(id);
  }

  /** How many writes of clients this coordinator has applied. Any thread may call this. */
  public long writeSequence() {
    return replica.writeSequence();
  }

  /** The latest that the time may be. */
  public long nowUs() {
    return wallClock.read().time().latestUs();
  }

  /** Why clients should turn to another coordinator, or null if they need not. */
  public @Nullable String problem() {
    String fault = fault();
    return fault == null && catalog().placement().isRelieved(id) ? "it is draining" : fault;
  }

  /** Returns the names of the zones of which the last beat had no digest. */
  public Set<String> unheardZones() {
    return catalog().rosters().latest().zones().stream()
        .filter(zone -> !rounds.wasHeard(zone))
        .map(Zone::name)
        .collect(Collectors.toSet());
  }

  /**
   * Returns why this coordinator may know less than the others, or null. A drain is no such reason.
   */
  public @Nullable String fault() {
    CoordinatorEntry entry = catalog().placement().coordinator(id);
    if (!health.mayAnswer()) {
      return health.problem();
    } else if (entry == null || !entry.active()) {
      return "it is waiting to join the other coordinators";
    } else if (hasAnsweredForTheFuture()) {
      return "it has answered for a time that its clock has not reached: check the clock, and"
          + " restart it";
    }
    return null;
  }

  /** Notes whether trouble among the coordinators may be keeping zones from being heard here. */
  void noteTrouble(TimeFix now) {
    Placement placement = catalog().placement();
    if (!health.mayAnswer()
        || !placement.isActive(id)
        || placement.coordinators().stream()
            .anyMatch(entry -> entry.active() && !peers.isInTouch(entry.id(), now.monotonicUs()))) {
      troubleAtUs = now.monotonicUs();
    }
  }

  /**
   * Whether the {@link #overview} says rightly who is silent. It does not if it lacks a zone that
   * this coordinator may have been unable to hear.
   */
  public boolean knowsWhoIsSilent() {
    SilentSources seen = rounds.lastObserved();
    return (seen.beatUs() != Long.MIN_VALUE
            && troubleAtUs < wallClock.read().monotonicBefore(seen.beatUs()))
        || catalog().rosters().latest().zones().stream()
            .allMatch(zone -> zone.size() == 0 || zone.isOfUnenrolled() || seen.wasHeard(zone));
  }

  /** Timestamps never go back, so it could give no answer until that time has come. */
  private boolean hasAnsweredForTheFuture() {
    long nowUs = wallClock.wallClockOnly().time().latestUs();
    return latestAnswers.latestTimestampUs() > nowUs + catalog().settings().timetable().beatUs();
  }

  /** Those of some queries that exist. No ids means all that are not hidden, here and below. */
  public Collection<StandingQuery> queries(Set<String> ids) {
    Map<String, StandingQuery> all = catalog().queries();
    return ids.isEmpty()
        ? all.values().stream().filter(query -> !query.isOfSteps()).toList()
        : ids.stream().map(all::get).filter(Objects::nonNull).toList();
  }

  /** Has queries answered here from now on, for as long as the answer listener watches them. */
  public void watch(Set<String> ids) {
    sharing.onWatch(ids, wallClock.read().monotonicUs());
  }

  /** Has queries answered here for the next few minutes. */
  public void keepAnswering(Set<String> ids) {
    sharing.onRead(ids, wallClock.read().monotonicUs());
  }

  /**
   * Keeps answering some queries, and calls back when {@link #latest} may be asked for them. That
   * is at once, unless they were not being answered here: then it takes a round trip to the peers.
   */
  public void whenAnswered(Set<String> ids, Runnable done) {
    keepAnswering(ids);
    sharing.awaitFirstAnswers(queries(ids), wallClock.read(), done);
  }

  /** Returns whether this coordinator is among those that answer the query. */
  public boolean answers(String queryId) {
    LiveQuery query = registry.query(queryId);
    return query != null && sharing.answered().includes(query);
  }

  /** Returns whether the others may have taken over its {@link #queriesAtHome}. */
  public boolean mayHaveLostItsShare() {
    long nowUs = wallClock.read().monotonicUs();
    return !catalog().placement().isActive(id)
        || (health.mayBeEvicted(nowUs) && !health.answersThroughAnOutage(nowUs));
  }

  /** Returns the ids of the queries that are anchored in its zones. Each query is in one zone. */
  public Set<String> queriesAtHome() {
    return sharing.answered().anchoredHere().stream()
        .map(query -> query.standing().id())
        .collect(Collectors.toSet());
  }

  /** Returns the roster that the answers for an instant go by, while that is being worked on. */
  public @Nullable Roster rosterAt(long instantUs) {
    return rounds.rosterAt(instantUs);
  }

  /** Returns an unavailable answer unless this coordinator {@link #answers} the query. */
  public Answer latest(StandingQuery query) {
    return latestAnswers.asShown(latestOfWhatIsRead(query));
  }

  /**
   * Returns the hidden queries whose steps a query needs, as far as this coordinator answers them.
   * Only their answers say which servers its windows lack.
   */
  public List<StandingQuery> subqueriesOf(StandingQuery reader) {
    return catalog().stepSources().spansReadBy(reader.id()).stream()
        .filter(span -> !span.isSpare() && answers(span.source()))
        .map(StepSources.Span::source)
        .distinct()
        .flatMap(source -> Stream.ofNullable(catalog().queryOrQuestion(source)))
        .toList();
  }

  /**
   * The same as {@link #latest}, as if there were no inputs that have never been read. Pages go by
   * this one.
   */
  public Answer latestOfWhatIsRead(StandingQuery query) {
    return latestAnswers.serve(query, wallClock.read().time());
  }

  /**
   * The last beat, or the later instant of a {@link #recordRead recorded read}, by the earliest and
   * by the latest that the time may be.
   */
  public TimeInterval lastInstantOf(String queryId) {
    return readOrder.lastInstantOf(queryId);
  }

  /** Returns false while another coordinator may have answers to a beat that this one lacks. */
  public boolean hasBeatClosed() {
    TimeFix now = wallClock.read();
    long nextBeatUs = catalog().settings().timetable().beatAfter(now.time().earliestUs());
    return now.time().latestUs() < nextBeatUs && rounds.hasBeatClosed(now);
  }

  /** Returns whether another may have answers between beats, until then, that this one lacks. */
  public boolean awaitsInstantUntil(long untilUs) {
    return rounds.awaitsInstantUntil(untilUs);
  }

  /** Calls back with true once no coordinator would give a later read an older answer than this. */
  public void recordRead(Answer answer, Consumer<Boolean> done) {
    readOrder.record(new RecordRead(answer.query(), answer.timestampUs()), mayWrite(), done);
  }

  /**
   * Has a query answered for an instant just ahead, through the answer listener.
   *
   * @return that instant, or nothing if there is no such query or fresh answers have cost too much
   */
  public OptionalLong refresh(String queryId) {
    keepAnswering(Set.of(queryId));
    TimeFix now = wallClock.read();
    LiveQuery query = registry.query(queryId);
    Roster roster = rounds.rosterInFocus(now);
    if (query == null
        || query.isShed()
        || !health.mayAnswerFor(Reach.SOME_ZONES)
        || !refreshBudget.tryTake(costOfRefreshing(query, roster), roster, now.monotonicUs())) {
      return OptionalLong.empty();
    }
    Refresh refresh = new Refresh(rounds.freshInstantUs(now), queryId);
    peers.broadcast(refresh);
    rounds.onRefresh(refresh, now);
    return OptionalLong.of(refresh.instantUs());
  }

  /**
   * Gathers what it takes to explain a query, and calls back once: with nothing if it is busy.
   * Asking the relays draws on the budget for fresh answers, and without it older readings are
   * used.
   */
  public void gatherStatistics(Query query, Consumer<Optional<QueryStatistics>> done) {
    TimeFix now = wallClock.read();
    Roster roster = rounds.rosterInFocus(now);
    statisticsRequests.ask(
        query,
        roster,
        members -> refreshBudget.tryTake(members, roster, now.monotonicUs()),
        now,
        done);
  }

  /** As {@link Firings#sent}. */
  public List<Firing> pagesToSave() {
    return pages.firings().sent();
  }

  /** Takes what an earlier run saved, before any alert is answered, unless that has expired. */
  public void restorePages(List<Firing> saved, long expiresUs) {
    if (wallClock.read().time().latestUs() <= expiresUs) {
      pages.firings().merge(saved);
    }
  }

  /** As {@link Firings#pagesOf}. */
  public List<Page> rowlessPagesOf(String queryId) {
    return pages.firings().pagesOf(queryId);
  }

  /** As {@link Firings#adopt}. */
  public void adoptPage(String queryId, SortedMap<String, String> group) {
    pages.firings().adopt(queryId, group);
    keepAnswering(Set.of(queryId));
  }

  /** As {@link Splits#mayRegionPageAlone}. */
  public boolean mayRegionPageAlone() {
    return splits.mayRegionPageAlone();
  }

  /** Returns the name that the cluster keeps through restores. */
  public long clusterName() {
    return catalog().origin().clusterIn(replica.history());
  }

  /** As {@link PageKeeper#dropSilentSenders}. */
  public void dropSilentSenders(String server, int zone, Consumer<Boolean> done) {
    pages.dropSilentSenders(server, zone, done);
  }

  /** As {@link Questions#ask}. */
  public void ask(Query question, boolean willRepeat, Consumer<QuestionResult> done) {
    String problem = problem();
    if (problem == null && !mayWrite()) {
      done.accept(new QuestionResult.Failed("it cannot reach a quorum of the catalog"));
    } else if (problem == null) {
      questions.ask(question, willRepeat, wallClock.read().monotonicUs(), done);
    } else {
      done.accept(new QuestionResult.Failed(problem));
    }
  }

  Questions questions() {
    return questions;
  }

  /** As {@link Admission#problemWith}. */
  public @Nullable String problemWith(Query query) {
    return admission.problemWith(query);
  }

  /** As {@link Admission#refusalOf}. */
  public @Nullable String refusalOf(PutQuery put) {
    return admission.refusalOf(put);
  }

  /** As {@link Admission#refusalForTime}. */
  public @Nullable Outcome refusalForTime(PutQuery put) {
    return admission.refusalForTime(put);
  }

  /** As {@link Admission#rehearse}. */
  public void rehearse(PutQuery put) {
    admission.rehearse(put);
  }

  /** The catalog must have no problem with the query's expression. */
  public Quote quote(Query query, String owner) {
    return admission.quote(query, owner);
  }

  /** Asks every coordinator about itself and its relays, and calls back once. */
  public void survey(Consumer<Survey> done) {
    surveyor.survey(wallClock.read().monotonicUs(), done);
  }

  /** Has the catalog remember the relays that are connected, so that a survey can miss them. */
  public void recordRelays() {
    surveyor.recordRelays(wallClock.read().monotonicUs());
  }

  /** Says why pages cannot be delivered from here, which every coordinator's status then shows. */
  public void setDeliveryProblems(List<String> problems) {
    surveyor.setDeliveryProblems(problems);
  }

  /** Says what has lately cost this coordinator history, for the cluster's status. */
  public void setHistoryTroubles(List<String> troubles, boolean mayLackCopies) {
    surveyor.setHistoryTroubles(troubles, mayLackCopies);
  }

  public ClusterOverview overview() {
    Placement placement = catalog().placement();
    AnswerCounts counts = sharing.counts().total(catalog(), wallClock.read());
    Map<Status, Integer> answers = new EnumMap<>(Status.class);
    answers.put(Status.BOUNDED, counts.bounded());
    answers.put(Status.WIDENED, counts.widened());
    answers.put(
        Status.UNAVAILABLE, catalog().countShownQueries() - counts.bounded() - counts.widened());
    List<CoordinatorStatus> coordinatorStatuses =
        placement.coordinators().stream()
            .map(
                entry ->
                    new CoordinatorStatus(
                        entry, peers.isInTouch(entry.id(), wallClock.read().monotonicUs())))
            .toList();
    SilentSources silentSources = rounds.lastObserved();
    List<ZoneState> zones = new ArrayList<>();
    for (Zone zone : silentSources.roster().zones()) {
      CoordinatorEntry owner = placement.ownerOf(zone.number());
      zones.add(
          new ZoneState(
              zone,
              owner == null ? null : owner.id(),
              silentSources.silentIn(zone),
              silentSources.goneFrom(zone)));
    }
    int growth = catalog().rosters().latest().sources() - silentSources.roster().sources();
    return new ClusterOverview(
        id,
        problem(),
        Math.max(0, growth),
        new ClusterOverview.Retirements(
            catalog().fleet().retirements().unconfirmed().size(), silenceRetirer.heldBack()),
        answers,
        counts.usable(),
        admission.use(),
        Stream.concat(admission.budgets().stream(), shedding.agents().budgets()).toList(),
        shedding.status(),
        coordinatorStatuses,
        zones,
        rounds.outliers().breaches(silentSources.roster()),
        catalog().slowedQueries(),
        latestLists());
  }

  /** Empty if there is no such query. It draws on the same budget as an explanation. */
  public Optional<FilterSurvey> surveyFilters(String queryId) {
    TimeFix now = wallClock.read();
    Roster roster = rounds.rosterInFocus(now);
    IntPredicate mayAsk = members -> refreshBudget.tryTake(members, roster, now.monotonicUs());
    return Optional.ofNullable(registry.query(queryId))
        .map(query -> statisticsRequests.surveyFilters(query, roster, mayAsk, now.monotonicUs()));
  }

  /** In sources polled. A query with few members can still take long to evaluate. */
  private int costOfRefreshing(LiveQuery query, Roster roster) {
    long steps = registry.time().stepsMeasured(query.standing().id());
    return query.membersIn(roster) + (int) (steps / STEPS_LIKE_ONE_SOURCE);
  }

  private Map<String, UndescribedRuns> latestLists() {
    Map<String, UndescribedRuns> byName = new TreeMap<>();
    rounds
        .zoneLists()
        .at(Long.MAX_VALUE)
        .forEach(
            (number, list) -> {
              Zone zone = catalog().rosters().latest().zone(number);
              if (zone != null) {
                byName.put(zone.name(), list);
              }
            });
    return byName;
  }
}
