package io.leeway.daemon.otlp;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.Clock;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the OTLP input does over real sockets. */
class OtlpServerTest extends OtlpFixture {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          application/json       | Content-Length: 0                        | ''  | 200 | false
          application/json       | Content-Length: 0;Content-Encoding: gzip | ''  | 200 | false
          text/plain             | Content-Length: 0;Content-Encoding: gzip | ''  | 415 | false
          application/json       | Transfer-Encoding: chunked               | 0;; | 200 | false
          application/json       | Transfer-Encoding: chunked               | ''  | 400 | true
          application/json       | Content-Length: 9                        | ''  | 400 | true
          application/json       | Content-Length: 1                        | ' ' | 400 | true
          application/x-protobuf | Content-Length: 2;Content-Encoding: br   | (a  | 400 | true
          """)
  void onlyARequestThatSurelyHadNoMetricCostsNothing(
      String type, String headers, String body, int status, boolean isLost) throws IOException {
    String request =
        "POST /v1/metrics HTTP/1.1;Content-Type: %s;%s;;%s".formatted(type, headers, body);
    try (OtlpServer server = new OtlpServer(new InetSocketAddress("127.0.0.1", 0), receiver);
        Socket socket = new Socket(server.address().getAddress(), server.address().getPort())) {
      socket.getOutputStream().write(request.replace(";", "\r\n").getBytes(US_ASCII));
      socket.shutdownOutput();
      assertThat(
              new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
                  .readLine())
          .startsWith("HTTP/1.1 " + status);
    }
    assertThat(receiver.problems(probe.nowUs)).hasSize(isLost ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({
    "User-Agent: OTel-OTLP-Exporter-Java/1.50.0, false",
    "User-Agent: OpenTelemetry Collector Contrib/0.120.0 (linux/amd64), true",
    "X-Forwarded-For: 192.0.2.1, true"
  })
  void anIntermediaryIsToldInAPartialSuccessWhatToSet(String header, boolean isRefused)
      throws IOException {
    try (OtlpServer server = newServer();
        Socket socket = connect(server)) {
      send(socket, "Application/JSON\r\n" + header, json("a", gauge(nowS(), "x", 1)));
      assertThat(lastReply(socket))
          .startsWith("HTTP/1.1 200")
          .contains(isRefused ? "{\"partialSuccess\":{\"rejectedDataPoints\":\"1\"" : "\r\n{}");
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 400", "9000000, 413"})
  void anErrorIsAStatusInTheRequestsOwnTypeHoweverLargeThatWas(int bytes, int status)
      throws IOException {
    try (OtlpServer server = newServer();
        Socket socket = connect(server)) {
      send(socket, "application/x-protobuf", new byte[bytes]);
      assertThat(lastReply(socket))
          .startsWith("HTTP/1.1 " + status)
          .contains("Content-Type: application/x-protobuf", "\r\n\r\n\u0012");
    }
  }

  @Test
  void aSendersMetricsAreUnknownAsSoonAsItsConnectionCloses() throws Exception {
    startAgainWith(promising(true, false));
    probe.want("depth");
    publishAfter(9);
    try (OtlpServer server = newServer()) {
      try (Socket socket = connect(server)) {
        send(socket, JSON, json("a", gauge(nowS(), "x", 7)));
        assertThat(socket.getInputStream().read()).isEqualTo('H');
        probe.nowUs = Clock.SYSTEM.monotonicUs();
        publishAfter(1);
        assertThat(probe.read("depth")).endsWith("=7.0");
      }
      for (int tries = 0; tries < 3_000 && problems().isEmpty(); tries++) {
        Thread.sleep(10);
      }
      publishAfter(1);
      assertThat(probe.read("depth")).isEqualTo("INPUT_FAILED");
    }
  }

  private OtlpServer newServer() throws IOException {
    return new OtlpServer(new InetSocketAddress("127.0.0.1", 0), receiver);
  }

  private static Socket connect(OtlpServer server) throws IOException {
    return new Socket(server.address().getAddress(), server.address().getPort());
  }

  private static void send(Socket socket, String typeAndHeaders, byte[] body) throws IOException {
    String head = "POST /v1/metrics HTTP/1.1\r\nContent-Length: %d\r\nContent-Type: %s\r\n\r\n";
    socket.getOutputStream().write(head.formatted(body.length, typeAndHeaders).getBytes(US_ASCII));
    socket.getOutputStream().write(body);
  }

  private static String lastReply(Socket socket) throws IOException {
    socket.shutdownOutput();
    return new String(socket.getInputStream().readAllBytes(), US_ASCII);
  }

  private static int nowS() {
    return (int) (Clock.SYSTEM.wallUs() / 1_000_000);
  }
}
