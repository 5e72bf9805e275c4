package io.leeway.server;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** Keeps alerts as Alertmanager does, and fails or stalls when a test says so. */
final class FakeAlertmanager implements AutoCloseable {
  private final HttpServer server;
  private final Map<JsonNode, JsonNode> byLabels = new ConcurrentHashMap<>();
  private final List<JsonNode> posted = new CopyOnWriteArrayList<>();
  volatile boolean isDown;

  /** Gives the reply to a request for the alerts. */
  volatile Supplier<List<JsonNode>> reading =
      () -> this.byLabels.values().stream().filter(FakeAlertmanager::isActive).toList();

  /** Whether it takes posts but refuses reads, as a proxy may. */
  volatile boolean refusesReads;

  /**
   * Unless it is zero, every other request gets this, as from one of two servers behind a balancer.
   */
  volatile int everyOtherStatus;

  private boolean wasBusy;

  /** A post that has an alert of this name is refused whole, as by a proxy. */
  volatile String refusedName = "";

  /** Posts are not answered until this is complete. */
  volatile CompletableFuture<?> postsResume = CompletableFuture.completedFuture(null);

  volatile boolean isStalled;

  /** An end takes effect only if this clock, which is so far behind, has reached it. */
  volatile Duration clockLag = Duration.ZERO;

  /**
   * Whether a post of an end is answered as by a proxy that has given up waiting, but may send it
   * again.
   */
  volatile boolean timesOutOnEnds;

  FakeAlertmanager() throws IOException {
    server = HttpServer.create(Cluster.ANY_PORT, 0);
    server.createContext("/", this::serve);
    server.start();
  }

  URI url() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  List<JsonNode> active(String name) {
    return byLabels.values().stream().filter(alert -> isActive(alert, name)).toList();
  }

  /** How often an alert of this name has been posted as active. */
  long starts(String name) {
    return posted.stream().filter(alert -> isActive(alert, name)).count();
  }

  /** Takes each end of the alert again, as if delayed on its way, and says what is then active. */
  synchronized List<JsonNode> activeAfterLateEnds(String name) {
    posted.stream()
        .filter(alert -> alert.at("/labels/alertname").asText().equals(name) && !isActive(alert))
        .forEach(this::take);
    return active(name);
  }

  @Override
  public void close() {
    postsResume.complete(null);
    server.stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      wasBusy = everyOtherStatus != 0 && !wasBusy;
      if (isDown || wasBusy) {
        exchange.sendResponseHeaders(isDown ? 503 : everyOtherStatus, -1);
      } else if (exchange.getRequestMethod().equals("POST")) {
        JsonNode alerts = Http.JSON.readTree(exchange.getRequestBody());
        if (alerts.findValuesAsText("alertname").contains(refusedName)) {
          exchange.sendResponseHeaders(413, -1);
          return;
        }
        alerts.forEach(this::take);
        isStalled = !postsResume.isDone();
        postsResume.join();
        exchange.sendResponseHeaders(
            timesOutOnEnds && alerts.valueStream().anyMatch(FakeAlertmanager::endsAPage)
                ? 504
                : 200,
            -1);
      } else if (refusesReads) {
        exchange.sendResponseHeaders(403, -1);
      } else {
        exchange.sendResponseHeaders(200, 0);
        Http.JSON.writeValue(exchange.getResponseBody(), reading.get());
      }
    }
  }

  private static boolean endsAPage(JsonNode alert) {
    return !isActive(alert) && !alert.at("/labels/alertname").asText().startsWith("Leeway");
  }

  /** Takes an alert as if a post of it had just arrived. */
  synchronized void take(JsonNode alert) {
    Instant endsAt = Instant.parse(alert.get("endsAt").asText());
    if (clockLag.isZero() || isActive(alert) || endsAt.plus(clockLag).isBefore(Instant.now())) {
      byLabels.put(alert.get("labels"), alert);
    }
    posted.add(alert);
  }

  private static boolean isActive(JsonNode alert, String name) {
    return isActive(alert) && alert.at("/labels/alertname").asText().equals(name);
  }

  /** An end is dated by an answer, whose instant may be just ahead. */
  private static boolean isActive(JsonNode alert) {
    return Instant.parse(alert.get("endsAt").asText()).isAfter(Instant.now().plusSeconds(10));
  }
}
