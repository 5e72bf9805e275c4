package io.leeway.server.http.gateway;

import io.leeway.protocol.time.Clock;
import io.leeway.server.http.request.ApiRequest;
import io.leeway.server.http.request.FairQueue;
import io.leeway.server.timeline.Timeline;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** The way from the API's loop to the timeline and back. */
public final class TimelineGateway {
  /** More than the timeline has workers, since a read may be waiting for a peer. */
  private static final int READS_AT_ONCE = 4;

  private final Timeline timeline;
  private final Executor loop;
  private final FairQueue ofPast;
  private final FairQueue ofPresent;

  public TimelineGateway(Timeline timeline, Executor loop) {
    this.timeline = timeline;
    this.loop = loop;
    this.ofPast = new FairQueue(READS_AT_ONCE, loop, Clock.SYSTEM);
    this.ofPresent = new FairQueue(READS_AT_ONCE, loop, Clock.SYSTEM);
  }

  /** Makes a read in its token's turn. It finds every answer that the loop has seen. */
  public <T> Future<T> read(ApiRequest request, Function<Timeline, CompletableFuture<T>> read) {
    return ofPast.submit(request, () -> start(read));
  }

  /** The same for a read that needs no disk or peer, and must not wait behind those that do. */
  public <T> Future<T> readPresent(
      ApiRequest request, Function<Timeline, CompletableFuture<T>> read) {
    return ofPresent.submit(request, () -> start(read));
  }

  private <T> Future<T> start(Function<Timeline, CompletableFuture<T>> read) {
    Promise<T> result = Promise.promise();
    timeline
        .whenRecorded()
        .thenCompose(recorded -> read.apply(timeline))
        .whenCompleteAsync(
            (value, failure) ->
                result.complete(
                    value, failure instanceof CompletionException ? failure.getCause() : failure),
            loop);
    return result.future();
  }
}
