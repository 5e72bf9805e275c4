package io.leeway.server.http.answers;

import static io.vertx.core.http.HttpMethod.GET;

import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.survey.Survey;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.gateway.Snapshot;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.vertx.core.Future;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** Gives a query's current answer, a fresh one, or who is missing. */
public final class AnswerEndpoints {
  private final CoordinatorGateway gateway;
  private final FreshReads freshReads;

  private record Reading(TimeInterval lastInstant, Timetable timetable, Snapshot latest) {
    static Reading take(CoordinatorApi api, String id) {
      return new Reading(
          api.lastInstantOf(id),
          api.catalog().settings().timetable(),
          Snapshot.take(api, Set.of(id)));
    }
  }

  private record Refresh(long instantUs, Timetable timetable, Snapshot latest) {}

  public AnswerEndpoints(CoordinatorGateway gateway, FreshReads freshReads) {
    this.gateway = gateway;
    this.freshReads = freshReads;
  }

  public void addTo(Routes routes) {
    routes.add(GET, "/v1/queries/:id/answer", this::answer);
    routes.add(GET, "/v1/queries/:id/missing", request -> missing(request, routes));
  }

  /** It asks nothing of the catalog, since it is wanted most when things have gone wrong. */
  private Future<Reply> missing(ApiRequest request, Routes routes) {
    return lastKnown(request.allowing().id("query id"))
        .compose(
            answer -> {
              if (!Snapshot.wasPublished(answer)) {
                throw ApiException.unavailable("the query has no current answer");
              } else if (!knowsItsMembers(answer)) {
                throw ApiException.unavailable(
                    "the query's answer does not say who is missing, since it is unavailable");
              }
              return failingInputs(answer)
                  .compose(
                      inputs ->
                          routes.offLoop(
                              request, () -> Reply.json(MissingJson.of(answer, inputs))));
            });
  }

  /** The inputs are only advice, so the members are listed even if the survey fails. */
  private Future<Map<String, List<String>>> failingInputs(Answer answer) {
    if (answer.missing() == 0) {
      return Future.succeededFuture(Map.of());
    }
    Future<Survey> survey = gateway.visit(CoordinatorApi::survey);
    return survey.map(Survey::failingInputs).otherwise(Map.of());
  }

  /** The answer of a coordinator that is cut off, or of a suspended query, counts nobody. */
  private static boolean knowsItsMembers(Answer answer) {
    return answer.status() != Status.UNAVAILABLE
        || answer.members() > 0
        || answer.reason() == Reason.NO_MEMBERS
        || answer.reason() == Reason.NO_SERIES;
  }

  /** By this coordinator's copy of the catalog, which may be behind or not yet loaded. */
  private Future<Answer> lastKnown(String id) {
    return gateway
        .snapshot(Set.of(id))
        .compose(
            snapshot ->
                snapshot.answers().isEmpty()
                    ? gateway.requireQuery(id).compose(exists -> current(id))
                    : Future.succeededFuture(snapshot.answers().get(0)));
  }

  private Future<Reply> answer(ApiRequest request) {
    String id = request.id("query id");
    // fresh gives an answer about now and not about the last beat, a gain that was not measured. It
    // is off by default because it costs a message from each member. Turn it on for a single read
    // just before acting. No journal entry weighs it; journal/far-clocks.md has the cost of such
    // polls.
    boolean fresh = request.allowing("fresh", "stale", "after_us").flag("fresh");
    OptionalLong afterUs = afterUs(request);
    // stale gives what was last known, with no quorum; there is no figure for that gain. It is off
    // by default because such an answer is in no order, and never usable. Turn it on to look around
    // while the catalog is down. See journal/missing-members.md.
    if (request.flag("stale")) {
      if (fresh) {
        throw ApiException.badRequest("give fresh or stale, and not both");
      } else if (request.parameter("after_us") != null) {
        throw ApiException.badRequest("a stale answer is in no order, so leave out after_us");
      }
      return lastKnown(id).map(answer -> reply(request, answer));
    } else if (gateway.wasRegional()) {
      return fromRegion(id, fresh, afterUs).map(answer -> reply(request, answer));
    }
    return gateway
        .requireQuery(id)
        .compose(exists -> fresh ? fresh(id, afterUs.orElse(0)) : inOrder(id, afterUs))
        .compose(answer -> afterUs.isPresent() ? Future.succeededFuture(answer) : recorded(answer))
        .map(answer -> reply(request, answer));
  }

  /**
   * A coordinator that is cut off cannot learn what others have been asked, so a reader that does
   * not say what it has seen gets the next beat. Nor can it tell that a query does not exist.
   */
  private Future<Answer> fromRegion(String id, boolean fresh, OptionalLong afterUs) {
    return gateway
        .snapshot(Set.of(id))
        .map(
            last ->
                last.answers().stream().findAny().map(this::ofRegion).orElseThrow(() -> cutOff()))
        .compose(
            last -> {
              if (afterUs.isEmpty()) {
                return answerToNextBeat(id);
              }
              return fresh ? fresh(id, afterUs.getAsLong()) : inOrder(id, afterUs);
            })
        .map(this::ofRegion);
  }

