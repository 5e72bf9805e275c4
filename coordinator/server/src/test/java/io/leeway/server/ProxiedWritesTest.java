package io.leeway.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.DeleteQuery;
import io.leeway.client.LeewayClient;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Plain requests that a proxy has held, and then delivers on a connection that it keeps open. */
@Timeout(120)
class ProxiedWritesTest {
  private final Cluster cluster;
  private final CoordinatorHost host;
  private final LeewayClient client;

  ProxiedWritesTest(@TempDir Path dir) throws IOException {
    cluster = new Cluster(dir);
    host = cluster.coordinator("c1");
    client = cluster.client(host);
    client.putMetric(Cluster.LOAD);
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aTryIsRefusedOnceTheOutcomeOfItsRetryIsForgotten() throws Exception {
    Cluster.await(() -> put("first"), reply -> reply.startsWith("HTTP/1.1 200"));
    client.putQuery("q", "sum(load) within 1%");
    try (DirectWriter others = new DirectWriter(cluster)) {
      others.write(new DeleteQuery("none"), 100_000);
    }
    client.getQuery("q");

    String late = Cluster.await(() -> put("first"), reply -> !reply.startsWith("HTTP/1.1 503"));

    assertThat(client.getQuery("q").query()).endsWith("within 1%");
    assertThat(late).startsWith("HTTP/1.1 428");
  }

  @Test
  void aWriteThatItsClientGaveUpCannotUndoALaterOne() throws Exception {
    client.putQuery("q", "sum(load) within 1%");

    Cluster.await(() -> put("given up"), reply -> !reply.startsWith("HTTP/1.1 503"));

    assertThat(client.getQuery("q").query()).endsWith("within 1%");
  }

  @Test
  void aPlainWriteMayCreateOrRepeatAndIsToldTheSequenceForAnythingElse() throws Exception {
    Http http = new Http(host.httpAddress());
    String inventory = "[{\"targets\":[\"s%d\"]}]";
    Map<String, String> bodies =
        Map.of(
            "/v1/queries/q", "{\"query\":\"sum(load) within %d\"}",
            "/v1/metrics/m", "{\"min\":0,\"max\":%d,\"resolution\":1}",
            "/v1/inventory", inventory);
    for (Map.Entry<String, String> thing : bodies.entrySet()) {
      String path = thing.getKey();
      String first = thing.getValue().formatted(1);
      String second = thing.getValue().formatted(2);
      assertThat(http.sendOnce("PUT", path, first).status()).as(path).isEqualTo(200);
      assertThat(http.sendOnce("PUT", path, first).status()).as(path).isEqualTo(200);

      Http.Reply refusal = http.sendOnce("PUT", path, second);

      assertThat(refusal.status()).as(path).isEqualTo(428);
      assertThat(refusal.text()).contains("Leeway-After-Sequence: " + refusal.sequence());
      String[] seen = {"Leeway-After-Sequence", refusal.sequence()};
      assertThat(http.sendOnce("PUT", path, second, seen).status()).as(path).isEqualTo(200);
      assertThat(http.sendOnce("PUT", path, first, seen).status()).as(path).isEqualTo(503);
      assertThat(http.sendOnce("DELETE", path, "").status()).as(path).isEqualTo(428);
      assertThat(http.send("DELETE", path, "").status()).as(path).isEqualTo(200);
      assertThat(http.sendOnce("DELETE", path, "").status()).as(path).isEqualTo(200);
      assertThat(http.sendOnce("PUT", path, first).status()).as(path).isEqualTo(428);
    }
  }

  private String put(String key) throws IOException {
    String body = "{\"query\":\"sum(load) within 5%\"}";
    String request =
        "PUT /v1/queries/q HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n"
            + "Idempotency-Key: %s\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(key, body.length(), body);
    try (Socket proxy = new Socket("127.0.0.1", host.httpAddress().getPort())) {
      proxy.getOutputStream().write(request.getBytes(UTF_8));
      return new String(proxy.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
