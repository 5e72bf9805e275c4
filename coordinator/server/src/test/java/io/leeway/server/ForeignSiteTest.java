package io.leeway.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Without security, being on loopback is the API's only defence, and a web page must not pass. */
@Timeout(60)
class ForeignSiteTest {
  @TempDir Path dir;

  @Test
  void aRequestThatNamesAnotherSiteIsRefused() throws Exception {
    try (Cluster cluster = new Cluster(dir)) {
      URI api = cluster.coordinator("c1").httpAddress();

      for (String foreign :
          List.of(
              "Host: rebound.example:80",
              "Host: localhost.rebound.example",
              "Host: 127.0.0.1.rebound.example",
              "Host: localhost\r\nOrigin: http://rebound.example",
              "Host: localhost\r\nOrigin: http://203.0.113.7",
              "Host: localhost\r\nOrigin: null")) {
        assertThat(statusOf(api, foreign)).as(foreign).isEqualTo(403);
      }
      for (String own :
          List.of(
              "Host: 127.0.0.1:7400",
              "Host: [::1]:7400\r\nOrigin: http://[::1]:7400",
              "Host: LOCALHOST\r\nOrigin: http://localhost:3000")) {
        assertThat(statusOf(api, own)).as(own).isEqualTo(200);
      }
    }
  }

  private static int statusOf(URI api, String headers) throws IOException {
    try (Socket socket = new Socket(api.getHost(), api.getPort())) {
      String request = "GET /v1/openapi.yaml HTTP/1.1\r\n" + headers + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(US_ASCII));
      String start = new String(socket.getInputStream().readNBytes(12), US_ASCII);
      return Integer.parseInt(start.substring(start.indexOf(' ') + 1));
    }
  }
}
