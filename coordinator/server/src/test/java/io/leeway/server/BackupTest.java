package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leeway.agent.Agent;
import io.leeway.client.Answer;
import io.leeway.client.Inventory;
import io.leeway.client.LeewayClient;
import io.leeway.client.Query;
import io.leeway.client.Restored;
import io.leeway.client.Settings;
import io.leeway.relay.host.RelayHost;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class BackupTest {
  private static final int QUERIES = 25;
  private static final Settings SETTINGS =
      new Settings(2_200, 3_600_000, 1.5, List.of("pod", "task"), List.of("autoscaler"));

  @TempDir Path dir;

  @Test
  void aUsersOlderQueryWithAReservedIdCanStillBeChanged() throws Exception {
    try (Cluster cluster = new Cluster(dir.resolve("older"))) {
      LeewayClient client = cluster.client(cluster.coordinator("c1"));
      client.putMetric(Cluster.LOAD);
      client.putQuery("mine", "sum(load) within 1");
      String backup = client.backup().replace("mine", "servers-of:mine");
      client.deleteQuery("mine");
      client.restore(backup);

      client.putQuery("servers-of:mine", "sum(load) within 2");

      assertThat(client.getQuery("servers-of:mine").query()).endsWith("within 2");
    }
  }

  @Test
  void aServerThatHasEnrolledSinceKeepsItsNewerLabels() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      LeewayClient client = cluster.client(host);
      client.putMetric(Cluster.LOAD);
      Agent moved = cluster.agent("moved", cluster.relay("ams", host).address(), 1);
      String backup = await(client::backup, text -> text.contains("moved"));
      moved.close();
      String older =
          backup.replaceFirst("\"labels\":\\{[^}]*}", "\"labels\":{\"team\":\"former\"}");
      assertThat(older).contains("former");

      client.restore(older);

      assertThat(client.backup()).contains("moved").doesNotContain("former");
    }
  }

  @Test
  void everythingComesBackInANewCluster() throws Exception {
    String backup;
    List<Query> queries;
    try (Cluster old = new Cluster(dir.resolve("old"))) {
      CoordinatorHost host = old.coordinator("c1");

      LeewayClient client = populate(old, host);
      backup = new Http(host.httpAddress()).get("/v1/backup").text();
      queries = client.listQueries();
    }

    try (Cluster fresh = new Cluster(dir.resolve("new"))) {
      LeewayClient client = fresh.client(fresh.coordinator("other"));
      assertThatThrownBy(() -> client.restore(backup.substring(0, backup.length() - 2)))
          .hasMessageContaining("damaged");
      assertThat(client.listMetrics()).isEmpty();

      assertThat(client.restore(backup)).isEqualTo(new Restored(1, 2, QUERIES));
      client.restore(backup);

      assertThat(client.listQueries()).isEqualTo(queries);
      assertThat(client.listMetrics()).containsExactly(Cluster.LOAD);
      assertThat(client.getSettings()).isEqualTo(SETTINGS);
      assertThat(content(client.backup())).isEqualTo(content(backup));
      assertThat(Http.JSON.readTree(client.backup()).path("outliers").toString().replace("\"", ""))
          .isEqualTo(
              "[{sources:[s1,s2],marks:{load:[unchecked_above,unchecked_below,unheard_above,unheard_below]}}]");
      Answer first = await(() -> client.answer("q0"), answer -> answer.members() > 0);
      assertThat(first.missingSources()).containsExactly("s1", "s2");

      long revision = client.putQuery("q0", "max(load) within 1").revision();
      assertThat(queries).allMatch(query -> query.revision() < revision);
      assertThatThrownBy(() -> client.restore(backup)).hasMessageContainingAll("q0", "new cluster");
    }
  }

  @Test
  void oneLargerThanTheMemoryForBodiesIsRestoredWhileOthersAreServed() throws Exception {
    String backup = " ".repeat(65 << 20) + Backups.ofIdleSources(3);
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      Http bystander = new Http(host.httpAddress());
      await(() -> bystander.get("/readyz").status(), status -> status == 200);
      LeewayClient client = cluster.client(host);

      CompletableFuture<Restored> restored =
          CompletableFuture.supplyAsync(() -> client.restore(backup));
      while (!restored.isDone()) {
        assertThat(bystander.get("/healthz").status()).isEqualTo(200);
      }

      assertThat(restored.get()).isEqualTo(new Restored(0, 3, 0));
    }
  }

  @Test
  void longQueriesAndRetiredSourcesComeBackAsTheyWere() throws Exception {
    String backup;
    try (Cluster old = new Cluster(dir.resolve("old"))) {
      LeewayClient client = old.client(old.coordinator("c1"));
      client.restore(Backups.ofIdleSources(1));
      String listed = "[{\"targets\":[\"idle-0\"],\"labels\":{\"rack\":\"r1\"}}]";
      client.fleet().loadInventory(new Inventory(listed, null), Inventory.LargeChange.REFUSE);
      client.retireSource("idle-0");
      client.putMetric(Cluster.LOAD);
      String values =
          IntStream.range(0, 440).mapToObj(n -> "語".repeat(32) + n).collect(joining("|"));
      for (int number = 0; number < 10; number++) {
        String query = "sum(load{site=~'" + values + "'}) within 1";
        client.putQuery("q" + number, query, Map.of(), Map.of("summary", "語".repeat(3_900)));
      }
      backup = client.backup();
    }

    try (Cluster fresh = new Cluster(dir.resolve("new"))) {
      LeewayClient client = fresh.client(fresh.coordinator("other"));
      client.restore(backup);

      assertThat(client.listQueries()).hasSize(10);
      JsonNode restored = content(client.backup());
      assertThat(restored.at("/inventory/0/labels").toString()).isEqualTo("{\"rack\":\"r1\"}");
      assertThat(restored.at("/retired/0/labels/site").asText()).isEqualTo("idle");
      assertThat(restored.equals(content(backup))).isTrue();
    }
  }

  @Test
  void theCoordinatorsOwnRankingsAreNoPartOfIt() throws Exception {
    String ranking =
        """
        {"id": "servers-of:Hot", "query": "topk(10, load) within 5%", "revision": 1, "owner": "(alerting)"}""";
    String without = Backups.ofIdleSources(1);
    try (Cluster cluster = new Cluster(dir)) {
      LeewayClient client = cluster.client(cluster.coordinator("c1"));
      client.putMetric(Cluster.LOAD);
      client.restore(without.replace("\"queries\": []", "\"queries\": [" + ranking + "]"));

      assertThat(client.restore(without).sources()).isEqualTo(1);
      assertThat(client.backup()).doesNotContain("servers-of:");
      assertThatThrownBy(() -> client.putQuery("servers-of:Hot", "topk(3, load) within 1%"))
          .hasMessageContaining("reserved");
    }
  }

  @Test
  void settingsThatAPutLeavesOutKeepTheirValues() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      LeewayClient client = cluster.client(cluster.coordinator("c1"));
      client.putSettings(SETTINGS);

      client.putSettings(new Settings(2_200, 0, 1.5));

      assertThat(client.getSettings())
          .isEqualTo(new Settings(2_200, 0, 1.5, SETTINGS.passingLabels(), List.of("autoscaler")));
    }
  }

  @Test
  void aFileComesBackWholeThoughItHasManyPieces() throws Exception {
    try (Cluster cluster = new Cluster(dir.resolve("old"))) {
      LeewayClient client = cluster.client(cluster.coordinator("c1"));
      client.restore(Backups.ofIdleSources(10_000));
      client.backup(dir.resolve("saved.json"));
    }
    try (Cluster cluster = new Cluster(dir.resolve("new"));
        Stream<Path> files = Files.list(dir)) {
      assertThat(files).noneMatch(file -> file.toString().endsWith(".tmp"));
      assertThat(cluster.client(cluster.coordinator("c1")).restore(dir.resolve("saved.json")))
          .isEqualTo(new Restored(0, 10_000, 0));
    }
  }

  private static LeewayClient populate(Cluster cluster, CoordinatorHost host) throws Exception {
    LeewayClient client = cluster.client(host);
    client.putSettings(SETTINGS);
    client.putMetric(Cluster.LOAD);
    RelayHost relay = cluster.builtInRelay("ams", host);
    cluster.agent("s1", relay.address(), 10);
    cluster.agent("s2", relay.address(), 20);
    for (int number = 0; number < QUERIES; number++) {
      client.putQuery(
          "q" + number,
          "sum(load{site=\"ams\"}) within " + (1 + number),
          Map.of("severity", "page"),
          Map.of());
    }
    await(client::backup, saved -> saved.contains("\"s1\"") && saved.contains("\"s2\""));
    return client;
  }

  private static JsonNode content(String backup) throws IOException {
    return ((ObjectNode) Http.JSON.readTree(backup))
        .without(List.of("revision", "saved_at_us", "outliers"));
  }
}
