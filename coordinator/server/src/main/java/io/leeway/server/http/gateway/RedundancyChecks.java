package io.leeway.server.http.gateway;

import io.leeway.catalog.zookeeper.MemberHealth;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.survey.Survey;
import io.leeway.server.redundancy.Redundancy;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cluster's {@link Redundancy} when a client asks. Use it on the API's loop.
 *
 * <p>A script may have stopped a process just before it asked, so each caller gets a check that
 * began after its call. Callers share checks, and checks are spaced, which limits the traffic that
 * clients can cause between coordinators.
 */
public final class RedundancyChecks {
  private static final long PAUSE_MS = 200;
  private static final long SCRAPE_REUSE_MS = 10_000;
  private static final long RECORD_RELAYS_MS = 1_000;

  private final CoordinatorGateway gateway;
  private final Supplier<CompletableFuture<List<MemberHealth>>> catalogCheck;
  private final Vertx vertx;

  /** The callers that wait for the next check to begin. */
  private @Nullable Promise<Redundancy> next;

  private @Nullable Future<Redundancy> forScrapes;
  private boolean busy;

  public RedundancyChecks(
      CoordinatorGateway gateway,
      Supplier<CompletableFuture<List<MemberHealth>>> catalogCheck,
      Vertx vertx) {
    this.gateway = gateway;
    this.catalogCheck = catalogCheck;
    this.vertx = vertx;
  }

  /** Records new relays in the catalog. The loss of one that is not recorded goes unnoticed. */
  public void startRecordingRelays() {
    vertx.setPeriodic(
        RECORD_RELAYS_MS,
        timer ->
            gateway.change(
                coordinatorApi -> {
                  coordinatorApi.recordRelays();
                  return true;
                }));
  }

  /** For scrapes, which come to every coordinator and may come often. It can be 10 s old. */
  public Future<Redundancy> recent() {
    if (forScrapes == null || forScrapes.failed()) {
      forScrapes = check();
      vertx.setTimer(SCRAPE_REUSE_MS, timer -> forScrapes = null);
    }
    return forScrapes;
  }

  public Future<Redundancy> check() {
    if (next == null) {
      next = Promise.promise();
    }
    Future<Redundancy> result = next.future();
    maybeBegin();
    return result;
  }

  private void maybeBegin() {
    Promise<Redundancy> callers = next;
    if (busy || callers == null) {
      return;
    }
    busy = true;
    next = null;
    Future<Survey> survey = gateway.visitFirst(CoordinatorApi::survey);
    Future.fromCompletionStage(catalogCheck.get(), vertx.getOrCreateContext())
        .compose(members -> survey.map(seen -> Redundancy.of(members, seen, Instant.now())))
        .andThen(callers)
        .eventually(() -> vertx.timer(PAUSE_MS))
        .onComplete(
            done -> {
              busy = false;
              maybeBegin();
            });
  }
}
