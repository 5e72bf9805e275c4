package io.leeway.server.http.prometheus;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import io.leeway.model.work.WorkMeter;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.leeway.server.series.Selection;
import io.vertx.core.Future;
import java.util.concurrent.Callable;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Adds endpoints that take Prometheus's parameters, and fail in its style. */
record PrometheusRoutes(
    Routes routes, CoordinatorGateway gateway, Supplier<Future<Void>> historyWritten) {
  /** About two seconds of a worker, in which a request can test every series of a full history. */
  static final long MAX_STEPS = 20_000_000;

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

  /** Reads the history, which has only the queries that are answered here. */
  <T> Future<T> fromHistory(ApiRequest request, Callable<T> read) {
    long askedAtUs = gateway.nowUs();
    return gateway
        .confirmUnlessAny(query -> true)
        .compose(ready -> gateway.keepAnsweringAll())
        .compose(kept -> gateway.awaitPresentBeat())
        .compose(closed -> gateway.requireAnswersSince(askedAtUs))
        .compose(answered -> historyWritten.get())
        .compose(written -> offLoop(request, read));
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
                    .recover(PrometheusRoutes::refusal));
  }

  private static Future<Reply> refusal(Throwable failure) {
    Reply reply;
    if (failure instanceof ApiException refused) {
      int status = refused.code().httpStatus();
      reply =
          Envelope.refusal(status, status < 500 ? "bad_data" : "unavailable", failure.getMessage());
    } else if (failure instanceof IllegalArgumentException) {
      reply = Envelope.refusal(400, "bad_data", failure.getMessage());
    } else if (failure instanceof Selection.NoUsableInterval) {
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
