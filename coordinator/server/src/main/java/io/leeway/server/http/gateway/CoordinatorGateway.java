package io.leeway.server.http.gateway;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Command.BeginWrite;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.catalog.state.WriteKey;
import io.leeway.coordinator.ClusterOverview;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.SharingTimes;
import io.leeway.server.http.request.ApiClock;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiException.Code;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.FairQueue;
import io.leeway.server.http.request.PacedQueue;
import io.leeway.server.http.request.PacedQueue.Timed;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The way from the API's loop to the coordinator's thread and back.
 *
 * <p>A question runs on that thread. It should copy what it needs and leave the rest of the work
 * for afterwards. A question only reads, so if it throws only its request fails. An exception from
 * a change or an errand stops the process, since the coordinator may be half changed.
 */
public final class CoordinatorGateway {
  private static final int MAX_WAITING = 20_000;

  /** As many as the coordinator can apply between two other pieces of work without being missed. */
  private static final int COMMANDS_AT_ONCE = 16;

  private static final int TRIES_OF_A_PART = 8;

  private static final long BEAT_POLL_MS = 10;

  /** By this long after its start, a coordinator that can answer has done so. */
  private static final long STARTING_US = 60_000_000;

  private final CoordinatorApi frontCoordinatorApi;
  private final Executor coordinatorThread;
  private final Executor aheadOfOthers;
  private final Vertx vertx;
  private final Executor apiLoop;
  private final PacedQueue costlyQuestions;
  private final FairQueue costlyWrites;
  private final Rehearsals<Optional<Outcome>> rehearsals;
  private final ApiClock clock;
  private final SingleFlight<ClusterOverview> overview =
      new SingleFlight<>(() -> ask(CoordinatorApi::overview));
  private final SingleFlight<Future<ClusterOverview>> overviewForStatus =
      new SingleFlight<>(
          () -> visitFirst((api, reply) -> reply.accept(attempt(CoordinatorApi::overview, api))));
  private final SingleFlight<Snapshot> allAnswers = new SingleFlight<>(() -> readAnswers(Set.of()));
  private final SingleFlight<Snapshot> allWatched =
      new SingleFlight<>(
          () -> change(coordinatorApi -> Snapshot.startWatch(coordinatorApi, Set.of())));
  private final SingleFlight<Boolean> allKept =
      new SingleFlight<>(
          () ->
              visit(
                  (coordinatorApi, reply) ->
                      coordinatorApi.whenAnswered(Set.of(), () -> reply.accept(true))));
  private final SingleFlight<Void> beatClosed =
      new SingleFlight<>(
          () ->
              await(
                  CoordinatorApi::hasBeatClosed,
                  Clock.SYSTEM.monotonicUs() + AnswerTimes.LATEST_DEADLINE_US));
  private final SingleFlight<Void> instantsAnswered = new SingleFlight<>(this::awaitInstantsSoFar);
  private long allKeptUntilUs = Long.MIN_VALUE;
  private int waiting;
  private final long startedAtUs;
  private long answeredFromUs;
  private volatile boolean wasAtFault;
  private volatile boolean wasRegional;

  public CoordinatorGateway(
      CoordinatorApi coordinatorApi,
      Executor coordinatorThread,
      Executor aheadOfOthers,
      Vertx vertx,
      Executor apiLoop,
      ApiClock clock) {
    this.vertx = vertx;
    this.costlyQuestions = new PacedQueue(apiLoop, Clock.SYSTEM, vertx::timer);
    this.rehearsals = new Rehearsals<>(costlyQuestions, trials -> ask(api -> trials.get()));
    this.costlyWrites = new FairQueue(1, apiLoop, Clock.SYSTEM);
    this.frontCoordinatorApi = coordinatorApi;
    this.coordinatorThread = coordinatorThread;
    this.aheadOfOthers = aheadOfOthers;
    this.apiLoop = apiLoop;
    this.clock = clock;
    this.startedAtUs = clock.nowUs();
    this.answeredFromUs = startedAtUs + STARTING_US;
  }

  /** Asks about the coordinator as it is, whose catalog may be behind. */
  public <T> Future<T> ask(Function<CoordinatorApi, T> question) {
    return change(api -> attempt(question, api)).compose(result -> result);
  }

