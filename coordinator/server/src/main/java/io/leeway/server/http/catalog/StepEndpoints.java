package io.leeway.server.http.catalog;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import io.leeway.server.http.request.ApiException;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.FairQueue;
import io.leeway.server.http.request.Json;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.leeway.server.timeline.StepBackup;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Saves and restores the steps of windows, in parts, since they may take many gigabytes. */
public final class StepEndpoints {
  private static final String PATH = "/v1/backup/steps";
  private static final int MAX_BODY_BYTES = 16 << 20;

  @SuppressWarnings("ArrayRecordComponent") // Bodies are never compared.
  record Saved(byte[] steps) {}

  private final StepBackup steps;

  /** The disk has one thread for these, so the tokens take turns. */
  private final FairQueue turns;

  public StepEndpoints(StepBackup steps, FairQueue turns) {
    this.steps = steps;
    this.turns = turns;
  }

  public void addTo(Routes routes) {
    routes.add(GET, PATH, request -> save(request, routes));
    routes.add(POST, PATH, request -> restore(request, routes));
  }

  private Future<Reply> save(ApiRequest request, Routes routes) {
    String from = request.allowing("from").parameter("from");
    return turns
        .submit(request, () -> onLoop(steps.save(from)))
        .compose(part -> routes.offLoop(request, () -> Reply.json(part)));
  }

  private Future<Reply> restore(ApiRequest request, Routes routes) {
    return request.stream(MAX_BODY_BYTES)
        .compose(text -> routes.offLoop(request, () -> Json.read(text, Saved.class)))
        .compose(saved -> turns.submit(request, () -> onLoop(steps.restore(saved.steps))))
        .map(Reply.json(Map.of()));
  }

  private static <T> Future<T> onLoop(CompletableFuture<T> work) {
    return Future.fromCompletionStage(work, Vertx.currentContext())
        .recover(
            failure -> {
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              return Future.failedFuture(
                  cause instanceof IllegalArgumentException
                      ? cause
                      : ApiException.unavailable(
                          "this coordinator's steps cannot be used: "
                              + (cause == null || cause.getMessage() == null
                                  ? "its disk does not answer"
                                  : cause.getMessage())));
            });
  }
}
