package io.leeway.client;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * The attempts at one request, of which its timeout allows only a few. A slow one goes on when the
 * next begins, and may still be the one that succeeds. If it were cancelled its TLS handshake would
 * be wasted, and a busy process could spend all its time on handshakes that it never finished.
 */
final class HedgedRequest implements AutoCloseable {
  record Attempt(URI coordinator, long sentUs, CompletableFuture<HttpResponse<byte[]>> exchange) {}

  private static final long RUN_ON_US = 5_000_000;

  private final HttpClient http;
  private final LocalClock clock;
  private final BodyHandler<byte[]> receiver;
  private final List<Attempt> started = new ArrayList<>();
  private final BlockingQueue<Attempt> ended = new LinkedBlockingQueue<>();
  private boolean latestEnded;

  HedgedRequest(HttpClient http, LocalClock clock, BodyHandler<byte[]> receiver) {
    this.receiver = receiver;
    this.http = http;
    this.clock = clock;
  }

  void start(URI coordinator, HttpRequest request) {
    long sentUs = clock.nowUs();
    // The request's own timeout would stop counting at the headers, and miss a stalled body.
    Attempt attempt =
        new Attempt(coordinator, sentUs, SpareThreads.sendOnOwnThread(http, request, receiver));
    started.add(attempt);
    latestEnded = false;
    attempt.exchange().whenComplete((response, failure) -> ended.add(attempt));
  }

  /** The next to end, or null once the time is up or the latest has been returned. */
  @Nullable Attempt awaitEnd(long untilUs) throws InterruptedException {
    if (latestEnded) {
      return null;
    }
    Attempt next = ended.poll(untilUs - clock.nowUs(), MICROSECONDS);
    latestEnded = next == started.get(started.size() - 1);
    return next;
  }

  /** Lets the other attempts run on for a while, since to cancel one closes its connection. */
  void onServed() {
    for (Attempt other : started) {
      if (!other.exchange().isDone()) {
        CompletableFuture.delayedExecutor(RUN_ON_US, MICROSECONDS, Runnable::run)
            .execute(() -> other.exchange().cancel(true));
      }
    }
    started.clear();
  }

  @Override
  public void close() {
    started.forEach(attempt -> attempt.exchange().cancel(true));
  }
}
