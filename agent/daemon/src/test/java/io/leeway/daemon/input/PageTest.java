package io.leeway.daemon.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PageTest {
  @Test
  void aPageOfNoStatedLengthThatEndsWithinALineWasCutShort() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      new Thread(() -> replyOnce(server, "HTTP/1.0 200 OK\r\n\r\njobs 12")).start();
      URI url = URI.create("http://localhost:" + server.getLocalPort());
      Page page = new Page(url, Duration.ofSeconds(30));

      assertThatThrownBy(() -> page.fetch(line -> {})).hasMessageContaining("cut short");
    }
  }

  @Test
  void anOpenMetricsPageIsWholeOnlyWithItsLastLine() throws IOException {
    String reply =
        "HTTP/1.0 200 OK\r\nContent-Type: application/openmetrics-text; version=1.0.0\r\n\r\njobs 12\n";
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Page page =
          new Page(URI.create("http://localhost:" + server.getLocalPort()), Duration.ofSeconds(30));
      new Thread(() -> replyOnce(server, reply)).start();
      assertThatThrownBy(() -> page.fetch(line -> {})).hasMessageContaining("cut short");

      new Thread(() -> replyOnce(server, reply + "# EOF\n")).start();
      page.fetch(line -> {});
    }
  }

  private static void replyOnce(ServerSocket server, String reply) {
    try (Socket socket = server.accept()) {
      socket.getOutputStream().write(reply.getBytes(UTF_8));
      socket.shutdownOutput();
      socket.getInputStream().readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
