package io.leeway.server;

import static io.leeway.server.Cluster.ANY_PORT;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.client.LeewayClient;
import io.leeway.client.Query;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.share.Answering;
import io.leeway.network.EventLoops;
import io.leeway.network.TrafficMeter;
import io.leeway.protocol.time.ClockError;
import io.leeway.security.Credentials;
import io.leeway.security.Role;
import io.leeway.security.authority.Authority;
import io.leeway.security.authority.KeyFolder;
import io.leeway.server.alerting.AlertingOptions;
import io.leeway.server.timeline.Timeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.zookeeper.ZKUtil;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooDefs.Perms;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Against a stock ZooKeeper, which has none of the bundled catalog's settings or certificates. */
@Timeout(120)
class ExternalZooKeeperTest {
  private static final int TICK_MS = 2_000;

  @TempDir Path dir;

  @Test
  void aSecuredClusterKeepsItsCatalogUnderItsChroot() throws Exception {
    KeyFolder keys = new KeyFolder(dir.resolve("keys"));
    Authority.initialise(keys, List.of("127.0.0.1"));
    ServerCnxnFactory stock = ServerCnxnFactory.createFactory(ANY_PORT, 60);
    stock.startup(new ZooKeeperServer(dir.toFile(), dir.toFile(), TICK_MS));
    String address = "127.0.0.1:" + stock.getLocalPort();
    try (ZooKeeper operator = new ZooKeeper(address, 30_000, event -> {})) {
      operator.create("/monitoring", new byte[0], OPEN_ACL_UNSAFE, PERSISTENT);
      String catalog = address + "/monitoring";

      Query put = inOneLife(catalog, keys, ExternalZooKeeperTest::register);

      assertThat(inOneLife(catalog, keys, LeewayClient::listQueries)).containsExactly(put);
      assertThat(operator.getChildren("/", false)).containsOnly("zookeeper", "monitoring");
      assertThat(operator.getChildren("/monitoring", false)).containsExactly("leeway");
    } finally {
      stock.shutdown();
    }
  }

  @Test
  void everyNodeHasTheAccessRulesOfTheChroot() throws Exception {
    KeyFolder keys = new KeyFolder(dir.resolve("keys"));
    Authority.initialise(keys, List.of("127.0.0.1"));
    ServerCnxnFactory stock = ServerCnxnFactory.createFactory(ANY_PORT, 60);
    stock.startup(new ZooKeeperServer(dir.toFile(), dir.toFile(), TICK_MS));
    String address = "127.0.0.1:" + stock.getLocalPort();
    List<ACL> rules = Arrays.asList(new ACL(Perms.ALL, new Id("ip", "127.0.0.1")));
    try (ZooKeeper operator = new ZooKeeper(address, 30_000, event -> {})) {
      operator.create("/monitoring", new byte[0], rules, PERSISTENT);

      inOneLife(address + "/monitoring", keys, ExternalZooKeeperTest::register);

      assertThat(ZKUtil.listSubTreeBFS(operator, "/monitoring"))
          .anyMatch(node -> node.startsWith("/monitoring/leeway/log/"))
          .allSatisfy(node -> assertThat(operator.getACL(node, null)).isEqualTo(rules));
    } finally {
      stock.shutdown();
    }
  }

  /** Bug 6063. */
  @Test
  void aZooKeeperThatRefusesEntriesIsNotHealthy() throws Exception {
    ServerCnxnFactory stock = startStock(dir.resolve("stock"));
    String address = "127.0.0.1:" + stock.getLocalPort();
    try (ZooKeeper operator = new ZooKeeper(address, 30_000, event -> {});
        Cluster cluster = new Cluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1", address);
      register(cluster.client(host));
      Http http = new Http(host.httpAddress());
      ACL noEntries = new ACL(Perms.ALL & ~Perms.CREATE, new Id("world", "anyone"));
      operator.setACL("/leeway/log", Arrays.asList(noEntries), -1);

      if (http.send("PUT", "/v1/queries/r", "{\"query\":\"max(load) > 1\"}").status() == 200) {
        throw new IllegalStateException("the entry was not refused");
      }

      assertThat(http.get("/v1/status").json().path("healthy").asBoolean()).isFalse();

      operator.setACL("/leeway/log", ZooDefs.Ids.OPEN_ACL_UNSAFE, -1);
      Cluster.await(
          () -> http.send("PUT", "/v1/queries/r", "{\"query\":\"max(load) > 1\"}").status(),
          status -> status == 200);
    } finally {
      stock.shutdown();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Bug 6064: only a bundled member counts the losses that were accepted",
      withExceptions = AssertionError.class)
  void answersToALostRevisionLoseItsNumber() throws Exception {
    Path data = dir.resolve("stock");
    Path old = dir.resolve("old");
    try (Cluster cluster = new Cluster(dir)) {
      firstRevisionInTheHistory(cluster, data, "early");
      FileUtils.copyDirectory(data.toFile(), old.toFile());
      firstRevisionInTheHistory(cluster, data, "lost");
      try (Stream<Path> files = Files.walk(cluster.stateDir("c1"))) {
        for (Path file : files.filter(it -> it.toString().contains("catalog-position")).toList()) {
          Files.delete(file);
        }
      }

      assertThat(firstRevisionInTheHistory(cluster, old, "lost")).isZero();
    }
  }

  /** Runs a ZooKeeper and a coordinator, until a query that is put has an answer in the history. */
  private static long firstRevisionInTheHistory(Cluster cluster, Path data, String query)
      throws Exception {
    ServerCnxnFactory stock = startStock(data);
    try (CoordinatorHost host = cluster.coordinator("c1", "127.0.0.1:" + stock.getLocalPort())) {
      cluster.client(host).putQuery(query, "sum(m) within 1");
      Http http = new Http(host.httpAddress());
      return Cluster.await(
              () -> http.get("/v1/queries/" + query + "/history").json().path("answers"),
              answers -> !answers.isEmpty())
          .at("/0/revision")
          .asLong();
    } finally {
      stock.shutdown();
    }
  }

  private static ServerCnxnFactory startStock(Path data) throws IOException, InterruptedException {
    ServerCnxnFactory stock = ServerCnxnFactory.createFactory(ANY_PORT, 60);
    stock.startup(new ZooKeeperServer(data.toFile(), data.toFile(), TICK_MS));
    return stock;
  }

  private static Query register(LeewayClient client) {
    client.putMetric(Cluster.LOAD);
    return client.putQuery("q", "sum(load) within 1");
  }

  private static <T> T inOneLife(String catalog, KeyFolder keys, Function<LeewayClient, T> use)
      throws IOException {
    CoordinatorOptions options =
        new CoordinatorOptions(
            "c1",
            ANY_PORT,
            null,
            ANY_PORT,
            catalog,
            true,
            ClockError.declared(Duration.ofMillis(1)),
            Duration.ofMillis(50),
            Allocator.PRICED,
            Answering.SHARE,
            AlertingOptions.NONE,
            null,
            Timeline.DEFAULT_MAX_BYTES,
            Credentials.open(keys.coordinator(), Role.COORDINATOR));
    try (EventLoops loops = new EventLoops("coordinator", 1);
        CoordinatorHost host = CoordinatorHost.start(options, loops, TrafficMeter.inMemory());
        LeewayClient client =
            LeewayClient.builder(List.of(host.httpAddress()))
                .authority(keys.authorityCertificate())
                .token(Files.readString(keys.adminToken()))
                .timeout(Duration.ofSeconds(40))
                .build()) {
      return use.apply(client);
    }
  }
}
