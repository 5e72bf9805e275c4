package io.leeway.server;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Keeps alerts as Alertmanager does, and fails or stalls when a test says so. */
final class FakeAlertmanager implements AutoCloseable {
  private final HttpServer server;
  private final Map<JsonNode, JsonNode> byLabels = new ConcurrentHashMap<>();
  private final List<JsonNode> posted = new CopyOnWriteArrayList<>();
  volatile boolean isDown;
  volatile boolean isUnreadable;

  /** Reads are not answered until this is complete. */
  volatile CompletableFuture<?> readsResume = CompletableFuture.completedFuture(null);

  volatile boolean isStalled;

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

  /** Whether an alert of this name has been posted at all, as active or as ended. */
  boolean hasReceived(String name) {
    return posted.stream().anyMatch(alert -> alert.at("/labels/alertname").asText().equals(name));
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
    readsResume.complete(null);
    server.stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (isDown) {
        exchange.sendResponseHeaders(503, -1);
      } else if (exchange.getRequestMethod().equals("POST")) {
        for (JsonNode alert : Http.JSON.readTree(exchange.getRequestBody())) {
          take(alert);
        }
        exchange.sendResponseHeaders(200, -1);
      } else {
        isStalled = !readsResume.isDone();
        readsResume.join();
        List<JsonNode> active =
            byLabels.values().stream().filter(FakeAlertmanager::isActive).toList();
        exchange.sendResponseHeaders(200, 0);
        Http.JSON.writeValue(exchange.getResponseBody(), isUnreadable ? "nonsense" : active);
      }
    }
  }

  private synchronized void take(JsonNode alert) {
    byLabels.put(alert.get("labels"), alert);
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
