package io.leeway.server.http.answers;

import static io.vertx.core.http.HttpMethod.GET;

import io.leeway.protocol.time.Timetable;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.gateway.TimelineGateway;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.leeway.server.series.Point;
import io.leeway.server.series.Recall;
import io.leeway.server.series.Resolution;
import io.leeway.server.series.Series;
import io.leeway.server.series.TrackFilter;
import io.leeway.server.store.Spans;
import io.leeway.server.store.Spans.Span;
import io.leeway.server.timeline.Read;
import io.leeway.server.timeline.Timeline;
import io.leeway.server.timeline.Transition;
import io.vertx.core.Future;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gives a query's past answers, and the transitions of some queries or of all. */
public record HistoryEndpoints(
    CoordinatorGateway gateway, TimelineGateway timeline, Routes routes) {
  private static final int DEFAULT_POINTS = 1_000;
  private static final int DEFAULT_TRANSITIONS = 100;
  private static final int MAX_LIMIT = 10_000;

  /** A little more than a beat lasts by default. */
  private static final long USUAL_BEAT_US = 2_000_000;

  /** An answer may be for an instant this far ahead of the API's clock. */
  private static final long AHEAD_US = 1_000_000;

  record HistoryJson(
      String query, List<Point> answers, List<GapJson> gaps, List<String> unanswered) {}

  record GapJson(long fromUs, long untilUs) {
    static GapJson of(Span gap) {
      return new GapJson(gap.from(), gap.until());
    }
  }

  record TransitionsJson(
      List<Transition> transitions, boolean cut, List<GapJson> gaps, List<String> unanswered) {
    /** A span that was given no start begins at the first record. */
    static TransitionsJson of(Timeline.Transitions found) {
      List<GapJson> gaps =
          found.gaps().stream().filter(gap -> gap.from() > 0).map(GapJson::of).toList();
      return new TransitionsJson(found.all(), found.isCut(), gaps, found.unanswered());
    }
  }

  public void addRoutes() {
    routes.add(GET, "/v1/queries/:id/history", this::history);
    routes.add(GET, "/v1/transitions", this::transitions);
  }

  private Future<Reply> history(ApiRequest request) {
    String id = request.id("query id");
    request.allowing("from_us", "until_us", "limit", "label", "resolution", "stale");
    long nowUs = gateway.nowUs();
    Map<String, String> labels = labelsIn(request);
    Lookup lookup =
        new Lookup(
            id,
            labels,
            resolutionIn(request),
            request.whole("from_us", 0),
            Math.min(request.whole("until_us", Long.MAX_VALUE), nowUs + AHEAD_US),
            (int) Math.min(request.whole("limit", DEFAULT_POINTS), MAX_LIMIT));
    Future<?> exists =
        request.flag("stale")
            ? gateway
                .ask(api -> api.catalog().queries().containsKey(id))
                .compose(isKnown -> isKnown ? Future.succeededFuture() : gateway.requireQuery(id))
            : gateway.requireQuery(id);
    return exists
        .transform(
            found ->
                found.succeeded() || isNotFound(found.cause())
                    ? timeline
                        .read(request, lookup::readFrom)
                        .compose(recall -> orRefusal(recall, id, found.cause()))
                    : Future.<Recall>failedFuture(found.cause()))
        .compose(recall -> routes.offLoop(request, () -> Reply.json(lookup.jsonOf(recall, nowUs))))
        .recover(HistoryEndpoints::refusal);
  }

  private static boolean isNotFound(Throwable failure) {
    return failure instanceof ApiException refused && refused.code() == ApiException.Code.NOT_FOUND;
  }

  /** A query that has been deleted keeps its past, so only one without any is unknown. */
  private static Future<Recall> orRefusal(Recall recall, String id, @Nullable Throwable notFound) {
    return notFound == null || !recall.rows().getOrDefault(id, List.of()).isEmpty()
        ? Future.succeededFuture(recall)
        : Future.failedFuture(notFound);
  }

  /** It asks nothing of the catalog, since it is wanted most when things have gone wrong. */
  private Future<Reply> transitions(ApiRequest request) {
    request.allowing("query", "from_us", "until_us", "limit");
    Set<String> ids = Set.copyOf(request.parameters("query"));
    long fromUs = request.whole("from_us", 0);
    long untilUs = Math.min(request.whole("until_us", Long.MAX_VALUE), Long.MAX_VALUE - 1) + 1;
    int limit = (int) Math.min(request.whole("limit", DEFAULT_TRANSITIONS), MAX_LIMIT);
    return timeline
        .read(request, all -> all.transitions(ids, fromUs, untilUs, limit))
        .compose(found -> routes.offLoop(request, () -> Reply.json(TransitionsJson.of(found))))
        .recover(HistoryEndpoints::refusal);
  }

  private static Future<Reply> refusal(Throwable failure) {
    String problem = failure instanceof ApiException ? null : Timeline.refusalIn(failure);
    return Future.failedFuture(problem == null ? failure : ApiException.badRequest(problem));
  }

  private static Resolution resolutionIn(ApiRequest request) {
    String text = Objects.requireNonNullElse(request.parameter("resolution"), "beat");
    for (Resolution resolution : Resolution.values()) {
      if (resolution.name().toLowerCase(Locale.ROOT).equals(text)) {
        return resolution;
      }
    }
    throw ApiException.badRequest("give resolution as beat, minute or hour");
  }

  private static Map<String, String> labelsIn(ApiRequest request) {
    Map<String, String> labels = new HashMap<>();
    for (String label : request.parameters("label")) {
      String[] nameAndValue = label.split("=", 2);
      if (nameAndValue.length < 2) {
        throw ApiException.badRequest("give each label of the group as label=NAME=VALUE");
      }
      labels.put(nameAndValue[0], nameAndValue[1]);
    }
    return labels;
  }

  /** A request for the last points of one track between two instants, both included. */
  private record Lookup(
      String id,
      Map<String, String> labels,
      Resolution resolution,
      long fromUs,
      long untilUs,
      int limit) {

    /** It first reads only as far back as the limit usually reaches. */
    CompletableFuture<Recall> readFrom(Timeline timeline) {
      long nearUs = untilUs - (limit + 1) * Math.max(USUAL_BEAT_US, resolution.spanUs());
      return timeline
          .read(since(Math.max(fromUs, nearUs)))
          .thenCompose(
              near ->
                  nearUs <= fromUs || pointsIn(near).size() >= limit
                      ? CompletableFuture.completedFuture(near)
                      : timeline.read(since(fromUs)));
    }

    HistoryJson jsonOf(Recall recall, long nowUs) {
      List<Point> all = pointsIn(recall);
      List<Point> last = all.subList(Math.max(0, all.size() - limit), all.size());
      boolean startsAsAsked = last.isEmpty() || (fromUs > 0 && all.size() < limit);
      long startUs = startsAsAsked ? fromUs : Math.max(fromUs, last.get(0).timestampUs());
      List<Span> recorded =
          recall.points(id, /* isWhole= */ true).stream()
              .map(point -> new Span(point.timestampUs(), point.expiresUs()))
              .toList();
      // A summary ends at the next beat, whose answer may still be on its way.
      long dueUs = resolution == Resolution.BEAT ? nowUs : nowUs - Timetable.PREVIOUS_EXPIRY_US;
      List<GapJson> gaps =
          Spans.of(startUs, limit == 0 ? startUs : Math.min(untilUs, dueUs))
              .without(recorded)
              .all()
              .stream()
              .map(GapJson::of)
              .toList();
      return new HistoryJson(id, last, gaps, recall.unanswered());
    }

    private Read since(long startUs) {
      TrackFilter filter = TrackFilter.exactly(Series.trackOf(id, labels));
      return Read.between(id, filter, resolution, startUs, untilUs + 1);
    }

    /** A summary counts if any of its time is asked for, and an answer if its instant is. */
    private List<Point> pointsIn(Recall recall) {
      return recall.points(id, labels.isEmpty()).stream()
          .filter(
              one -> (one.summary() == null ? one.timestampUs() : one.expiresUs() - 1) >= fromUs)
          .filter(one -> one.timestampUs() <= untilUs)
          .toList();
    }
  }
}
