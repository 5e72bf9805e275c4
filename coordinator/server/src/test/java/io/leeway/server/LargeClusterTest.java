package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.client.ClusterStatus;
import io.leeway.client.LeewayClient;
import io.vertx.core.json.JsonObject;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Six coordinators share the queries, and still any of them serves any client. */
@Timeout(180)
class LargeClusterTest {
  private static final int COORDINATORS = 6;

  @TempDir Path dir;

  @Test
  void coordinatorsThatAreNotAQuerysHomeServeItWhenAsked() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      List<CoordinatorHost> hosts = new ArrayList<>();
      for (int number = 0; number < COORDINATORS; number++) {
        hosts.add(cluster.coordinator("c" + number));
      }
      LeewayClient client = cluster.client(hosts.get(0));
      client.putMetric(Cluster.LOAD);
      cluster.agent("s1", cluster.relay("ams", hosts.get(0)).address(), 10);
      ClusterStatus status =
          await(
              client::status,
              seen -> seen.sources() == 1 && seen.coordinators().size() == COORDINATORS);
      String home = requireNonNull(status.zones().get(0).owner());
      CoordinatorHost atHome = hosts.remove(Integer.parseInt(home.substring(1)));

      try (RawWatch early = new RawWatch(hosts.get(0).httpAddress(), "?query=total", 0)) {
        client.putQuery("total", "sum(load) within 1");
        await(() -> early.next("answer"), seen -> seen.get("status").asText().equals("bounded"));
      }
      await(cluster.client(hosts.get(1))::status, seen -> seen.answers().bounded() == 1);
      assertThat(new Http(hosts.get(1).httpAddress()).get("/metrics/queries?share=own").text())
          .doesNotContain("\"total\"");
      awaitReply(atHome, "/metrics/queries?share=own", "leeway_query_hi{query=\"total\"");
      client.putQuery("hot", "max(load) > 1");
      for (CoordinatorHost host : hosts) {
        awaitReply(host, "/v1/alerts", "\"firing\":1");
      }
      awaitReply(hosts.get(1), "/v1/queries/total/answer", "\"bounded\"");
      awaitReply(hosts.get(2), "/v1/queries/total/history", "\"bounded\"");
      awaitReply(hosts.get(3), "/metrics/queries", "leeway_query_hi{query=\"total\"");
      awaitReply(hosts.get(4), "/api/v1/query?query=leeway_query_hi", "\"total\"");
    }
  }

  @Test
  void everyCoordinatorListsEveryRuleToPrometheussClients() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      List<CoordinatorHost> hosts = startWith(cluster, "hot", "max(load) > 1");
      for (CoordinatorHost host : hosts) {
        assertThat(new Http(host.httpAddress()).get("/api/v1/rules").text()).contains("\"hot\"");
      }
    }
  }

  @Test
  void plainReadsOfAReplacedQueryNeverGoBack() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      List<CoordinatorHost> hosts = startWith(cluster, "total", "sum(load) within 1");
      cluster.client(hosts.get(0)).putQuery("total", "sum(load) + 1 within 1");
      List<Long> timestampsUs = new ArrayList<>();
      for (int number : List.of(1, 2, 3, 0)) {
        String answer =
            new Http(hosts.get(number).httpAddress()).get("/v1/queries/total/answer").text();
        timestampsUs.add(new JsonObject(answer).getLong("timestamp_us"));
      }
      assertThat(timestampsUs).filteredOn(Objects::nonNull).isNotEmpty().isSorted();
    }
  }

  /** Returns the coordinators once the first of them has a bounded answer to a query. */
  private static List<CoordinatorHost> startWith(Cluster cluster, String id, String query)
      throws Exception {
    List<CoordinatorHost> hosts = new ArrayList<>();
    for (int number = 0; number < COORDINATORS; number++) {
      hosts.add(cluster.coordinator("c" + number));
    }
    LeewayClient client = cluster.client(hosts.get(0));
    client.putMetric(Cluster.LOAD);
    cluster.agent("s1", cluster.relay("ams", hosts.get(0)).address(), 10);
    await(
        client::status, seen -> seen.sources() == 1 && seen.coordinators().size() == COORDINATORS);
    client.putQuery(id, query);
    awaitReply(hosts.get(0), "/v1/queries/" + id + "/answer", "\"bounded\"");
    return hosts;
  }

  private static void awaitReply(CoordinatorHost host, String path, String text) throws Exception {
    Http http = new Http(host.httpAddress());
    await(() -> http.get(path).text(), body -> body.contains(text));
  }
}
