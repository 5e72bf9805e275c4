package io.leeway.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.daemon.Daemon;
import io.leeway.daemon.config.ConfigFile;
import io.leeway.network.Addresses;
import io.leeway.network.TrafficMeter;
import io.leeway.protocol.time.ClockError;
import io.leeway.relay.RelayConfig;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetricsServerTest {
  private static final InetSocketAddress ANY_PORT = new InetSocketAddress("127.0.0.1", 0);

  @Test
  void anAgentAndItsRelaySayThatTheyAreCutOff(@TempDir Path dir) throws Exception {
    RelayConfig config = new RelayConfig("ams", "r", List.of("127.0.0.1:1"), ClockError.UNKNOWN);
    RunningRelay relay = RunningRelay.start(config, ANY_PORT, null, TrafficMeter.inMemory());
    String toml =
        """
        id = "a"
        relays = ["%s"]
        [[prometheus]]
        url = "http://127.0.0.1:1/metrics"
        """
            .formatted(Addresses.format(relay.host().address()));

    try (Daemon daemon = Daemon.start(ConfigFile.read(dir.resolve("agent.toml"), toml));
        MetricsServer server =
            new MetricsServer(ANY_PORT, page -> AgentCommand.writeMetrics(page, daemon, relay))) {
      URI url = URI.create("http://" + Addresses.format(server.address()) + "/metrics");
      String page =
          HttpClient.newHttpClient()
              .send(HttpRequest.newBuilder(url).build(), BodyHandlers.ofString())
              .body();

      assertThat(page)
          .contains("\nleeway_agent_connected 0\n", "\nleeway_relay_connected 0\n")
          .containsPattern("\nleeway_agent_input_up\\{input=\".+\"} 0\n");
    } finally {
      relay.close();
    }
  }
}
