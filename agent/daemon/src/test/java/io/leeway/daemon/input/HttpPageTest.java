package io.leeway.daemon.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.daemon.FakeEndpoint;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpPageTest {
  @Test
  void aPageOfNoStatedLengthThatEndsWithinALineWasCutShort() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      new Thread(() -> replyOnce(server, "HTTP/1.0 200 OK\r\n\r\njobs 12")).start();
      URI url = URI.create("http://localhost:" + server.getLocalPort());
      HttpPage page = pageAt(url);

      assertThatThrownBy(() -> page.fetch(line -> {})).hasMessageContaining("cut short");
    }
  }

  @Test
  void anOpenMetricsPageIsWholeOnlyWithItsLastLine() throws IOException {
    String reply =
        "HTTP/1.0 200 OK\r\nContent-Type: application/openmetrics-text; version=1.0.0\r\n\r\njobs 12\n";
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      HttpPage page = pageAt(URI.create("http://localhost:" + server.getLocalPort()));
      new Thread(() -> replyOnce(server, reply)).start();
      assertThatThrownBy(() -> page.fetch(line -> {})).hasMessageContaining("cut short");

      new Thread(() -> replyOnce(server, reply + "# EOF\n")).start();
      page.fetch(line -> {});
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {301, 302, 303, 307, 308})
  void aRedirectIsFollowedAndASecretGoesOnlyToItsOwnServer(int status, @TempDir Path folder)
      throws IOException {
    try (FakeEndpoint own = new FakeEndpoint();
        FakeEndpoint other = new FakeEndpoint()) {
      own.redirect(status, other.url().toString());
      other.serve("ok 5\n");
      var login =
          new Endpoint.Login("ann", Files.writeString(folder.resolve("password"), "pw\r\n"));
      Endpoint endpoint = new Endpoint(own.url(), Duration.ofMillis(30_500), login, null);

      assertThat(linesOf(new HttpPage(endpoint, HttpPage.CLASSIC_NAMES))).containsExactly("ok 5");
      assertThat(own.lastHeader("Authorization")).isEqualTo("Basic YW5uOnB3");
      assertThat(other.lastHeader("Authorization")).isEmpty();
      assertThat(other.lastHeader("X-Prometheus-Scrape-Timeout-Seconds")).isEqualTo("30.5");
    }
  }

  @Test
  void aTokenIsReadForEachRequestAndIsNeverInAMessage(@TempDir Path folder) throws IOException {
    try (FakeEndpoint server = new FakeEndpoint()) {
      server.serve("ok 5\n");
      Path token = Files.writeString(folder.resolve("token"), "first\n");
      HttpPage page =
          new HttpPage(
              new Endpoint(
                  server.url(), Duration.ofSeconds(30), new Endpoint.Login(null, token), null),
              HttpPage.CLASSIC_NAMES);
      linesOf(page);
      Files.writeString(token, "second");
      linesOf(page);
      assertThat(server.lastHeader("Authorization")).isEqualTo("Bearer second");

      Files.writeString(token, "hidden\nwords");
      assertThatThrownBy(() -> linesOf(page))
          .hasMessageContaining("one line")
          .hasMessageNotContaining("hidden");
    }
  }

  @Test
  void aRedirectMayNeitherLoopNorLeaveHttp(@TempDir Path folder) throws IOException {
    try (FakeEndpoint server = new FakeEndpoint()) {
      server.redirect(302, "/again");
      assertThatThrownBy(() -> linesOf(pageAt(server.url()))).hasMessageContaining("10 times");

      server.redirect(302, Files.writeString(folder.resolve("page"), "ok 5\n").toUri().toString());
      assertThatThrownBy(() -> linesOf(pageAt(server.url())))
          .hasMessageContaining("other than HTTP");
    }
  }

  @Test
  void aGzippedPageIsReadOnlyIfItIsWhole() throws IOException {
    ByteArrayOutputStream zipped = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(zipped)) {
      out.write("ok 5\n".getBytes(UTF_8));
    }
    try (FakeEndpoint server = new FakeEndpoint()) {
      server.addHeader("Content-Encoding", "gzip");
      server.serve(zipped.toByteArray());
      assertThat(linesOf(pageAt(server.url()))).containsExactly("ok 5");

      server.serve(Arrays.copyOf(zipped.toByteArray(), zipped.size() - 4));
      assertThatThrownBy(() -> linesOf(pageAt(server.url()))).isInstanceOf(IOException.class);
    }
  }

  private static HttpPage pageAt(URI url) {
    return new HttpPage(
        new Endpoint(url, Duration.ofSeconds(30), null, null), HttpPage.CLASSIC_NAMES);
  }

  private static List<String> linesOf(HttpPage page) throws IOException {
    List<String> lines = new ArrayList<>();
    page.fetch(lines::add);
    return lines;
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

  @Test
  void aFailureDoesNotShowTheSecretsInItsUrl() throws IOException {
    int closedPort;
    try (ServerSocket own = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      closedPort = own.getLocalPort();
    }
    URI url =
        URI.create(
            "http://127.0.0.1:%d/probe?token=SECRET&target=db:5432&target=me:SECRET@db&SECRET"
                .formatted(closedPort));

    assertThatThrownBy(
            () -> new HttpPage(Endpoint.of(url), HttpPage.CLASSIC_NAMES).fetch(line -> {}))
        .hasMessageContaining("/probe?token=...&target=db:5432")
        .hasMessageNotContaining("SECRET");
  }
}
