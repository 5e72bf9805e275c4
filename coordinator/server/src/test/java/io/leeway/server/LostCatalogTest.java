package io.leeway.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.zookeeper.CatalogMember;
import io.leeway.catalog.zookeeper.MemberConfig;
import io.leeway.client.LeewayClient;
import io.leeway.client.Query;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostCatalogTest {
  @TempDir Path dir;

  @Test
  void aCoordinatorOutlastsALostQuorumAndFailsOnceItsCatalogIsReplaced() throws Exception {
    try (Cluster cluster = new Cluster(dir.resolve("old"))) {
      CoordinatorHost host = cluster.coordinator("c1");
      cluster.client(host).putQuery("total", "sum(up) within 1%");

      cluster.catalog.close();
      Thread.sleep(500);
      assertThat(host.failure()).isNotDone();
      cluster.own(
          CatalogMember.start(
              new MemberConfig(1, cluster.catalogConfig.members(), dir.resolve("new"), true)));

      assertThat(host.failure())
          .succeedsWithin(Duration.ofSeconds(40))
          .asString()
          .contains("erased or rolled back");
    }
  }

  @Test
  void aCoordinatorThatHasReadNothingSavesNoBackup() throws Exception {
    try (Cluster a = new Cluster(dir.resolve("a"));
        Cluster b = new Cluster(dir.resolve("b"));
        Cluster c = new Cluster(dir.resolve("c"))) {
      String strangers =
          String.join(
              ",", Stream.of(a, b, c).map(one -> one.catalogConfig.connectString()).toList());

      String reason = a.coordinator("c1", strangers).failure().get(40, TimeUnit.SECONDS);

      assertThat(reason).contains("not one ensemble").doesNotContain("saved as");
      assertThat(a.stateDir("c1").toFile().list()).containsExactly("timeline");
    }
  }

  @Test
  void theStatusSaysThatTheCatalogHasLostWrites() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost first = cluster.coordinator("c1");
      cluster.client(first).putQuery("total", "sum(up) within 1%");
      ZooKeeper witness = new ZooKeeper(cluster.catalogConfig.connectString(), 30_000, any -> {});
      cluster
          .own(witness)
          .create(
              "/leeway/rolled-back",
              new byte[0],
              witness.getACL("/leeway", null),
              CreateMode.PERSISTENT);
      first.failure().get(40, TimeUnit.SECONDS);

      Cluster.await(
          cluster.client(cluster.coordinator("c1"))::status,
          status -> status.problems().toString().contains("has lost acknowledged writes"));
    }
  }

  @Test
  void aCoordinatorWithTheLastCopyLeavesABackupThatRestoresIt() throws Exception {
    try (Cluster cluster = new Cluster(dir.resolve("old"))) {
      CoordinatorHost host = cluster.coordinator("c1");
      Query put = cluster.client(host).putQuery("total", "sum(up) within 1%");
      cluster.catalog.close();
      cluster.own(
          CatalogMember.start(
              new MemberConfig(1, cluster.catalogConfig.members(), dir.resolve("new"), true)));

      String reason = host.failure().get(40, TimeUnit.SECONDS);

      assertThat(reason).contains("saved as " + cluster.stateDir("c1"));
      LeewayClient client = cluster.client(cluster.coordinator("c1"));
      client.restore(Files.readString(Path.of(reason.replaceFirst(".* saved as ", ""))));
      assertThat(client.listQueries()).containsExactly(put);
    }
  }
}
