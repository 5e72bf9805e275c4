package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.agent.Agent;
import io.leeway.agent.SourceConfig;
import io.leeway.agent.series.FeedConfig;
import io.leeway.client.Answer;
import io.leeway.client.FleetClient;
import io.leeway.client.Inventory;
import io.leeway.client.LeewayClient;
import io.leeway.client.MaintenanceWindow;
import io.leeway.client.Metric;
import io.leeway.protocol.join.JoinServer;
import io.leeway.relay.host.RelayHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Maintenance, the inventory and sources without a metric, as a client sees them. */
@Timeout(120)
class MembershipTest {
  private static final String TARGETS =
      """
      [{"targets": ["s1:9100", "s2:9100", "s3:9100"], "labels": {"site": "ams", "__meta": "x"}},
       {"targets": ["s3:9113"]}]""";

  @TempDir Path dir;

  /** With the catalog down no write completes, so those that are held back fill their queue. */
  @Test
  void aFloodOfWindowsWithSelectorsIsHeldBackFromTheLog() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      // A coordinator that is still starting refuses each write at once, so none would wait.
      await(() -> new Http(host.httpAddress()).get("/readyz").status(), status -> status == 200);
      cluster.catalog.close();
      HttpRequest start =
          HttpRequest.newBuilder(host.httpAddress().resolve("/v1/maintenance/w"))
              .header("Content-Type", "application/json")
              .PUT(BodyPublishers.ofString("{\"duration_ms\": 1, \"selector\": \"{a='b'}\"}"))
              .build();
      HttpClient http = HttpClient.newHttpClient();
      Queue<String> replies = new ConcurrentLinkedQueue<>();

      for (int sent = 0; sent < 300; sent++) {
        http.sendAsync(start, BodyHandlers.ofString())
            .thenAccept(reply -> replies.add(reply.body()));
      }

