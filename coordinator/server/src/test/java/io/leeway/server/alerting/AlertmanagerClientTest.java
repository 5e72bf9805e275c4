package io.leeway.server.alerting;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AlertmanagerClientTest {
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final Set<String> received = ConcurrentHashMap.newKeySet();
  private final AtomicInteger requests = new AtomicInteger();

  AlertmanagerClientTest() throws IOException {
    server.createContext(
        "/",
        exchange -> {
          new ObjectMapper()
              .readTree(exchange.getRequestBody())
              .forEach(alert -> received.add(alert.at("/labels/site").asText()));
          requests.incrementAndGet();
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    server.start();
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void nothingIsPostedFromAnAnswerThatExpiredWhileTheConnectionWasMade() throws Exception {
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    AlertmanagerClient client = new AlertmanagerClient(url, Map.of());
    List<AlertmanagerAlert> pages =
        List.of(new AlertmanagerAlert(Map.of("site", "a"), Map.of(), Instant.EPOCH, Instant.EPOCH));
    AtomicInteger looks = new AtomicInteger();

    assertThat(client.post(pages, () -> looks.getAndIncrement() == 0)).isFalse();
    assertThat(received).isEmpty();

    assertThat(client.post(pages, () -> true)).isTrue();
    assertThat(received).containsExactly("a");
  }

  @Test
  void everyPageGetsItsTurnAlthoughEachAnswerExpiresAfterOneRequest() throws Exception {
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    AlertmanagerClient client = new AlertmanagerClient(url, Map.of());
    List<AlertmanagerAlert> pages =
        IntStream.range(0, 500)
            .mapToObj(site -> Map.of("site", "s" + site))
            .map(labels -> new AlertmanagerAlert(labels, Map.of(), Instant.EPOCH, Instant.EPOCH))
            .toList();

    // The second round is for an Alertmanager that has forgotten them.
    for (int round = 0; round < 2; round++) {
      received.clear();
      for (int answer = 0; answer < 3; answer++) {
        requests.set(0);
        client.postInTurns(pages, () -> requests.get() == 0);
        assertThat(requests).hasValue(1);
      }
      assertThat(received).hasSize(pages.size());
    }
  }
}
