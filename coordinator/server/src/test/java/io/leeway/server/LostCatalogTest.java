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
