package io.leeway.server.http.prometheus;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import io.leeway.coordinator.answer.Answer;
import io.leeway.model.work.WorkMeter;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.gateway.Snapshot;
import io.leeway.server.http.gateway.TimelineGateway;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.leeway.server.series.PromSelector;
import io.leeway.server.series.Recall;
import io.leeway.server.timeline.Read;
import io.vertx.core.Future;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Adds endpoints that take Prometheus's parameters, and fail in its style. */
record PrometheusRoutes(Routes routes, CoordinatorGateway gateway, TimelineGateway timeline) {
  /** About two seconds of a worker, in which a request can test every series of a full history. */
  static final long MAX_STEPS = 20_000_000;

  /** A client's "now" may be this far back, by a slow clock or a slow request. */
  private static final long RECENT_US = 30_000_000;

  /** This holds the longest query, even if half of its characters are escaped. */
  private static final int MAX_BODY_BYTES = 256 << 10;

  void addBothWays(String path, BiFunction<ApiRequest, PrometheusForm, Future<Reply>> endpoint) {
    addGet(path, endpoint);
    routes.add(POST, path, request -> serve(request, endpoint));
  }

  void addGet(String path, BiFunction<ApiRequest, PrometheusForm, Future<Reply>> endpoint) {
    routes.add(GET, path, request -> serve(request, endpoint));
  }

  <T> Future<T> offLoop(ApiRequest request, Callable<T> work) {
    return routes.offLoop(request, work);
  }

  /**
   * Reads the history for one instant. If that is recent, the queries are first answered here, so
   * that a program which acts on the result is given the present beat, whatever the peers do.
   */
  <T> Future<T> atInstant(ApiRequest request, Read read, long nowUs, Function<Recall, T> use) {
    if (read.firstUs() < nowUs - RECENT_US) {
      return overRange(request, read, use);
    }
    return gateway
        .confirmUnlessAny(query -> true)
        .compose(ready -> awaitAnswers(Set.copyOf(read.queries()), nowUs))
        .compose(
            answered ->
                read.firstUs() >= nowUs
                    ? timeline.readPresent(request, all -> all.readPresent(read))
                    : readRecent(request, read))
        .compose(recall -> offLoop(request, () -> use.apply(recall)));
  }

  /** A client's own "now" is always past, and must not wait behind reads of the disk. */
  private Future<Recall> readRecent(ApiRequest request, Read read) {
    return timeline
        .readPresent(request, all -> all.readIfInMemory(read))
        .compose(
            found ->
                found
                    .map(Future::succeededFuture)
                    .orElseGet(() -> timeline.read(request, all -> all.read(read))));
  }

  /** Reads what the coordinators have recorded, and has no query answered for the purpose. */
  <T> Future<T> overRange(ApiRequest request, Read read, Function<Recall, T> use) {
    return gateway
        .confirmUnlessAny(query -> true)
        .compose(ready -> timeline.read(request, all -> all.read(read)))
        .compose(recall -> offLoop(request, () -> use.apply(recall)));
  }

  /** No ids means all. */
  private Future<?> awaitAnswers(Set<String> ids, long askedAtUs) {
    Future<Boolean> hadAll =
        ids.isEmpty()
            ? gateway.keepAnsweringAll().map(false)
            : gateway
                .snapshot(ids)
                .map(now -> now.answers().stream().allMatch(answer -> isFrom(askedAtUs, answer)));
    return hadAll
        .compose(kept -> gateway.awaitPresentBeat())
        .compose(
            closed ->
                hadAll.result()
                    ? Future.succeededFuture()
                    : gateway.requireAnswersSince(askedAtUs).mapEmpty());
  }

  private static boolean isFrom(long askedAtUs, Answer answer) {
    return Snapshot.wasPublished(answer) && answer.timestampUs() <= askedAtUs;
  }

  private Future<Reply> serve(
      ApiRequest request, BiFunction<ApiRequest, PrometheusForm, Future<Reply>> endpoint) {
    String inUrl = request.encodedParameters();
    return request
        .text(MAX_BODY_BYTES)
        .compose(
            body ->
                offLoop(request, () -> new PrometheusForm(body + "&" + inUrl))
                    .compose(form -> endpoint.apply(request, form))
                    .recover(failure -> refusal(request, failure)));
  }

  private static Future<Reply> refusal(ApiRequest request, Throwable failure) {
    Routes.passOnWait(request, failure);
    Reply reply;
    if (failure instanceof ApiException refused) {
      int status = refused.code().httpStatus();
      reply =
          Envelope.refusal(status, status < 500 ? "bad_data" : "unavailable", failure.getMessage());
    } else if (failure instanceof IllegalArgumentException) {
      reply = Envelope.refusal(400, "bad_data", failure.getMessage());
    } else if (failure instanceof PromSelector.NoUsableInterval) {
      reply = Envelope.refusal(422, "execution", failure.getMessage());
    } else if (failure instanceof WorkMeter.Overrun) {
      reply =
          Envelope.refusal(
              422, "execution", "that takes too long; name a query, or use simpler patterns");
    } else {
      return Future.failedFuture(failure);
    }
    return Future.succeededFuture(reply);
  }
}
