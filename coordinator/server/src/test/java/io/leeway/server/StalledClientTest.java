package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.leeway.client.LeewayClient;
import io.leeway.relay.host.RelayHost;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each client tries to tie up more than the 64 MiB that all of them together may. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StalledClientTest {
  private static final int MIB = 1 << 20;

  @TempDir Path dir;

  /** In bursts, its requests pile up. One at a time, only the replies do. */
  @ParameterizedTest
  @ValueSource(ints = {100, 1})
  void oneThatAsksAndNeverReadsIsCutOff(int burst) throws Exception {
    byte[] request = "GET /v1/openapi.yaml HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII);
    try (Cluster cluster = new Cluster(dir)) {
      URI address = cluster.coordinator("c1").httpAddress();
      Http bystander = new Http(address);
      int replyBytes = bystander.get("/v1/openapi.yaml").text().length();

      try (Socket greedy = connect(address)) {
        assertThatIOException()
            .isThrownBy(
                () -> {
                  for (int sent = 0; sent < 256 * MIB / replyBytes; sent++) {
                    greedy.getOutputStream().write(request);
                    // This also keeps it from running far ahead of the server.
                    if (sent % burst == 0) {
                      assertThat(bystander.get("/healthz").status()).isEqualTo(200);
                    }
                  }
                });
      }
      assertThat(bystander.get("/healthz").status()).isEqualTo(200);
    }
  }

  @Test
  void ofThoseThatNeverFinishABodyTheFirstIsCutOff() throws Exception {
    String head =
        "POST /v1/watch HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + 6 * MIB + "\r\n\r\n";
    List<Socket> stalled = new ArrayList<>();
    try (Cluster cluster = new Cluster(dir)) {
      URI address = cluster.coordinator("c1").httpAddress();
      while (stalled.size() < 16) {
        Socket socket = connect(address);
        stalled.add(socket);
        socket.getOutputStream().write(head.getBytes(US_ASCII));
        socket.getOutputStream().write(new byte[5 * MIB]);
      }

      assertThat(stalled.get(0).getInputStream().read()).isEqualTo(-1);
      assertThat(new Http(address).get("/healthz").status()).isEqualTo(200);
    } finally {
      for (Socket socket : stalled) {
        socket.close();
      }
    }
  }

  @Test
  void ofWatchersThatNeverReadSomeAreCutOff() throws Exception {
    int watchers = 200;
    byte[] request = "GET /v1/watch HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(US_ASCII);
    List<Socket> stalled = new ArrayList<>();
    try (Cluster cluster = new Cluster(dir)) {
      CoordinatorHost host = cluster.coordinator("c1");
      RelayHost relay = cluster.builtInRelay("ams", host);
      LeewayClient client = cluster.client(host);
      client.putMetric(Cluster.LOAD);
      for (int n = 0; n < 64; n++) {
        cluster.agent("s" + n, relay.address(), 10);
      }
      Http http = new Http(host.httpAddress());
      while (stalled.size() < watchers) {
        stalled.add(connect(host.httpAddress()));
        stalled.get(stalled.size() - 1).getOutputStream().write(request);
      }
      await(() -> watchesAt(http), count -> count == watchers);

      // One answer has half a megabyte.
      String large = "sum by (instance) (load * 1)";
      for (int n = 0; n < 4; n++) {
        large = "label_replace(%s, 'l%d', '%s', '', '')".formatted(large, n, "x".repeat(1_900));
      }
      client.putQuery("large", large + " within 1");

      await(() -> watchesAt(http), count -> count < watchers);
    } finally {
      for (Socket socket : stalled) {
        socket.close();
      }
    }
  }

  private static int watchesAt(Http http) throws Exception {
    String text = http.get("/metrics").text();
    return (int) Double.parseDouble(text.split("\nleeway_watches ", 2)[1].split("\n", 2)[0]);
  }

  private static Socket connect(URI address) throws IOException {
    Socket socket = new Socket();
    socket.setSoTimeout(30_000);
    socket.connect(new InetSocketAddress(address.getHost(), address.getPort()));
    return socket;
  }
}
