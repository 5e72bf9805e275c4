package io.leeway.server.http.watch;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import io.leeway.coordinator.answer.Answer;
import io.leeway.protocol.datagram.Names;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.gateway.Snapshot;
import io.leeway.server.http.request.ApiClock;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.Body;
import io.leeway.server.http.request.FairQueue;
import io.leeway.server.http.request.Routes;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Opens streams of server-sent events. */
public final class WatchEndpoints {
  /** Room for 50,000 long ids. */
  private static final int MAX_BODY_BYTES = 6 << 20;

  /** A longer list of ids is read on a worker, and waits its turn. */
  private static final int SMALL_BODY_BYTES = 64 << 10;

  private record Request(Set<String> queries, long afterUs) {
    /** Not {@code Set.copyOf}, which takes quadratic time over ids with equal hash codes. */
    static Request of(List<String> ids, long afterUs) {
      ids.forEach(id -> Names.checkText("query id", id));
      return new Request(new HashSet<>(ids), afterUs);
    }

    static Request parse(String text) {
      Body body = new Body(text, List.of("queries", "after_us"));
      return of(
          body.has("queries") ? body.texts("queries") : List.of(),
          body.has("after_us") ? body.whole("after_us") : 0);
    }
  }

  private final CoordinatorGateway gateway;
  private final FairQueue largeWatches;
  private final WatchStreams streams;
  private final ApiClock clock;

  public WatchEndpoints(
      CoordinatorGateway gateway, WatchStreams streams, FairQueue largeWatches, ApiClock clock) {
    this.largeWatches = largeWatches;
    this.gateway = gateway;
    this.streams = streams;
    this.clock = clock;
  }

  public void addTo(Routes routes) {
    routes.addStream(GET, "/v1/watch", this::watchByParameters);
    routes.addStream(POST, "/v1/watch", request -> watchByBody(request, routes));
  }

  private Future<?> watchByParameters(ApiRequest request) {
    request.allowing("query", "after_us");
    return watch(
        request,
        Request.of(request.parameters("query"), request.whole("after_us", 0)),
        gateway::startWatch);
  }

  private Future<?> watchByBody(ApiRequest request, Routes routes) {
    return request
        .allowing()
        .text(MAX_BODY_BYTES)
        .compose(
            text ->
                request.bodyBytes() <= SMALL_BODY_BYTES
                    ? watch(request, Request.parse(text), gateway::startWatch)
                    : largeWatches.submit(request, () -> watchMany(request, routes, text)));
  }

  private Future<Void> watchMany(ApiRequest request, Routes routes, String text) {
    return routes
        .offLoop(request, () -> Request.parse(text))
        .compose(
            wanted ->
                watch(
                    request,
                    wanted,
                    ids ->
                        gateway.changeCostly(
                            request, coordinatorApi -> Snapshot.startWatch(coordinatorApi, ids))));
  }

  private Future<Void> watch(
      ApiRequest request, Request wanted, Function<Set<String>, Future<Snapshot>> takeSnapshot) {
    long resumeUs = Math.max(wanted.afterUs(), request.wholeHeader("Last-Event-ID", 0));
    request.requireShareOfLoop();
    return takeSnapshot
        .apply(wanted.queries())
        .map(taken -> request.onLoop(() -> open(request, wanted.queries(), resumeUs, taken)))
        .mapEmpty();
  }

  /**
   * The snapshot came by the same queue as the feed, so nothing is missed or seen out of order.
   *
   * @return false if the client has gone
   */
  private boolean open(ApiRequest request, Set<String> queries, long afterUs, Snapshot snapshot) {
    HttpServerResponse response = request.response();
    if (response.closed()) {
      return false;
    }
    WatchStream stream = new WatchStream(new ResponseSocket(request), clock, afterUs);
    streams.add(request.owner(), stream, queries);
    gateway.onWatchOpened(queries);
    response
        .setChunked(true)
        .putHeader(HttpHeaders.CONTENT_TYPE, "text/event-stream")
        .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
        // Without this, an nginx in front would hold answers back until they had expired.
        .putHeader("X-Accel-Buffering", "no")
        .closeHandler(closed -> streams.remove(stream));
    stream.offerHeartbeat(Event.heartbeat(clock.nowUs(), snapshot.problem() == null));
    for (Answer answer : snapshot.answers()) {
      if (Snapshot.wasPublished(answer)) {
        stream.offerState(answer.query(), streams.eventOf(answer));
      }
    }
    stream.flush();
    return true;
  }

  private record ResponseSocket(ApiRequest request) implements WatchStream.Socket {
    @Override
    public boolean hasTurn() {
      return request.mayWrite();
    }

    @Override
    public Future<Void> write(Buffer bytes) {
      return request.write(bytes);
    }

    @Override
    public void close() {
      request.response().reset();
    }
  }
}
