package io.leeway.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A coordinator that says what a test tells it to. Its clock is decades from this machine's. */
final class FakeCoordinator implements AutoCloseable {
  record Request(String method, String target, @Nullable String idempotencyKey, String body) {}

  private static final long START_NS = System.nanoTime();

  /** The clients of a process share what they know of an address, so no two tests may share one. */
  private static final Set<Integer> USED_PORTS = ConcurrentHashMap.newKeySet();

  final List<Request> requests = new CopyOnWriteArrayList<>();

  /** The events with which each new stream starts, ahead of its first heartbeat. */
  final List<String> opening = new CopyOnWriteArrayList<>();

  volatile boolean healthy = true;

  /** As if stopped by a signal: connections are accepted, and nothing is said. */
  volatile boolean paused;

  /** Acts as a load balancer that gives its first request to a paused coordinator. */
  volatile boolean ignoresFirstRequest;

  /** How long what it says has been under way, as when a buffer fills. */
  volatile long lagUs;

  /** How long it takes over each request. */
  volatile long slownessMs;

  /** So many of its first requests are told to come back later. */
  volatile int busyReplies;

  volatile int retryAfterSeconds = 1;

  volatile boolean pausesAfterBusyReplies;

  /** How far it seems to a probe. */
  volatile long roundTripMs;

  private final List<HttpExchange> streams = new CopyOnWriteArrayList<>();
  private final Set<HttpExchange> unhealthyStreams = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private final HttpServer server;
  private volatile int replyStatus = 200;
  private volatile String replyBody = "{}";

  FakeCoordinator() {
    server = bindUnusedPort();
    server.createContext("/", this::handle);
    server.createContext("/readyz", this::handleProbe);
    server.setExecutor(thread);
    server.start();
    thread.scheduleWithFixedDelay(() -> send(heartbeat(lagUs)), 50, 50, TimeUnit.MILLISECONDS);
  }

  private static HttpServer bindUnusedPort() {
    try {
      while (true) {
        HttpServer bound =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        if (USED_PORTS.add(bound.getAddress().getPort())) {
          return bound;
        }
        bound.stop(0);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static long nowUs() {
    return 1_000_000_000 + (System.nanoTime() - START_NS) / 1_000;
  }

  static String answer(String query, String status, long timestampUs, long expiresUs) {
    return """
        {"query":"%s","revision":7,"status":"%s","timestamp_us":%d,"expires_us":%d,\
        "lo":1,"hi":2,"members":3,"missing":0,"a_later_field":true}"""
        .formatted(query, status, timestampUs, expiresUs);
  }

  /** An answer that outlasts any test. */
  static String answer(String query, String status, long timestampUs) {
    return answer(query, status, timestampUs, nowUs() + 600_000_000);
  }

  static String event(String name, String data) {
    return "event: " + name + "\ndata: " + data + "\n\n";
  }

  URI address() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  void replyWith(int status, String body) {
    replyStatus = status;
    replyBody = body;
  }

  /** Acts as a load balancer whose open streams lead to a coordinator that has become unhealthy. */
  void makeOpenStreamsUnhealthy() {
    unhealthyStreams.addAll(streams);
  }

  int openStreams() {
    return streams.size();
  }

  synchronized void send(String events) {
    if (!paused) {
      streams.forEach(stream -> write(stream, events));
    }
  }

  @Override
  public void close() {
    server.stop(0);
    thread.shutdownNow();
  }

  private synchronized void handle(HttpExchange exchange) throws IOException {
    requests.add(
        new Request(
            exchange.getRequestMethod(),
            exchange.getRequestURI().toString(),
            exchange.getRequestHeaders().getFirst("Idempotency-Key"),
            new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
    if (paused
        || (ignoresFirstRequest && requests.size() == 1)
        || (pausesAfterBusyReplies && requests.size() > busyReplies)) {
      return;
    }
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(slownessMs));
    exchange.getResponseHeaders().add("Leeway-Now-Us", Long.toString(nowUs()));
    if (requests.size() <= busyReplies) {
      exchange.getResponseHeaders().add("Retry-After", Integer.toString(retryAfterSeconds));
      exchange.sendResponseHeaders(503, 0);
      write(exchange, "{\"error\":{\"code\":\"unavailable\",\"message\":\"busy\"}}");
      exchange.close();
      return;
    }
    exchange.sendResponseHeaders(replyStatus, 0);
    if (replyStatus == 200 && exchange.getRequestURI().getPath().equals("/v1/watch")) {
      streams.add(exchange);
      write(exchange, String.join("", opening) + heartbeat(0));
    } else {
      write(exchange, replyBody);
      exchange.close();
    }
  }

  private void handleProbe(HttpExchange exchange) throws IOException {
    if (paused) {
      return;
    }
    exchange.getResponseHeaders().add("Leeway-Now-Us", Long.toString(nowUs()));
    int status = healthy ? replyStatus : 503;
    thread.schedule(
        () -> {
          exchange.sendResponseHeaders(status, -1);
          exchange.close();
          return null;
        },
        roundTripMs,
        TimeUnit.MILLISECONDS);
  }

  private String heartbeat(long ageUs) {
    return event("heartbeat", "{\"now_us\":%d,\"healthy\":%b}".formatted(nowUs() - ageUs, healthy));
  }

  private void write(HttpExchange exchange, String text) {
    try {
      String said =
          unhealthyStreams.contains(exchange)
              ? text.replace("\"healthy\":true", "\"healthy\":false")
              : text;
      exchange.getResponseBody().write(said.getBytes(UTF_8));
      exchange.getResponseBody().flush();
    } catch (IOException clientLeft) {
      streams.remove(exchange);
    }
  }
}
