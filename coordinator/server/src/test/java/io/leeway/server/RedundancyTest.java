package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.zookeeper.CatalogMember;
import io.leeway.catalog.zookeeper.MemberConfig;
import io.leeway.client.ClusterStatus;
import io.leeway.client.ClusterStatus.ProcessStatus;
import io.leeway.client.LeewayClient;
import io.leeway.relay.host.RelayHost;
import io.leeway.security.Expiries;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;

/** The status of a real cluster, as its processes stop and start. */
class RedundancyTest {
  @TempDir Path dir;

  @Test
  void aLostRelayAndALostCatalogMemberShowAtEveryCoordinator() throws Exception {
    try (Cluster cluster = new Cluster(dir.resolve("unused"))) {
      List<MemberConfig> catalog = catalogOfThree();
      List<CatalogMember> members = new ArrayList<>();
      for (MemberConfig member : catalog) {
        members.add(cluster.own(CatalogMember.start(member)));
      }
      String[] addresses = catalog.get(0).connectString().split(",", -1);
      CoordinatorHost first = cluster.coordinator("c1", catalog.get(0).connectString());
      CoordinatorHost second = cluster.coordinator("c2", catalog.get(0).connectString());
      List<LeewayClient> clients = List.of(cluster.client(first), cluster.client(second));
      LeewayClient client = clients.get(0);
      client.putMetric(Cluster.LOAD);
      cluster.agent("a", cluster.relay("ams", "r1", first).address(), 1);
      await(
          client::status,
          status ->
              status.healthy() && status.warnings().equals(List.of("zone ams has only one relay")));
      RelayHost standby = cluster.relay("ams", "r2", first);
      await(client::status, status -> status.processes().size() == 7 && safe(status).size() == 7);

      standby.close();
      members.get(0).close();

      for (LeewayClient each : clients) {
        List<String> lost =
            List.of("catalog member " + addresses[0] + " is down", "relay ams/r2 is down");
        List<String> harmless = List.of(addresses[0], "c1", "c2", "ams/r2");
        ClusterStatus status =
            await(
                each::status, seen -> seen.problems().equals(lost) && safe(seen).equals(harmless));
        assertThat(status.healthy()).isFalse();
      }
      await(
          () -> new Http(second.httpAddress()).get("/metrics").text(),
          page ->
              page.contains("leeway_process_up{name=\"ams/r2\",role=\"relay\",zone=\"ams\"} 0.0"));

      cluster.own(CatalogMember.start(catalog.get(0)));
      await(client::status, status -> status.problems().equals(List.of("relay ams/r2 is down")));
      client.forgetRelay("ams", "r2");
      await(client::status, ClusterStatus::healthy);
    }
  }

  @Test
  @ResourceLock(SecureCluster.LOCK)
  void everyRolesKeysShowTheirExpiry() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      Map<String, Map<String, Long>> issued =
          Map.of(
              "catalog",
                  Map.of("certificate", expiriesIn(cluster.keys.catalog()).get("certificate")),
              "coordinator", expiriesIn(cluster.keys.coordinator()),
              "relay", expiriesIn(cluster.keys.relay(SecureCluster.ZONE)));

      await(
          () ->
              cluster.admin.status().processes().stream()
                  .collect(toMap(ProcessStatus::role, ProcessStatus::expiresUs)),
          issued::equals);
      assertThat(issued.get("relay")).containsOnlyKeys("authority", "certificate", "zone_key");
    }
  }

  @Test
  @ResourceLock(SecureCluster.LOCK)
  void aRelayIsNotSafeToRestartWhileItsPartnerLacksTheZonesKey() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      Path stale = copyOf(cluster.keys.relay(SecureCluster.ZONE));
      cluster.authority.revokeZone(SecureCluster.ZONE);
      cluster.start(cluster.config("s1", cluster.relay.address()), 1);
      await(cluster.admin::status, seen -> seen.sources() == 1);

      cluster.relay("b", stale);

      ClusterStatus status =
          await(
              cluster.admin::status,
              seen ->
                  seen.processes().stream()
                      .anyMatch(
                          one -> one.name().equals("ams/b") && !one.state().equals("starting")));
      assertThat(safe(status)).doesNotContain("ams/a");
      assertThat(status.problems())
          .contains("relay ams/b can hear no agent: check its zone key and its port");

      Files.copy(
          cluster.keys.relay(SecureCluster.ZONE).resolve("zone.key"),
          stale.resolve("zone.key"),
          StandardCopyOption.REPLACE_EXISTING);
      await(cluster.admin::status, seen -> safe(seen).contains("ams/a"));
    }
  }

  private Path copyOf(Path folder) throws IOException {
    Path copy = Files.createDirectory(dir.resolve("copy"));
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
    return copy;
  }

  private static Map<String, Long> expiriesIn(Path folder) throws IOException {
    return Expiries.watch(folder).get().stream()
        .collect(
            toMap(
                one -> one.key().name().toLowerCase(Locale.ROOT),
                one -> one.at().toEpochMilli() * 1_000));
  }

  private List<MemberConfig> catalogOfThree() {
    int port = Cluster.freePorts(3 * MemberConfig.PORTS).getPort();
    List<InetSocketAddress> addresses =
        IntStream.range(0, 3)
            .mapToObj(i -> new InetSocketAddress("127.0.0.1", port + i * MemberConfig.PORTS))
            .toList();
    return IntStream.rangeClosed(1, 3)
        .mapToObj(id -> new MemberConfig(id, addresses, dir.resolve("member-" + id), true))
        .toList();
  }

  private static List<String> safe(ClusterStatus status) {
    return status.processes().stream()
        .filter(ProcessStatus::safeToRestart)
        .map(ProcessStatus::name)
        .toList();
  }
}