  /** Makes a change in the coordinator's own state, and returns its result. */
  public <T> Future<T> change(Function<CoordinatorApi, T> change) {
    return visit((coordinatorApi, reply) -> reply.accept(change.apply(coordinatorApi)));
  }

  private static <S, T> Future<T> attempt(Function<S, T> question, S subject) {
    try {
      return Future.succeededFuture(question.apply(subject));
    } catch (RuntimeException bug) {
      return Future.failedFuture(
          new IllegalStateException("a read of the coordinator failed", bug));
    }
  }

  /**
   * Asks a question whose cost grows with the cluster or with the request. Such questions are put
   * one at a time, and after each the thread is left alone for a multiple of the time that it took.
   */
  public <T> Future<T> askCostly(ApiRequest request, Function<CoordinatorApi, T> question) {
    return changeCostly(request, api -> attempt(question, api)).compose(result -> result);
  }

  /** Like {@link #change}, for a change that is costly. */
  public <T> Future<T> changeCostly(ApiRequest request, Function<CoordinatorApi, T> change) {
    return costlyQuestions.submit(
        request.owner(),
        request.bodyBytes(),
        () -> change(api -> Timed.of(() -> change.apply(api))));
  }

  /** Like {@link #visit}, for an errand that is costly to begin. */
  public <T> Future<T> visitCostly(
      ApiRequest request, BiConsumer<CoordinatorApi, Consumer<T>> errand) {
    Promise<T> result = Promise.promise();
    return changeCostly(request, api -> beginErrand(api, errand, result))
        .compose(begun -> result.future());
  }

  private <T> boolean beginErrand(
      CoordinatorApi api, BiConsumer<CoordinatorApi, Consumer<T>> errand, Promise<T> result) {
    errand.accept(api, value -> apiLoop.execute(() -> result.complete(value)));
    return true;
  }

  /**
   * Like {@link #visitCostly}, for an errand that has one of some slots until its result has been
   * used. That use must ask nothing costly.
   */
  public <T, R> Future<R> visitWithSlot(
      ApiRequest request,
      FairQueue slots,
      BiConsumer<CoordinatorApi, Consumer<T>> errand,
      Function<T, Future<R>> use) {
    Promise<T> result = Promise.promise();
    return costlyQuestions.submitWithSlot(
        request.owner(),
        request.bodyBytes(),
        slots,
        () -> change(api -> Timed.of(() -> beginErrand(api, errand, result))),
        begun -> result.future().compose(use));
  }

  /** Like {@link #readCostly}, with a slot as in {@link #visitWithSlot}. */
  public <T, R> Future<R> readWithSlot(
      ApiRequest request,
      FairQueue slots,
      Function<Catalog, T> question,
      Function<T, Future<R>> use) {
    return read(Catalog::revision)
        .compose(
            current ->
                this.<Future<T>, R>visitWithSlot(
                    request,
                    slots,
                    (api, reply) -> reply.accept(attempt(question, api.catalog())),
                    result -> result.compose(use)));
  }

  /** Like {@link #read}, for a question that is costly. */
  public <T> Future<T> readCostly(ApiRequest request, Function<Catalog, T> question) {
    return read(Catalog::revision)
        .compose(
            current ->
                askCostly(request, coordinatorApi -> question.apply(coordinatorApi.catalog())));
  }

  /** Returns {@link CoordinatorApi#workedAtUs}, without waiting for the coordinator's thread. */
  public long workedAtUs() {
    return frontCoordinatorApi.workedAtUs();
  }

  public long nowUs() {
    return clock.nowUs();
  }

  /**
   * Returns whether the coordinator had a {@link CoordinatorApi#fault} when it was last visited.
   */
  public boolean wasAtFault() {
    return wasAtFault;
  }

  /** Returns {@link CoordinatorApi#answersForItsRegion}, as of the last visit. */
  public boolean wasRegional() {
    return wasRegional;
  }

  /**
   * Fails if a coordinator that has just started lacks an earlier query's answer for an instant.
   */
  public Future<?> requireAnswersSince(long instantUs) {
    Future<Long> latestUs =
        instantUs >= answeredFromUs
            ? Future.succeededFuture(instantUs)
            : ask(this::whenEarlierQueriesWereAnswered);
    return latestUs.compose(
        fromUs -> {
          answeredFromUs = Math.min(answeredFromUs, fromUs);
          return instantUs >= answeredFromUs
              ? Future.succeededFuture()
              : Future.failedFuture(
                  ApiException.unavailable("it has just started, and lacks some answers"));
        });
  }

