package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.client.LeewayClient;
import io.leeway.relay.host.RelayHost;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RepeatedPutsTest {
  @Test
  void anAlertKeepsItsFormOnceItsMetricIsDeclared(@TempDir Path dir) throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      RelayHost relay = cluster.builtInRelay("ams", host);
      LeewayClient client = cluster.client(host);
      client.putQuery("hot", "max by (instance) (load) > 15");
      client.putMetric(Cluster.LOAD);
      cluster.agent("calm", relay.address(), 1);
      cluster.agent("busy", relay.address(), 20);
      long revision =
          await(() -> client.answer("hot"), hot -> hot.members() == 2 && hot.missing() == 0)
              .revision();

      assertThat(client.putQuery("hot", "max by (instance) (load) > 15").revision())
          .isEqualTo(revision);
    }
  }
}
