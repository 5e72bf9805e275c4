package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.client.LeewayClient;
import io.leeway.relay.host.RelayHost;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A coordinator that cannot know replies with a 503, so that its clients ask another. */
@Timeout(120)
class CutOffCoordinatorTest {
  @TempDir Path dir;

  @Test
  void oneThatCannotLoadTheCatalogDoesNotSayThatThereIsNothing() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      Http http = new Http(cluster.coordinator("c1", "127.0.0.1:1").httpAddress());

      for (String path :
          List.of("/v1/sources", "/v1/queries/q/filters", "/metrics/queries", "/api/v1/labels")) {
        assertThat(http.get(path).status()).as(path).isEqualTo(503);
      }
    }
  }

  @Test
  void oneThatHearsNobodyDoesNotSayWhoIsSilentOrMissing() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      CoordinatorHost peer = cluster.coordinator("c2");
      RelayHost relay = cluster.relay("ams", host);
      LeewayClient client = cluster.client(host);
      Http http = new Http(host.httpAddress());
      client.putMetric(Cluster.LOAD);
      cluster.agent("s1", relay.address(), 1);
      client.putQuery("q", "sum(load) within 1");
      await(() -> new Http(peer.httpAddress()).get("/readyz").status(), status -> status == 200);
      await(() -> http.get("/v1/queries/q/missing").status(), status -> status == 200);
      await(() -> http.get("/v1/sources").text(), sources -> sources.contains("s1"));

      cluster.catalog.close();
      peer.close();
      relay.close();
      await(
          () -> http.get("/v1/queries/q/answer?stale=true").text(),
          answer -> answer.contains("unavailable") && answer.contains("catalog_unconfirmed"));

      assertThat(http.get("/v1/queries/q/missing").status()).isEqualTo(503);
      assertThat(http.get("/v1/sources").status()).isEqualTo(503);
      assertThat(http.get("/metrics/queries?share=own").status()).isEqualTo(503);
      assertThat(replyOnAConnectionThatEnds(host, "/v1/queries/q/answer?stale=true"))
          .startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void oneThatHasJustStartedDoesNotSayThatAnAlertHasNoState() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      cluster.client(host).putMetric(Cluster.LOAD);
      cluster.client(host).putQuery("hot", "max(load) > 1");
      host.close();
      Http http = new Http(cluster.coordinator("c1").httpAddress());

      String firstSuccess =
          await(
                  () -> http.get("/api/v1/query?query=leeway_query_alert_state"),
                  reply -> reply.status() == 200)
              .text();

      assertThat(firstSuccess).contains("hot");
    }
  }

  @Test
  void oneWhoseShareNobodyCanTakeIsScrapedWithoutTheCatalog() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      Http one = new Http(host.httpAddress());
      CoordinatorHost peer = cluster.coordinator("c2");
      Http other = new Http(peer.httpAddress());
      cluster.client(host).putMetric(Cluster.LOAD);
      cluster.client(host).putQuery("q", "sum(load) within 1");
      for (Http http : List.of(one, other)) {
        await(() -> http.get("/readyz").status(), status -> status == 200);
      }
      for (Http http : List.of(one, other)) {
        await(() -> http.get("/v1/sources").status(), status -> status == 200);
      }

      cluster.closeCatalogWithACoordinatorDown(host, peer);
      for (Http http : List.of(one, other)) {
        await(() -> http.get("/readyz").status(), status -> status == 503);
      }

      String scrape = "/metrics/queries?share=own";
      assertThat(one.get(scrape).text() + other.get(scrape).text())
          .containsOnlyOnce("leeway_query_status{query=\"q\"}");
    }
  }

  /** Fails if the coordinator keeps the connection open. */
  private static String replyOnAConnectionThatEnds(CoordinatorHost host, String path)
      throws IOException {
    URI address = host.httpAddress();
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      socket.setSoTimeout(5_000);
      socket
          .getOutputStream()
          .write(("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
