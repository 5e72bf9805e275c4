package io.leeway.server.http;

import static io.vertx.core.http.HttpMethod.GET;
import static io.vertx.core.http.HttpMethod.POST;

import io.leeway.core.answer.Answer;
import io.leeway.protocol.datagram.Names;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import java.util.List;
import java.util.Set;

/** Opens streams of server-sent events. */
final class WatchEndpoints {
  /** Room for 50,000 long ids. */
  private static final int MAX_BODY_BYTES = 6 << 20;

  private final Gateway gateway;
  private final WatchStreams streams;
  private final ApiClock clock;

  WatchEndpoints(Gateway gateway, WatchStreams streams, ApiClock clock) {
    this.gateway = gateway;
    this.streams = streams;
    this.clock = clock;
  }

  void addTo(Routes routes) {
    routes.addStream(GET, "/v1/watch", this::watchByParameters);
    routes.addStream(POST, "/v1/watch", this::watchByBody);
  }

  private Future<?> watchByParameters(Call call) {
    call.allowing("query", "after_us");
    return watch(call, call.parameters("query"), call.whole("after_us", 0));
  }

  private Future<?> watchByBody(Call call) {
    return call.allowing()
        .text(MAX_BODY_BYTES)
        .map(text -> new Body(text, List.of("queries", "after_us")))
        .compose(
            body ->
                watch(
                    call,
                    body.has("queries") ? body.texts("queries") : List.of(),
                    body.has("after_us") ? body.whole("after_us") : 0));
  }

  private Future<Void> watch(Call call, List<String> ids, long afterUs) {
    ids.forEach(id -> Names.checkText("query id", id));
    Set<String> queries = Set.copyOf(ids);
    long resumeUs = Math.max(afterUs, call.wholeHeader("Last-Event-ID", 0));
    return gateway
        .snapshot(queries)
        .andThen(
            taken -> {
              if (taken.succeeded() && !call.response().closed()) {
                open(call.response(), queries, resumeUs, taken.result());
              }
            })
        .mapEmpty();
  }

  /** The snapshot came by the same queue as the feed, so nothing is missed or seen out of order. */
  private void open(
      HttpServerResponse response, Set<String> queries, long afterUs, Snapshot snapshot) {
    WatchStream stream = new WatchStream(new ResponseSocket(response), clock, afterUs);
    streams.add(stream, queries);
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
        stream.offerState(answer.query(), Event.answer(answer));
      }
    }
    stream.flush();
  }

  private record ResponseSocket(HttpServerResponse response) implements WatchStream.Socket {
    @Override
    public Future<Void> write(Buffer bytes) {
      return response.write(bytes);
    }

    @Override
    public void close() {
      response.reset();
    }
  }
}
