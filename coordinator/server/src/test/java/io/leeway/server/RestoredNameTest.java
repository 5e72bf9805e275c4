package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.client.LeewayClient;
import io.leeway.protocol.wire.WireWriter;
import io.leeway.server.store.SmallFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The history and the steps are found by the cluster's name, so no folder alone may hold it. */
@Timeout(120)
class RestoredNameTest {
  private static final long NAME = 1_700_000_000_000L;

  @TempDir Path dir;

  @Test
  void aCoordinatorWithAnEmptyFolderKnowsTheNameOfTheLastBackup() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost first = cluster.coordinator("c1");
      LeewayClient client = cluster.client(first);
      client.restore(client.backup());
      client.restore(Backups.ofIdleSources(1).replaceFirst("\\{", "{\"cluster\": " + NAME + ","));
      first.close();
      Files.move(cluster.stateDir("c1"), dir.resolve("lost"));

      assertThat(nameAt(cluster.client(cluster.coordinator("c1")))).isEqualTo(NAME);
    }
  }

  @Test
  void theNameThatVersion13LeftInALedgerOutlastsThatLedger() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost first = cluster.coordinator("c1");
      long founding = nameAt(cluster.client(first));
      first.close();
      WireWriter ledger = new WireWriter().signed(7).unsigned(1).signed(founding).signed(NAME);
      new SmallFile(cluster.stateDir("c1").resolve("timeline/ledger"))
          .write(ledger.signed(0).unsigned(0).toBytes());

      await(() -> nameWithoutTheFolderAfterARun(cluster), name -> name == NAME);
    }
  }

  /** Nothing shows when the name has been written, so a run that was too short is repeated. */
  private long nameWithoutTheFolderAfterARun(Cluster cluster) throws Exception {
    try (CoordinatorHost upgraded = cluster.coordinator("c1")) {
      LeewayClient client = cluster.client(upgraded);
      await(() -> nameAt(client), name -> name == NAME);
      Thread.sleep(1_000);
    }
    Path kept = Files.move(cluster.stateDir("c1"), dir.resolve("kept"));
    try (CoordinatorHost empty = cluster.coordinator("c1")) {
      return nameAt(cluster.client(empty));
    } finally {
      Files.move(cluster.stateDir("c1"), Files.createTempDirectory(dir, "new").resolve("state"));
      Files.move(kept, cluster.stateDir("c1"));
    }
  }

  private static long nameAt(LeewayClient client) throws IOException {
    return Http.JSON.readTree(client.backup()).path("cluster").asLong();
  }
}