  private Answer ofRegion(Answer answer) {
    if (!isOfRegion(answer)) {
      throw cutOff();
    }
    return answer;
  }

  /** Returns whether no coordinator beyond the cut could give a better answer. */
  private boolean isOfRegion(Answer answer) {
    return gateway.wasRegional()
        && Snapshot.wasPublished(answer)
        && answer.reason() != Reason.CATALOG_UNCONFIRMED
        && (answer.mayBeActedOn() || answer.reason() != Reason.ZONE_SILENT);
  }

  private static ApiException cutOff() {
    return ApiException.unavailable(
        "it is cut off from the catalog, and answers only the queries that select its own region's"
            + " servers; a watch, or a read with stale=true, gives what it knows");
  }

  private Future<Answer> current(String id) {
    return gateway.snapshot(Set.of(id)).map(snapshot -> usable(id, snapshot));
  }

  /**
   * The reader's next request may go to a coordinator that has not heard of this instant. If the
   * catalog cannot be told of it, the reader gets the next beat, which all know of.
   */
  private Future<Answer> recorded(Answer answer) {
    return record(answer)
        .compose(done -> done ? Future.succeededFuture(answer) : nextBeat(answer.query()));
  }

  private Future<Boolean> record(Answer answer) {
    return gateway.visit((api, reply) -> api.recordRead(answer, reply));
  }

  private Future<Answer> answerToNextBeat(String id) {
    return gateway
        .ask(api -> api.catalog().settings().timetable())
        .compose(timetable -> freshReads.upToNextBeat(id, gateway.nowUs(), timetable));
  }

  private Future<Answer> nextBeat(String id) {
    return answerToNextBeat(id)
        .compose(
            answer ->
                record(answer)
                    .map(
                        done -> {
                          if (!done) {
                            throw ApiException.unavailable("cannot reach the catalog");
                          }
                          return answer;
                        }));
  }

  private static OptionalLong afterUs(ApiRequest request) {
    long afterUs = request.whole("after_us", request.wholeHeader("Last-Event-ID", -1));
    return afterUs < 0 ? OptionalLong.empty() : OptionalLong.of(afterUs);
  }

  /**
   * A client that does not say what it has seen may have seen whatever any coordinator has given.
   */
  private Future<Answer> inOrder(String id, OptionalLong afterUs) {
    Future<Reading> taken =
        gateway.visit(
            (api, reply) ->
                api.whenAnswered(Set.of(id), () -> reply.accept(Reading.take(api, id))));
    return taken.compose(
        reading -> {
          Answer answer = usable(id, reading.latest());
          if (!Snapshot.wasPublished(answer)
              && afterUs.orElse(Long.MAX_VALUE) > answer.timestampUs()) {
            answer = standIn(reading, answer);
          }
          long floorUs = afterUs.orElse(reading.lastInstant().latestUs());
          if (answer.timestampUs() >= floorUs) {
            return Future.succeededFuture(answer);
          }
          // A beat's answer comes unasked, but this coordinator may have missed any other instant.
          return reading.timetable().isBeat(floorUs)
              ? freshReads.next(id, floorUs, reading.timetable())
              : fresh(id, floorUs);
        });
  }

  /** That there is no answer is as true of the last instant as of any earlier one. */
  private static Answer standIn(Reading reading, Answer none) {
    return Answer.unavailable(
        reading.latest().queries().get(0),
        Math.max(none.timestampUs(), reading.lastInstant().earliestUs()),
        none.expiresUs(),
        Reason.NO_CURRENT_ANSWER);
  }

  private Future<Answer> fresh(String id, long afterUs) {
    return gateway
        .change(coordinatorApi -> refresh(coordinatorApi, id))
        .compose(
            refresh -> {
              Answer latest = usable(id, refresh.latest());
              long floorUs = Math.max(afterUs, refresh.instantUs());
              return Snapshot.wasPublished(latest) && latest.timestampUs() >= floorUs
                  ? Future.succeededFuture(latest)
                  : freshReads.next(id, floorUs, refresh.timetable());
            });
  }

  /** With the budget for probes spent, the next beat's answer is as fresh, only later. */
  private static Refresh refresh(CoordinatorApi coordinatorApi, String id) {
    long instantUs = coordinatorApi.refresh(id).orElseGet(coordinatorApi::nowUs);
    return new Refresh(
        instantUs,
        coordinatorApi.catalog().settings().timetable(),
        Snapshot.take(coordinatorApi, Set.of(id)));
  }

  /** An unhealthy coordinator refuses the request, so that the client tries another. */
  private Answer usable(String id, Snapshot snapshot) {
    if (snapshot.answers().isEmpty()) {
      throw ApiException.noSuchQuery(id);
    }
    Answer answer = snapshot.answers().get(0);
    if (snapshot.problem() != null && answer.status() != Status.BOUNDED && !isOfRegion(answer)) {
      throw ApiException.unavailable(snapshot.problem());
    }
    return answer;
  }

  private static Reply reply(ApiRequest request, Answer answer) {
    Reply reply = request.onLoop(() -> Reply.json(AnswerJson.of(answer)));
    return Snapshot.wasPublished(answer) ? reply.expiringAt(answer.expiresUs()) : reply;
  }
}
