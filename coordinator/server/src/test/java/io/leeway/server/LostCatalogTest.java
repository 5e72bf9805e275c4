package io.leeway.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.zookeeper.CatalogMember;
import io.leeway.catalog.zookeeper.MemberConfig;
import java.nio.file.Path;
import java.time.Duration;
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
}
