package io.leeway.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures how far one coordinator is, and whether it is ready, by requests to its {@code /readyz}.
 * The clients of a process share one for each coordinator. Any thread may call.
 */
final class RoundTripProbe {
  /** The round trip is the least of these, so a lost packet or a busy moment does not change it. */
  private static final int SAMPLES_KEPT = 12;

  /** Three probes. Fewer can all fall in one busy moment, such as the start of the process. */
  private static final int SAMPLES_TO_CONFIRM = 6;

  /** A coordinator whose readiness or distance is in doubt is probed this many times as often. */
  private static final int DOUBT_FACTOR = 10;

  private static final long TIMEOUT_MS = 3_000;
  private static final Map<HttpClient, Map<URI, RoundTripProbe>> ALL = new WeakHashMap<>();

  private final HttpRequest request;
  private final Deque<Long> samplesUs = new ArrayDeque<>();
  private OptionalLong startedNs = OptionalLong.empty();

  /** When the last probe that found the coordinator ready began. */
  private OptionalLong readyNs = OptionalLong.empty();

  private OptionalLong failedNs = OptionalLong.empty();
  private boolean running;
  private boolean unready;

  private RoundTripProbe(URI coordinator) {
    this.request = HttpRequest.newBuilder(coordinator.resolve("/readyz")).build();
  }

  static RoundTripProbe of(HttpClient http, URI coordinator) {
    synchronized (ALL) {
      return ALL.computeIfAbsent(http, any -> new HashMap<>())
          .computeIfAbsent(coordinator, RoundTripProbe::new);
    }
  }

  /** Returns at once. A probe is two requests, because the first may have to open a connection. */
  void startIfDue(HttpClient http, long intervalUs) {
    if (claimIfDue(intervalUs)) {
      sample(http).thenCompose(first -> sample(http)).whenComplete((reply, failure) -> end(reply));
    }
  }

  /** Empty until the coordinator has replied once. */
  synchronized OptionalLong roundTripUs() {
    return samplesUs.stream().mapToLong(Long::longValue).min();
  }

  /** Empty until there are enough samples to tell a far coordinator from a busy moment. */
  synchronized OptionalLong confirmedRoundTripUs() {
    return samplesUs.size() < SAMPLES_TO_CONFIRM ? OptionalLong.empty() : roundTripUs();
  }

  /** A client has given up on the coordinator, and needs to know soon when it is ready again. */
  synchronized void onFailure(long nanoTime) {
    failedNs = OptionalLong.of(nanoTime);
  }

  /** Whether the last probe had no reply, or was told that the coordinator cannot answer. */
  synchronized boolean isUnready() {
    return unready;
  }

  synchronized boolean wasReadyAfter(long nanoTime) {
    return readyNs.isPresent() && readyNs.getAsLong() - nanoTime > 0;
  }

  private synchronized boolean claimIfDue(long intervalUs) {
    long nowNs = System.nanoTime();
    long gapNs = 1_000 * (isInDoubt() ? intervalUs / DOUBT_FACTOR : intervalUs);
    if (running || (startedNs.isPresent() && nowNs - startedNs.getAsLong() < gapNs)) {
      return false;
    }
    running = true;
    startedNs = OptionalLong.of(nowNs);
    return true;
  }

  private boolean isInDoubt() {
    boolean failed = failedNs.isPresent() && !wasReadyAfter(failedNs.getAsLong());
    boolean measuring = !samplesUs.isEmpty() && samplesUs.size() < SAMPLES_TO_CONFIRM;
    return unready || failed || measuring;
  }

  private CompletableFuture<HttpResponse<Void>> sample(HttpClient http) {
    long sentNs = System.nanoTime();
    CompletableFuture<HttpResponse<Void>> exchange =
        SpareThreads.send(http, () -> request, BodyHandlers.discarding());
    return exchange
        .thenApply(reply -> note(reply, (System.nanoTime() - sentNs) / 1_000))
        .orTimeout(TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .whenComplete((reply, failure) -> exchange.cancel(true));
  }

  /** A reply without the coordinator's time came from a proxy, and says nothing of the distance. */
  private synchronized HttpResponse<Void> note(HttpResponse<Void> reply, long tookUs) {
    if (reply.headers().firstValue(Requests.SERVER_TIME_HEADER).isPresent()) {
      if (samplesUs.size() == SAMPLES_KEPT) {
        samplesUs.removeFirst();
      }
      samplesUs.addLast(tookUs);
    }
    return reply;
  }

  private synchronized void end(@Nullable HttpResponse<Void> reply) {
    running = false;
    unready = reply == null || reply.statusCode() != 200;
    if (!unready) {
      readyNs = startedNs;
    }
  }
}
