package io.leeway.server.alerting;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.leeway.client.LeewayClient;
import io.leeway.server.http.request.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Label names are JSON field names, and their authors can give them all one hash in Jackson. */
class CollidingLabelNamesTest {
  record Labelled(Map<String, String> labels) {}

  private static final Map<String, String> LABELS = new TreeMap<>();

  static {
    // Jackson adds up a name's groups of four bytes after the third, so their order is lost.
    IntStream.range(0, 1 << 12)
        .filter(bits -> Integer.bitCount(bits) == 6)
        .forEach(bits -> LABELS.put("label_prefix" + groupsFor(bits), "x"));
  }

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  CollidingLabelNamesTest() throws IOException {}

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void anAlertIsPosted() throws Exception {
    try (AlertmanagerClient client = new AlertmanagerClient(serve(List.of()))) {
      AlertmanagerAlert alert =
          new AlertmanagerAlert(
              LABELS, PageFacts.Facts.NONE, Map::of, "", Instant.EPOCH, Instant.EPOCH);
      assertThat(client.post(List.of(alert), () -> true).fate())
          .isEqualTo(AlertmanagerClient.Fate.TAKEN);
    }
  }

  @Test
  void aRequestIsRead() throws IOException {
    byte[] body = Json.write(new Labelled(LABELS));

    assertThat(Json.read(new ByteArrayInputStream(body), Labelled.class).labels())
        .isEqualTo(LABELS);
    assertThat(Json.read(new String(body, UTF_8)).get("labels")).hasSize(LABELS.size());
  }

  @Test
  void theJavaClientReadsAReply() {
    URI url = serve(Map.of("id", "Hot", "query", "max(load) > 1", "labels", LABELS));

    try (LeewayClient client = LeewayClient.builder(List.of(url)).build()) {
      assertThat(client.getQuery("Hot").labels()).isEqualTo(LABELS);
    }
  }

  private URI serve(Object reply) {
    byte[] body = Json.write(reply);
    server.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().add("Leeway-Now-Us", "0");
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private static String groupsFor(int bits) {
    StringBuilder groups = new StringBuilder();
    for (int bit = 0; bit < 12; bit++) {
      groups.append((bits >> bit & 1) == 0 ? "aaaa" : "bbbb");
    }
    return groups.toString();
  }
}