      await(() -> replies.stream().anyMatch(reply -> reply.contains("too many")), full -> full);
    }
  }

  @Test
  void aWindowCanBeEndedBeforeThereIsAnyRoster() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      FleetClient fleet = cluster.client(cluster.coordinator("c1")).fleet();

      assertThatNoException().isThrownBy(() -> fleet.endMaintenance("w"));
    }
  }

  @Test
  void anInventoryRetiresOnlySilentSourcesThatItNoLongerLists() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      LeewayClient client = cluster.client(host);
      client.restore(Backups.ofIdleSources(9));
      Agent running = cluster.agent("s1", cluster.builtInRelay("idle", host).address(), 10);
      await(client::status, status -> status.sources() == 10 && status.silentSources() == 9);
      retireBy(client, 8, ",\"s1\"");

      assertThatThrownBy(() -> retireBy(client, 1, "")).hasMessageContaining("leaves out 8");
      assertThat(retireBy(client, 7, "").retired()).isOne();
      await(client::status, status -> status.sources() == 9 && status.silentSources() == 8);

      running.close();
      await(() -> retireBy(client, 7, ""), loaded -> loaded.retired() == 1);
      await(client::status, status -> status.sources() == 8);
      assertThat(new Http(host.httpAddress()).get("/v1/sources").text())
          .contains("idle-6", "idle-8")
          .doesNotContain("idle-7", "s1");
      assertThat(client.fleet().listInventory()).hasSize(7);
    }
  }

  private static Inventory.Loaded retireBy(LeewayClient client, int idleSources, String others) {
    String idle =
        IntStream.range(0, idleSources).mapToObj("\"idle-%d\""::formatted).collect(joining(","));
    Inventory listed = new Inventory("[{\"targets\":[" + idle + others + "]}]", null, true);
    return client.fleet().loadInventory(listed, Inventory.LargeChange.REFUSE);
  }

  @Test
  void absencesShowInAnswersAndOutlastARestore() throws Exception {
    String backup;
    try (Cluster cluster = new Cluster(dir.resolve("old"))) {
      CoordinatorHost host = cluster.coordinator("c1");
      LeewayClient client = populate(cluster, host);
      Http http = new Http(host.httpAddress());

      assertThat(http.send("PUT", "/v1/inventory", TARGETS).json().get("not_enrolled").asInt())
          .isOne();
      Answer lacking =
          await(
              () -> client.answer("all"), answer -> answer.members() == 3 && answer.missing() == 1);
      assertThat(lacking.reason()).isEqualTo("not_enrolled");
      assertThat(lacking.missingSources()).containsExactly("s3");

      String window = "{\"duration_ms\": 3600000, \"sources\": [\"s3\"]}";
      long fromUs =
          http.send("PUT", "/v1/maintenance/w", window).json().get("effective_us").asLong();
      assertThat(client.status().nowUs()).isGreaterThanOrEqualTo(fromUs);
      assertThat(
              await(() -> client.answer("all"), answer -> answer.bounded().isPresent()).excluded())
          .isOne();
      await(
          client::status,
          status -> status.sourcesInMaintenance() == 1 && status.silentSources() == 0);
      for (String path :
          List.of(
              "maintenance",
              "inventory",
              "retirements",
              "sources",
              "backup",
              "queries/all/answer")) {
        assertThat(http.get("/v1/" + path).status()).isEqualTo(200);
      }
      backup = client.backup();
    }

    try (Cluster cluster = new Cluster(dir.resolve("new"))) {
      LeewayClient client = cluster.client(cluster.coordinator("c1"));
      client.restore(backup);
      assertThat(await(() -> client.answer("all"), answer -> answer.members() > 0).members())
          .isEqualTo(2);
      assertThat(await(() -> client.answer("gpu"), answer -> answer.excluded() > 0).members())
          .isZero();
      assertThat(client.fleet().listInventory()).containsExactly("s1", "s2", "s3");

      client.fleet().endMaintenance("w");
      await(() -> client.answer("all"), answer -> answer.members() == 3);
      client
          .fleet()
          .startMaintenance(
              "brief", MaintenanceWindow.Scope.ofSelector("{id='s1'}"), Duration.ofSeconds(2));
      await(client.fleet()::listMaintenance, List::isEmpty);
    }
  }

  @Test
  void anInventoryThatLooksBrokenChangesNothing() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      LeewayClient client = populate(cluster, host);
      Http http = new Http(host.httpAddress());
      String many =
          IntStream.range(0, 20)
              .mapToObj("\"x%d\""::formatted)
              .collect(Collectors.joining(",", "[{\"targets\": [", "]}]"));

      assertThat(http.send("PUT", "/v1/inventory", many).text()).contains("20 of its sources");
      client.fleet().loadInventory(new Inventory(many, null), Inventory.LargeChange.FORCE);
      assertThat(http.send("PUT", "/v1/inventory", TARGETS).text()).contains("leaves out 20");
      for (String broken :
          List.of(
              "",
              "null",
              "[]",
              "{}",
              "[null]",
              "[{}]",
              "[{\"targets\": []}]",
              "[{\"targets\": [null]}]",
              "[{\"targets\": [\"\"]}]",
              many.substring(0, 40))) {
        assertThat(http.send("PUT", "/v1/inventory?force=true", broken).status())
            .as(broken)
            .isEqualTo(400);
      }
      assertThat(client.fleet().listInventory()).hasSize(20);

      String relabelled =
          "[{\"targets\": [\"10.0.0.1\"], \"labels\": {\"host\": \"s1\", \"site\": \"fra\"}}]";
      assertThat(http.send("PUT", "/v1/inventory?force=true&id_label=host", relabelled).text())
          .contains("s1 has site=");
      assertThat(http.send("DELETE", "/v1/inventory", "").json().get("unlisted").asInt())
          .isEqualTo(2);
      await(
          () -> client.answer("all"),
          answer -> answer.members() == 2 && answer.bounded().isPresent());
    }
  }

  @Test
  void anInventoryRetiresNobodyOfAZoneThatIsNotHeard() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      LeewayClient client = cluster.client(host);
      RelayHost relay = cluster.builtInRelay("ams", host);
      await(cluster.agent("s1", relay.address(), 10)::isReady, Boolean::booleanValue);
      retireBy(client, 1, ",\"s1\"");

      relay.close();
      await(client::status, status -> status.silentSources() == 2);

      assertThat(retireBy(client, 1, "").retired()).isZero();
    }
  }

  @Test
  void anInventoryDoesNotRetireAServerThatOnlyTheStandbyHears() throws Exception {
    try (DatagramSocket gate = new DatagramSocket(0, InetAddress.getLoopbackAddress());
        Cluster cluster = new Cluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      LeewayClient client = populate(cluster, host);
      InetSocketAddress standby = cluster.relay("ams", "standby", host).address();
      new Thread(() -> forwardUntilClosed(gate, standby)).start();
      cluster.agent("s3", (InetSocketAddress) gate.getLocalSocketAddress(), 30);
      await(() -> client.answer("all"), answer -> answer.members() == 3);
      retireBy(client, 1, ",\"s3\"");
      await(client::status, status -> status.silentSources() == 2);

      assertThat(retireBy(client, 1, "").retired()).isZero();
    }
  }

  @Test
  void anInventoryDoesNotRetireAServerThatCouldReachTheStandby() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      DatagramSocket gate = cluster.own(new DatagramSocket(0, InetAddress.getLoopbackAddress()));
      CoordinatorHost host = cluster.coordinator("c1");
      LeewayClient client = cluster.client(host);
      InetSocketAddress active = cluster.builtInRelay("ams", host).address();
      cluster.agent("s1", active, 10);
      await(client::status, status -> status.sources() == 1);
      InetSocketAddress standby = cluster.relay("ams", "standby", host).address();
      new Thread(() -> forwardUntilClosed(gate, active)).start();
      SourceConfig.Builder config = SourceConfig.builder("s3").gauges(Cluster.LOAD.name());
      cluster.own(
          Agent.start(
              config
                  .relay((InetSocketAddress) gate.getLocalSocketAddress())
                  .relay(standby)
                  .build()));
      await(client::status, status -> status.sources() == 2 && status.silentSources() == 0);
      retireBy(client, 1, ",\"s3\"");
      // A zone's new owner at first takes any server to be one that the standby hears.
      Thread.sleep(7_000);
      gate.close();
      await(client::status, status -> status.silentSources() == 2);

      assertThat(retireBy(client, 1, "").retired()).isZero();
    }
  }

  @Test
  void aMaintenanceSelectorMayNameOnlyLabelsOfServers() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      LeewayClient client = populate(cluster, cluster.coordinator("c1"));
      var spared = MaintenanceWindow.Scope.ofSelector("{job!='db'}");

      assertThatThrownBy(() -> client.fleet().startMaintenance("w", spared, Duration.ofMinutes(1)))
          .hasMessageContaining("no server has the label job");
    }
  }

  @Test
  void aMaintenanceSelectorMayNotPassAServerByAJobThatItLeavesToItsInputs() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      LeewayClient client = cluster.client(host);
      client.putMetric(Cluster.LOAD);
      var relay = cluster.builtInRelay("ams", host).address();
      cluster
          .own(
              Agent.start(
                  SourceConfig.builder("own")
                      .label("job", "batch")
                      .label("rack", "r1")
                      .gauges("load")
                      .relay(relay)
                      .maxAge(Duration.ofHours(1))
                      .build()))
          .gauge("load")
          .set(1);
      SourceConfig other =
          SourceConfig.builder("db")
              .label("rack", "r2")
              .gauges("load")
              .relay(relay)
              .maxAge(Duration.ofHours(1))
              .build();
      cluster
          .own(Agent.start(other, series -> series.addFeed(FeedConfig.of(Duration.ofHours(1)))))
          .gauge("load")
          .set(1);
      client.putQuery("all", "sum(load) within 5");
      await(() -> client.answer("all"), answer -> answer.members() == 2 && answer.missing() == 0);
      Duration minute = Duration.ofMinutes(1);

      assertThatThrownBy(
              () ->
                  client
                      .fleet()
                      .startMaintenance(
                          "w",
                          MaintenanceWindow.Scope.ofSelector("{rack='r2', job!='db'}"),
                          minute))
          .hasMessageContaining("db has no label job of its own");
      assertThat(
              client
                  .fleet()
                  .startMaintenance(
                      "w", MaintenanceWindow.Scope.ofSelector("{rack='r1', job!='db'}"), minute)
                  .sources())
          .containsExactly("own");
    }
  }

  @Test
  void aDeclarationThatWouldChangeWhatAQueryMeansByIdIsRefused() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      LeewayClient client = cluster.client(cluster.coordinator("c1"));
      Metric memory = new Metric("memory", "", 0, 100, 1);
      client.putQuery("database", "sum(memory{id='/docker/db'}) within 1");

      assertThatThrownBy(() -> client.putMetric(memory)).hasMessageContaining("[database]");

      client.putQuery("database", "sum(memory{cgroup='/docker/db'}) within 1");
      client.putMetric(memory);
      client.putQuery("server", "sum(memory{id='s1'}) within 1");
      client.putMetric(new Metric("memory", "", 0, 200, 1));
    }
  }

  /** Carries datagrams between their first sender and one relay, and drops all others. */
  private static void forwardUntilClosed(DatagramSocket gate, SocketAddress relay) {
    SocketAddress agent = null;
    try {
      while (true) {
        DatagramPacket packet = new DatagramPacket(new byte[2_048], 2_048);
        gate.receive(packet);
        SocketAddress from = packet.getSocketAddress();
        // An agent asks how it stands from sockets that it uses only once.
        boolean isJoin = JoinServer.isRequest(ByteBuffer.wrap(packet.getData()));
        agent = agent == null && !isJoin ? from : agent;
        if (from.equals(agent) || from.equals(relay)) {
          packet.setSocketAddress(from.equals(agent) ? relay : agent);
          gate.send(packet);
        }
      }
    } catch (IOException e) {
      if (!gate.isClosed()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static LeewayClient populate(Cluster cluster, CoordinatorHost host) throws Exception {
    LeewayClient client = cluster.client(host);
    client.putMetric(Cluster.LOAD);
    client.putMetric(new Metric("gpu", "", 0, 100, 1));
    RelayHost relay = cluster.builtInRelay("ams", host);
    cluster.agent("s1", relay.address(), 10);
    cluster.agent("s2", relay.address(), 20);
    client.putQuery("all", "sum(load{site='ams'}) within 5");
    client.putQuery("gpu", "max(gpu) within 5");
    await(() -> client.answer("all"), answer -> answer.members() == 2);
    return client;
  }
}
