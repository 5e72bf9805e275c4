package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.agent.Agent;
import io.leeway.agent.series.Claim;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.client.Inventory;
import io.leeway.client.LeewayClient;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the API tells an operator, or a program that acts on one reply, is true from then on. */
@Timeout(120)
class TruthfulRepliesTest {
  private Cluster cluster;
  private LeewayClient client;
  private Http http;
  private InetSocketAddress relay;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    cluster = new Cluster(dir);
    CoordinatorHost host = cluster.coordinator("c1");
    client = cluster.client(host);
    http = new Http(host.httpAddress());
    client.putMetric(Cluster.LOAD);
    client.putQuery("all", "sum(load) within 5");
    relay = cluster.builtInRelay("ams", host).address();
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aListedServerIsMissingFromTheFirstAnswerAfterTheLoad() throws Exception {
    startAgents(1);

    load(0, 3, false);

    assertThat(client.freshAnswer("all").missingSources()).containsExactlyInAnyOrder("s1", "s2");
  }

  /** Bug 6353. */
  @Test
  void aWiderRangeIsAssumedByTheFirstAnswerAfterItsReply() throws Exception {
    startAgents(2).gauge(Cluster.LOAD.name()).clear();
    await(() -> client.answer("all"), all -> all.members() == 2 && all.missing() == 1);
    await(() -> client.answer("all"), all -> all.hi() != null && all.hi() < 2 * Cluster.LOAD.max());

    client.putMetricRange(Cluster.LOAD.name(), 0, 10 * Cluster.LOAD.max(), 1);

    assertThat(client.freshAnswer("all").hi())
        .isBetween(10 * Cluster.LOAD.max(), 11 * Cluster.LOAD.max());
  }

  @Test
  void serversThatAreUnlistedButAliveCountAgainstOnlyOneLoad() throws Exception {
    startAgents(9);
    load(0, 9, true);
    load(4, 9, true);

    assertThat(load(8, 10, true).notEnrolled()).isOne();

    load(0, 9, true);
    assertThatThrownBy(() -> load(8, 9, true)).hasMessageContaining("leaves out 8 of the 9");
  }

  @Test
  void aLateTryAtForgettingSendersDoesNotGoToTheAgentAgain() throws Exception {
    Agent agent = startAgents(1);
    String path = "/v1/sources/s0/silent-senders";
    await(() -> http.send("DELETE", path, "", "Idempotency-Key", "k"), it -> it.status() == 200);
    agent.close();

    assertThat(http.send("DELETE", path, "", "Idempotency-Key", "k").status()).isEqualTo(200);
    assertThat(http.send("DELETE", path, "", "Idempotency-Key", "other").text())
        .contains("did not reply");
  }

  @Test
  void aDrainedCoordinatorTurnsClientsAwayOnlyWhileAnotherServes() throws Exception {
    CoordinatorHost other = cluster.coordinator("c2");
    await(() -> http.send("PUT", "/v1/coordinators/c1/drain", "{}"), it -> it.status() == 200);
    await(() -> http.get("/readyz").text(), text -> text.contains("it is draining"));

    other.close();

    await(() -> http.get("/readyz"), reply -> reply.status() == 200);
  }

  @Test
  void aCheckRefusesWhatOnlyTheCatalogWould() throws Exception {
    client.deleteQuery("all");
    client.restore(Backups.ofIdleSources(3_000));
    String frequent = "max(load) within 1 every 200ms";

    assertThatThrownBy(() -> client.putQuery("often", frequent)).hasMessageContaining("would poll");
    assertThatThrownBy(() -> client.checkQuery("often", frequent, Map.of(), Map.of()))
        .hasMessageContaining("would poll");
  }

  @Test
  void aCheckRefusesTheIdOfAHiddenQuery() {
    String id = "steps-of:" + "0".repeat(32);

    assertThatThrownBy(() -> client.checkQuery(id, "sum(load) within 1", Map.of(), Map.of()))
        .hasMessageContaining("steps of other queries");
  }

  @Test
  void anInstantQueryIsRefusedIfMoreServersAreInDoubtThanItTolerates() throws Exception {
    Agent renamed = startAgents(1);
    Feed unread = addFeed(renamed, "shop-v2");
    Feed node = addFeed(renamed, "node");
    Scrape ofNode = new Scrape.Builder(metric -> true).add("node_load1", Labels.NONE, 1).build();
    Scrape page = new Scrape.Builder(metric -> true).add("inflight", Labels.NONE, 100).build();
    Feed read = addFeed(cluster.agent("old", relay, 1), "shop");
    ScheduledExecutorService exporter = Executors.newSingleThreadScheduledExecutor();
    cluster.<AutoCloseable>own(exporter::shutdownNow);
    var unused =
        exporter.scheduleAtFixedRate(
            () -> {
              read.publish(page, System.nanoTime() / 1_000);
              node.publish(ofNode, System.nanoTime() / 1_000);
            },
            0,
            300,
            TimeUnit.MILLISECONDS);
    unread.claimOnly(new Claim(metric -> false, MetricNames.ANY, Set.of()));
    unread.awaitMetrics(MetricNames.ANY);
    unread.fail();
    String sum = "sum(inflight) within 1%";
    client.putQuery("strict", sum);
    client.putQuery("tolerant", sum + " tolerate 1 missing");
    await(
        () -> client.answer("strict"),
        it -> it.members() == 2 && it.missing() == 1 && it.actOn() != null);

    for (String query :
        List.of(sum + " tolerate 1 missing", "leeway_query_usable_hi{query='tolerant'}")) {
      await(() -> askAtAnInstant(query), reply -> reply.status() == 200);
    }
    assertThat(askAtAnInstant("leeway_query_usable_hi{query='strict'}").status()).isEqualTo(422);
    assertThat(askAtAnInstant(sum).text()).contains("no usable answer", "1 of 2 servers");
  }

  private static Feed addFeed(Agent agent, String job) {
    return agent
        .series()
        .addFeed(FeedConfig.of(Duration.ofSeconds(30)).withLabels(Labels.of("job", job)));
  }

  private Http.Reply askAtAnInstant(String query) throws Exception {
    return http.get("/api/v1/query?query=" + URLEncoder.encode(query, StandardCharsets.UTF_8));
  }

  /** Returns the last of them. */
  private Agent startAgents(int count) throws Exception {
    for (int number = 0; number < count - 1; number++) {
      cluster.agent("s" + number, relay, 1);
    }
    Agent last = cluster.agent("s" + (count - 1), relay, 1);
    await(() -> client.answer("all"), all -> all.members() == count && all.missing() == 0);
    return last;
  }

  private Inventory.Loaded load(int from, int until, boolean retires) {
    String targets =
        IntStream.range(from, until)
            .mapToObj("\"s%d\""::formatted)
            .collect(Collectors.joining(","));
    Inventory listed = new Inventory("[{\"targets\":[" + targets + "]}]", null, retires);
    return client.fleet().loadInventory(listed, Inventory.LargeChange.REFUSE);
  }
}
