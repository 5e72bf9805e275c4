package io.leeway.server;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A real Alertmanager, and a webhook that records what it tells. */
final class Alertmanager implements AutoCloseable {
  private static final String PROGRAM = "prometheus-alertmanager";

  private final List<JsonNode> told = new CopyOnWriteArrayList<>();
  private final HttpServer webhook;
  private final Path dir;
  private final URI url = URI.create("http://127.0.0.1:" + Cluster.freePorts(1).getPort());
  private Process process;

  /** Skips the test if Alertmanager is not installed. */
  Alertmanager(Path dir) throws IOException {
    assumeTrue(isInstalled(), PROGRAM + " is not on the PATH");
    this.dir = Files.createDirectories(dir);
    webhook = HttpServer.create(Cluster.ANY_PORT, 0);
    webhook.createContext(
        "/",
        exchange -> {
          Http.JSON.readTree(exchange.getRequestBody()).get("alerts").forEach(told::add);
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    webhook.start();
    Files.writeString(
        dir.resolve("config.yml"),
        """
        route: {receiver: test, group_by: ['...'], group_wait: 0s, group_interval: 200ms}
        receivers: [{name: test, webhook_configs: [{url: 'http://127.0.0.1:%d/'}]}]
        """
            .formatted(webhook.getAddress().getPort()));
    process = start();
  }

  URI url() {
    return url;
  }

  /** The active alerts that have this name. None while it is starting. */
  List<JsonNode> active(String name) {
    try (InputStream reply = url.resolve("/api/v2/alerts").toURL().openStream()) {
      JsonNode alerts = Http.JSON.readTree(reply);
      return alerts.valueStream().filter(alert -> hasName(alert, name)).toList();
    } catch (IOException starting) {
      return List.of();
    }
  }

  /** Each "firing" or "resolved" that the webhook has been told of alerts with this name. */
  List<String> told(String name) {
    return told.stream()
        .filter(alert -> hasName(alert, name))
        .map(alert -> alert.get("status").asText())
        .toList();
  }

  /** Posts an alert as it was once read, which is what a proxy that had held its start would do. */
  void post(JsonNode alert) throws IOException {
    HttpURLConnection request =
        (HttpURLConnection) url.resolve("/api/v2/alerts").toURL().openConnection();
    request.setDoOutput(true);
    request.setRequestProperty("Content-Type", "application/json");
    Http.JSON.writeValue(request.getOutputStream(), List.of(alert));
    if (request.getResponseCode() != 200) {
      throw new IOException("Alertmanager replied " + request.getResponseCode());
    }
  }

  /** It forgets every alert. */
  void restart() throws IOException, InterruptedException {
    process.destroyForcibly().waitFor();
    process = start();
  }

  @Override
  public void close() throws InterruptedException {
    process.destroyForcibly().waitFor();
    webhook.stop(0);
  }

  private Process start() throws IOException {
    return new ProcessBuilder(
            PROGRAM,
            "--config.file=" + dir.resolve("config.yml"),
            "--storage.path=" + dir,
            "--web.listen-address=" + url.getAuthority(),
            "--cluster.listen-address=")
        .redirectErrorStream(true)
        .redirectOutput(dir.resolve("log").toFile())
        .start();
  }

  private static boolean isInstalled() {
    return Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, PROGRAM)));
  }

  private static boolean hasName(JsonNode alert, String name) {
    return alert.at("/labels/alertname").asText().equals(name);
  }
}
