package io.leeway.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.DeleteQuery;
import io.leeway.client.LeewayClient;
import io.leeway.server.http.request.WriteSequence;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    // A new connection then counts as following all those writes.
    Thread.sleep(4 * WriteSequence.TICK_MS);

    String late = Cluster.await(() -> put("first"), reply -> !reply.startsWith("HTTP/1.1 503"));

    assertThat(client.getQuery("q").query()).endsWith("within 1%");
    assertThat(late).startsWith("HTTP/1.1 409").contains("new key");
    Cluster.await(() -> put("second"), reply -> reply.startsWith("HTTP/1.1 200"));
    assertThat(client.getQuery("q").query()).endsWith("within 5%");
  }

  @Test
  @ExpectedToFail("Bug 106: a plain write of which no try was ever made looks like a new one")
  void aWriteThatItsClientGaveUpCannotUndoALaterOne() throws Exception {
    client.putQuery("q", "sum(load) within 1%");

    Cluster.await(() -> put("given up"), reply -> !reply.startsWith("HTTP/1.1 503"));

    assertThat(client.getQuery("q").query()).endsWith("within 1%");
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
