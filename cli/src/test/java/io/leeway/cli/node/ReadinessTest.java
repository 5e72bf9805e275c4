package io.leeway.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.network.Addresses;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadinessTest {
  private final AtomicBoolean ready = new AtomicBoolean();

  @Test
  void theEndpointFollowsTheAgent() throws Exception {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (MetricsServer server = new MetricsServer(anyPort, page -> {})) {
      server.serveReadiness(ready::get);

      assertThat(statusAt(server)).isEqualTo(503);
      ready.set(true);
      assertThat(statusAt(server)).isEqualTo(200);
    }
  }

  @Test
  void systemdIsToldOnlyOnceTheAgentIsReady(@TempDir Path dir) throws Exception {
    Path told = dir.resolve("told");
    Thread notifier =
        new Thread(new SystemdNotifier(ready::get, List.of("touch", told.toString())));
    notifier.start();

    notifier.join(300);
    assertThat(told).doesNotExist();
    ready.set(true);
    notifier.join();
    assertThat(told).exists();
  }

  private static int statusAt(MetricsServer server) throws Exception {
    URI uri = URI.create("http://" + Addresses.format(server.address()) + "/ready");
    return HttpClient.newHttpClient()
        .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }
}
