package io.leeway.daemon.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class GzippedPageTest {
  private static final int IN_CHUNKS = 0;

  private final byte[] first = zipped("a 1\n");
  private final byte[] second = zipped("b 2\n");

  GzippedPageTest() throws IOException {}

  @Test
  void aMemberThatComesLaterIsRead() throws IOException {
    assertThat(fetch(IN_CHUNKS, first, second)).containsExactly("a 1", "b 2");
    assertThat(fetch(first.length + second.length, first, second)).containsExactly("a 1", "b 2");
  }

  @Test
  void aPageThatIsCutBetweenMembersFails() {
    assertThatIOException().isThrownBy(() -> fetch(first.length + second.length, first));
  }

  private static List<String> fetch(int statedBytes, byte[]... members) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().add("Content-Encoding", "gzip");
          exchange.getResponseHeaders().add("Connection", "close");
          exchange.sendResponseHeaders(200, statedBytes);
          for (byte[] member : members) {
            exchange.getResponseBody().write(member);
            exchange.getResponseBody().flush();
            LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
          }
          exchange.close();
        });
    server.start();
    try {
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/");
      List<String> lines = new ArrayList<>();
      new HttpPage(new Endpoint(url, Duration.ofSeconds(60), null, null), HttpPage.CLASSIC_NAMES)
          .fetch(lines::add);
      return lines;
    } finally {
      server.stop(0);
    }
  }

  private static byte[] zipped(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
