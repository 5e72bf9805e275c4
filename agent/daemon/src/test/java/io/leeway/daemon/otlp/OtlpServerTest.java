package io.leeway.daemon.otlp;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests with little or nothing in them, of which some had metrics and some had none. */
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
    try (OtlpServer server = new OtlpServer(new InetSocketAddress("127.0.0.1", 0), streams);
        Socket socket = new Socket(server.address().getAddress(), server.address().getPort())) {
      socket.getOutputStream().write(request.replace(";", "\r\n").getBytes(US_ASCII));
      socket.shutdownOutput();
      assertThat(
              new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
                  .readLine())
          .startsWith("HTTP/1.1 " + status);
    }
    assertThat(streams.problems(probe.nowUs)).hasSize(isLost ? 1 : 0);
  }
}