  private long whenEarlierQueriesWereAnswered(CoordinatorApi api) {
    return api.queries(Set.of()).stream()
        .filter(query -> query.sinceUs() < startedAtUs)
        .map(api::latest)
        .mapToLong(answer -> Snapshot.wasPublished(answer) ? answer.timestampUs() : Long.MAX_VALUE)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  public Future<ClusterOverview> overview() {
    return overview.ask();
  }

  /**
   * Like {@link #overview}, but it overtakes other requests. Ask once for each {@link
   * RedundancyChecks check}.
   */
  public Future<ClusterOverview> overviewForStatus() {
    return overviewForStatus.ask().compose(result -> result);
  }

  /** Like {@link #overview}, but it fails while this coordinator may be the one that is cut off. */
  public Future<ClusterOverview> overviewOfSilence() {
    return read(Catalog::revision)
        .compose(current -> ask(CoordinatorApi::knowsWhoIsSilent))
        .compose(knows -> knows ? overview() : Future.failedFuture(cannotTellWhoIsSilent()));
  }

  private static ApiException cannotTellWhoIsSilent() {
    return ApiException.unavailable(
        "it cannot tell who is silent until it has been in touch with the others for a beat");
  }

  /** No ids means all. */
  public Future<Snapshot> snapshot(Set<String> ids) {
    return ids.isEmpty() ? allAnswers.ask() : readAnswers(ids);
  }

  /** Returns the answers to the queries of which this coordinator is the home. */
  public Future<Snapshot> snapshotAtHome(ApiRequest request) {
    return ask(api -> Optional.ofNullable(api.mayHaveLostItsShare() ? api.fault() : null))
        .compose(
            fault ->
                fault.isPresent()
                    ? Future.failedFuture(ApiException.unavailable(fault.get()))
                    : askCostly(request, CoordinatorApi::queriesAtHome))
        .compose(this::snapshotOfOnly);
  }

  /** Has every alert answered here for the next few minutes, and completes once they are. */
  public Future<Snapshot> snapshotOfAlerts(ApiRequest request) {
    return askCostly(
            request,
            coordinatorApi ->
                coordinatorApi.queries(Set.of()).stream()
                    .filter(query -> query.query().alert() != null)
                    .map(StandingQuery::id)
                    .collect(Collectors.toSet()))
        .compose(this::snapshotOfOnly);
  }

  private Future<Snapshot> snapshotOfOnly(Set<String> ids) {
    return ids.isEmpty()
        ? Future.succeededFuture(new Snapshot(List.of(), List.of(), null))
        : readAnswers(ids);
  }

  /**
   * Completes once the answers for the present beat, and for the instants since, have been given.
   */
  public Future<Void> awaitPresentBeat() {
    // The first wait may have begun before this call, and so have left out an instant.
    return Future.all(beatClosed.ask(), instantsAnswered.ask())
        .compose(given -> instantsAnswered.ask());
  }

  private Future<Void> awaitInstantsSoFar() {
    long giveUpAtUs = Clock.SYSTEM.monotonicUs() + AnswerTimes.EXTRA_INSTANT_US;
    return ask(CoordinatorApi::nowUs)
        .compose(untilUs -> await(api -> !api.awaitsInstantUntil(untilUs), giveUpAtUs));
  }

  private Future<Void> await(Predicate<CoordinatorApi> condition, long giveUpAtUs) {
    return ask(api -> condition.test(api) || Clock.SYSTEM.monotonicUs() >= giveUpAtUs)
        .compose(
            isOver ->
                isOver
                    ? Future.succeededFuture()
                    : vertx.timer(BEAT_POLL_MS).compose(later -> await(condition, giveUpAtUs)));
  }

  /** Has every query answered here for the next few minutes, and completes once they are. */
  public Future<Boolean> keepAnsweringAll() {
    long nowUs = Clock.SYSTEM.monotonicUs();
    return nowUs < allKeptUntilUs
        ? Future.succeededFuture(true)
        : allKept.ask().onSuccess(kept -> allKeptUntilUs = nowUs + SharingTimes.KEEP_WATCHED_US);
  }

  /**
   * A stream may open so long after {@link #startWatch} that its queries have been dropped again.
   */
  public void onWatchOpened(Set<String> ids) {
    coordinatorThread.execute(() -> frontCoordinatorApi.watch(ids));
  }

  /** Unlike {@link #snapshot} it does not wait for first answers, which the stream will bring. */
  public Future<Snapshot> startWatch(Set<String> ids) {
    return ids.isEmpty()
        ? allWatched.ask()
        : change(coordinatorApi -> Snapshot.startWatch(coordinatorApi, ids));
  }

  /** Asks about a catalog that holds every write acknowledged so far, by any coordinator. */
  public <T> Future<T> read(Function<Catalog, T> question) {
    Future<Future<T>> reading =
        visit(
            (api, reply) ->
                api.whenCurrent(
                    current ->
                        reply.accept(
                            current
                                ? attempt(question, api.catalog())
                                : Future.failedFuture(cannotReachCatalog()))));
    return reading.compose(result -> result);
  }

  private static ApiException cannotReachCatalog() {
    return ApiException.unavailable(
        "cannot reach the catalog; a watch, or a read with stale=true, gives what was last known");
  }

  /**
   * A copy of the catalog that is behind, or not loaded, and has none of the queries in question,
   * would pass for one in which all is well. If it has any, their own answers show the trouble.
   */
  public Future<?> confirmUnlessAny(Predicate<StandingQuery> isInQuestion) {
    return ask(api -> api.catalog().queries().values().stream().anyMatch(isInQuestion))
        .compose(hasAny -> hasAny ? Future.succeededFuture(0L) : read(Catalog::revision));
  }

  /** The same for one query, without a search. */
  public Future<?> confirmUnlessKnown(String id) {
    return ask(api -> api.catalog().queries().containsKey(id))
        .compose(isKnown -> isKnown ? Future.succeededFuture(0L) : read(Catalog::revision));
  }

  /** Fails unless the query exists. What is asked afterwards is of a catalog at least as new. */
  public Future<StandingQuery> requireQuery(String id) {
    return read(catalog -> Optional.ofNullable(catalog.queries().get(id)))
        .map(found -> found.orElseThrow(() -> ApiException.noSuchQuery(id)));
  }

  /**
   * Tries a put as a costly question. One that has become stale while it waited for its turn fails
   * at no cost, so that clients which contend for one query do not multiply the work.
   */
  public Future<?> rehearse(ApiRequest request, Command.PutQuery put) {
    WriteKey key = WriteKeys.of(request, put, request.sequenceSeen());
    return rehearsals
        .add(request.owner(), request.bodyBytes(), () -> Timed.of(() -> tryPut(key, put)))
        .map(refusal -> refusal.map(CoordinatorGateway::requireDone));
  }

  /** Runs on the coordinator's thread, and returns the put's refusal if that is certain. */
  private Optional<Outcome> tryPut(WriteKey key, Command.PutQuery put) {
    Outcome refusal = frontCoordinatorApi.catalog().certainRefusalOf(key, put);
    if (refusal == null) {
      refusal = frontCoordinatorApi.refusalForTime(put);
    }
    if (refusal == null) {
      frontCoordinatorApi.rehearse(put);
    }
    return Optional.ofNullable(refusal);
  }

  /** Succeeds only if the command is done and durable. */
  public Future<Outcome> write(ApiRequest request, Command command) {
    return write(request, command, request.sequenceSeen());
  }

  /**
   * Does what the catalog cannot do itself, and then writes a command that records it. A later try
   * of the same request finds that record, and does not do it again.
   */
  public Future<Outcome> actOnce(ApiRequest request, Command record, Supplier<Future<?>> act) {
    WriteKey key = WriteKeys.of(request, record, OptionalLong.empty());
    return read(catalog -> catalog.hasOutcomeOf(key))
        .compose(isDone -> isDone ? Future.succeededFuture() : act.get().mapEmpty())
        .compose(done -> write(request, key, record));
  }

  /**
   * Writes a command that was completed from the catalog. A retry may be completed otherwise and
   * must still count once, so the key is that of a command which depends on the request alone.
   */
  public Future<Outcome> writeCompleted(ApiRequest request, Command asked, Command completed) {
    return write(request, WriteKeys.of(request, asked, request.sequenceSeen()), completed);
  }

  private Future<Outcome> write(ApiRequest request, Command command, OptionalLong seen) {
    return write(request, WriteKeys.of(request, command, seen), command);
  }

  private Future<Outcome> write(ApiRequest request, WriteKey key, Command command) {
    boolean isAdmin = request.owner().isEmpty();
    return this.<Outcome>visit(
            (api, reply) -> {
              if (!isAdmin && api.catalog().mustPause(key, command, Clock.SYSTEM.wallUs())) {
                reply.accept(
                    Outcome.failed(
                        Outcome.Kind.UNCERTAIN,
                        "this token's writes have kept another from writing the same thing; retry after a pause"));
              } else {
                api.submit(key, command, reply);
              }
            })
        .map(CoordinatorGateway::requireDone);
  }

  private Future<Outcome> submit(WriteKey key, Command command, int tries) {
    return this.<Outcome>visit((api, reply) -> api.submit(key, command, reply))
        .compose(
            outcome ->
                outcome.kind() == Outcome.Kind.UNCERTAIN && tries > 1
                    ? submit(key, command, tries - 1)
                    : Future.succeededFuture(outcome));
  }

  /**
   * Makes a write that is small, but which every coordinator may take long to apply. Hundreds in
   * one log entry would stall them all. So such writes are made one at a time, and each is followed
   * by a rest as long as it took.
   */
  public Future<Outcome> writeCostly(ApiRequest request, Command command) {
    Promise<Outcome> outcome = Promise.promise();
    costlyWrites
        .submit(
            request,
            () -> {
              long beganAtUs = Clock.SYSTEM.monotonicUs();
              return write(request, command)
                  .andThen(outcome)
                  .eventually(() -> rest(Clock.SYSTEM.monotonicUs() - beganAtUs));
            })
        .onFailure(outcome::tryFail);
    return outcome.future();
  }

  /**
   * Begins a write of several commands. What they depend on must be read afterwards.
   *
   * @param seen the sequence that the write follows, if any
   * @return the write's number
   */
  public Future<Long> begin(ApiRequest request, BeginWrite.Scope scope, OptionalLong seen) {
    return write(request, new BeginWrite(scope), seen).map(Outcome::revision);
  }

  /**
   * Makes the commands of a write that has begun. Only commands of one kind go together, so that a
   * kind that fails is followed by no other. A command that is pending holds up only the reply.
   */
  public Future<?> writeAll(ApiRequest request, long begun, List<Command> commands) {
    return writeParts(request, begun, new ArrayDeque<>(commands), 1, new TreeSet<>());
  }

  /**
   * Does the same for a write that may take minutes. It takes each command from the queue, so that
   * its memory is freed, and repeats one that is late, since the client would have to repeat them
   * all.
   */
  public Future<?> writeLong(ApiRequest request, long begun, Queue<Command> commands) {
    return writeParts(request, begun, commands, TRIES_OF_A_PART, new TreeSet<>());
  }

  /** Fails if a write of one of some things stays pending. */
  public Future<?> requireAcknowledged(Collection<String> things) {
    return this.<Optional<String>>visit(
            (api, reply) ->
                api.whenAcknowledged(
                    List.copyOf(things),
                    isOver ->
                        reply.accept(isOver ? Optional.empty() : Optional.of(api.whyPending()))))
        .compose(
            why ->
                why.isEmpty()
                    ? Future.succeededFuture()
                    : Future.failedFuture(ApiException.pending(why.get())));
  }

  private Future<?> writeParts(
      ApiRequest request, long begun, Queue<Command> commands, int tries, Set<String> whyPending) {
    if (commands.isEmpty()) {
      return whyPending.isEmpty()
          ? Future.succeededFuture()
          : Future.failedFuture(ApiException.pending(whyPending.iterator().next()));
    }
    Class<?> kind = commands.element().getClass();
    List<Command> next =
        commands.stream().limit(COMMANDS_AT_ONCE).takeWhile(kind::isInstance).toList();
    next.forEach(taken -> commands.remove());
    return Future.all(
            next.stream()
                .map(command -> writePart(request, begun, command, tries, whyPending))
                .toList())
        .compose(done -> writeParts(request, begun, commands, tries, whyPending));
  }

  private Future<Outcome> writePart(
      ApiRequest request, long begun, Command command, int tries, Set<String> whyPending) {
    return submit(WriteKeys.ofPart(request, command, begun), command, tries)
        .map(
            outcome -> {
              if (outcome.kind() == Outcome.Kind.STALE) {
                throw new ApiException(
                    Code.OVERTAKEN,
                    "a later write has overtaken this one, of which some or all may have been made; send it with a new key if you still want it");
              } else if (outcome.kind() == Outcome.Kind.PENDING) {
                whyPending.add(outcome.problem());
                return outcome;
              }
              return requireDone(outcome);
            });
  }

  /** Succeeds once the beat has come from which a change to the roster counts. */
  public Future<Void> awaitEffect(Outcome outcome) {
    return awaitBeat(outcome.effectiveUs());
  }

  /** Succeeds once every change to the roster so far counts, whichever request made it. */
  public Future<Void> awaitLatestRoster() {
    // A wrong clock may have dated a change far ahead, and that change will be dated again.
    return ask(api ->
            Math.min(
                api.catalog().rosters().latestStartUs(),
                api.catalog().latestSoundStartUs(api.nowUs())))
        .compose(this::awaitBeat);
  }

  private Future<Void> awaitBeat(long beatUs) {
    long nowUs = clock.nowUs();
    return rest(Math.max(nowUs, beatUs) - nowUs + TimeUnit.MILLISECONDS.toMicros(1));
  }

  /** Asks something of the coordinator that it answers later, and exactly once. */
  public <T> Future<T> visit(BiConsumer<CoordinatorApi, Consumer<T>> errand) {
    if (waiting >= MAX_WAITING) {
      return Future.failedFuture(ApiException.unavailable("too many requests are waiting"));
    }
    return visit(coordinatorThread, errand);
  }

  /**
   * Like {@link #visit}, but ahead of all that waits for the thread. It is for the status, which
   * operators need most when the thread is behind. The caller must space such visits.
   */
  <T> Future<T> visitFirst(BiConsumer<CoordinatorApi, Consumer<T>> errand) {
    return visit(aheadOfOthers, errand);
  }

  private <T> Future<T> visit(Executor way, BiConsumer<CoordinatorApi, Consumer<T>> errand) {
    waiting++;
    Promise<T> result = Promise.promise();
    way.execute(
        () -> {
          clock.set(frontCoordinatorApi.nowUs());
          wasAtFault = frontCoordinatorApi.fault() != null;
          wasRegional = frontCoordinatorApi.answersForItsRegion();
          errand.accept(
              frontCoordinatorApi, value -> apiLoop.execute(() -> result.complete(value)));
        });
    return result.future().andThen(done -> waiting--);
  }

  /** Asks something that may never be answered, and gives nothing after so long. */
  public <T> Future<Optional<T>> visitWithin(
      long patienceUs, BiConsumer<CoordinatorApi, Consumer<T>> errand) {
    Promise<Optional<T>> result = Promise.promise();
    return change(
            api -> {
              errand.accept(
                  api, value -> apiLoop.execute(() -> result.tryComplete(Optional.of(value))));
              return true;
            })
        .compose(
            begun -> {
              rest(patienceUs).onComplete(late -> result.tryComplete(Optional.empty()));
              return result.future();
            });
  }

  private Future<Snapshot> readAnswers(Set<String> ids) {
    return visit(
        (coordinatorApi, reply) ->
            coordinatorApi.whenAnswered(
                ids, () -> reply.accept(Snapshot.take(coordinatorApi, ids))));
  }

  private Future<Void> rest(long durationUs) {
    long durationMs = TimeUnit.MICROSECONDS.toMillis(durationUs);
    return durationMs == 0 ? Future.succeededFuture() : vertx.timer(durationMs);
  }

  private static Outcome requireDone(Outcome outcome) {
    return switch (outcome.kind()) {
      case DONE -> outcome;
      case INVALID -> throw new ApiException(Code.BAD_REQUEST, outcome.problem());
      case NOT_FOUND -> throw new ApiException(Code.NOT_FOUND, outcome.problem());
      case CONFLICT -> throw new ApiException(Code.CONFLICT, outcome.problem());
      case PENDING -> throw ApiException.pending(outcome.problem());
      case UNCERTAIN -> throw new ApiException(Code.UNCERTAIN, outcome.problem());
      case BUSY -> throw ApiException.busy(outcome.problem(), outcome.retryAfterUs());
      case NEEDS_SEQUENCE -> throw new ApiException(Code.SEQUENCE_REQUIRED, outcome.problem());
      case STALE -> throw new ApiException(Code.STALE_WRITE, outcome.problem());
    };
  }
}
