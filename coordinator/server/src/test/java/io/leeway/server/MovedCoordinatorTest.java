package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.client.LeewayClient;
import io.leeway.protocol.datagram.Names;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The only coordinator has come back on another machine, and waits for the operator. */
@Timeout(120)
class MovedCoordinatorTest {
  /** This address is kept for documents, so no machine has it. Nothing connects to it. */
  private static final String OLD_ADDRESS = "192.0.2.1:7410";

  @TempDir Path dir;

  /** Bug 7160. */
  @Test
  void theStatusNamesTheProcessToForget() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      LeewayClient client = moveHere(cluster, "c1");

      await(
          client::status,
          status -> status.problems().toString().contains("c1@" + OLD_ADDRESS + " --forget"));

      client.forgetStoppedCoordinator("c1@" + OLD_ADDRESS);
      await(client::status, status -> status.problems().isEmpty());
    }
  }

  /** Bug 7161. */
  @Test
  void aProcessWithTheLongestIdCanBeForgotten() throws Exception {
    String id = "c".repeat(Names.MAX_LENGTH);
    try (Cluster cluster = new Cluster(dir)) {
      LeewayClient client = moveHere(cluster, id);

      client.forgetStoppedCoordinator(id + "@" + OLD_ADDRESS);

      client.putQuery("q", "sum(load) within 1");
      assertThat(client.status().problems()).isEmpty();
    }
  }

  private static LeewayClient moveHere(Cluster cluster, String id) throws Exception {
    try (CoordinatorHost first = cluster.coordinator(id)) {
      cluster.client(first).putQuery("first", "sum(load) within 1");
    }
    try (DirectWriter writer = new DirectWriter(cluster)) {
      writer.write(new Command.Announce(id, OLD_ADDRESS, OLD_ADDRESS), 1);
    }
    CoordinatorHost moved = cluster.coordinator(id);
    Http http = new Http(moved.httpAddress());
    await(() -> http.get("/readyz").status(), status -> status == 200);
    return cluster.client(moved);
  }
}
