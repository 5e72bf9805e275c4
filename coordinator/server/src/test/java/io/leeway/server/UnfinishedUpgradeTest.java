package io.leeway.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.Announce;
import io.leeway.client.LeewayClient;
import io.leeway.client.Settings;
import io.leeway.protocol.wire.Versions;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The catalog knows of a coordinator that reads only version 5, and so stays at that version. */
@Timeout(90)
class UnfinishedUpgradeTest {
  private Cluster cluster;
  private CoordinatorHost host;
  private LeewayClient client;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    cluster = new Cluster(dir);
    try (DirectWriter old = new DirectWriter(cluster)) {
      old.write(new Announce("old", "127.0.0.1:1", "127.0.0.1:2", Versions.V6 - 1), 1);
    }
    host = cluster.coordinator("c1");
    client = cluster.client(host);
    client.putMetric(Cluster.LOAD);
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  @ExpectedToFail("Bug 107: version 5 cannot record that a load has begun")
  void aLateTryOfALoadCannotUndoALaterLoad() throws Exception {
    load("first", "\"a0\",\"a1\"");
    load("second", "\"a0\",\"a1\",\"a2\"");

    load("first", "\"a0\",\"a1\"");

    assertThat(client.fleet().listInventory()).containsExactly("a0", "a1", "a2");
  }

  @Test
  @ExpectedToFail("Bug 119: a write of version 5 cannot say which writes it follows")
  void twoChangesOfDifferentSettingsBothCount() {
    long hourMs = 3_600_000;
    client.putSettings(new Settings(2_000, 0, 1));
    LeewayClient other = cluster.client(host);

    client.updateSettings(
        read -> {
          if (read.estimateBudget() == 1) {
            other.putSettings(new Settings(2_000, 0, 2));
          }
          return new Settings(read.leaseMs(), hourMs, read.estimateBudget());
        });

    assertThat(client.getSettings()).isEqualTo(new Settings(2_000, hourMs, 2));
  }

  private void load(String key, String targets) throws Exception {
    Http http = new Http(host.httpAddress());
    String body = "[{\"targets\":[" + targets + "]}]";
    Cluster.await(
        () -> http.send("PUT", "/v1/inventory?force=true", body, "Idempotency-Key", key),
        reply -> reply.status() != 503);
  }
}
