package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.client.LeewayClient;
import io.leeway.client.PendingWrite;
import io.leeway.client.Query;
import io.leeway.model.membership.Pins;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What clients are told while a coordinator and the witnesses of a zone are out of reach. */
@Timeout(180)
class PendingWritesApiTest {
  private static final String INVENTORY = "[{\"targets\":[\"s9\"],\"labels\":{\"site\":\"far\"}}]";

  @TempDir Path dir;

  @Test
  void writesAndReadsSayWhatIsPendingUntilTheCoordinatorIsForgottenByForce() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      LeewayClient client = cluster.client(host);
      Http http = new Http(host.httpAddress());
      client.putMetric(Cluster.LOAD);
      addARegionOutOfReach(cluster);
      client.putQuery("far", "sum(load{site='far'}) within 2");

      awaitPending(
          http, "PUT", "/v1/queries/far", "{\"query\":\"sum(load{site='far'}) within 1\"}");
      awaitPending(http, "PUT", "/v1/inventory", INVENTORY);
      awaitPending(http, "DELETE", "/v1/coordinators/beyond", "");

      assertThat(http.send("PUT", "/v1/inventory", INVENTORY).status()).isEqualTo(503);
      assertThat(http.get("/v1/queries/far").json().get("pending").asBoolean()).isTrue();
      assertThat(http.get("/v1/pending").json().get("coordinators")).hasToString("[\"beyond\"]");
      assertThat(client.listQueries()).singleElement().matches(Query::pending);
      assertThat(client.listPending())
          .contains(new PendingWrite("query", "far"), new PendingWrite("inventory", ""));

      client.forgetStoppedCoordinator("beyond");
      await(client::listPending, List::isEmpty);
      assertThat(client.getQuery("far").pending()).isFalse();
    }
  }

  private static void addARegionOutOfReach(Cluster cluster) throws InterruptedException {
    String address = "127.0.0.1:" + Cluster.freePorts(1).getPort();
    Pins pins = new Pins(new TreeMap<>(Map.of("site", List.of("far"))));
    try (DirectWriter writer = new DirectWriter(cluster)) {
      writer.write(new Command.Announce("beyond", address, address), 1);
      writer.write(new Command.Enrol("far", List.of()), 1);
      writer.write(new FleetChange.PinZone("far", pins), 1);
      writer.write(new Command.RecordRelays(Map.of("far", List.of("r1", "r2"))), 1);
    }
  }

  private static void awaitPending(Http http, String method, String path, String body)
      throws Exception {
    Http.Reply reply =
        await(() -> http.send(method, path, body), one -> one.text().contains("\"pending\":true"));
    assertThat(reply.status()).isEqualTo(503);
    assertThat(reply.json().at("/error/code").asText()).isEqualTo("uncertain");
  }
}
