package io.leeway.server.alerting;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class AlertmanagerClientTest {
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final Set<String> received = ConcurrentHashMap.newKeySet();
  private final AtomicInteger requests = new AtomicInteger();
  private volatile Supplier<CompletableFuture<Void>> mayReply =
      () -> CompletableFuture.completedFuture(null);

  AlertmanagerClientTest() throws IOException {
    server.createContext(
        "/",
        exchange -> {
          new ObjectMapper()
              .readTree(exchange.getRequestBody())
              .forEach(alert -> received.add(alert.at("/labels/site").asText()));
          CompletableFuture<Void> reply = mayReply.get();
          requests.incrementAndGet();
          reply.join();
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
  void anAlertOfPrometheusIsNotTakenForOneOfAnEarlierRelease() throws Exception {
    String alert =
        """
        {"labels": {"alertname": "%s", "query": "hot"}, %s
         "startsAt": "2030-01-01T00:00:00Z", "endsAt": "2030-01-02T00:00:00Z"}""";
    String alerts =
        List.of(
                alert.formatted("earlier", ""),
                alert.formatted("foreign", "\"generatorURL\": \"http://prometheus/graph\","))
            .toString();
    server.createContext(
        "/api/v2/alerts",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(alerts.getBytes(UTF_8));
          exchange.close();
        });
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());

    try (AlertmanagerClient client = new AlertmanagerClient(url, Map.of())) {
      assertThat(client.active())
          .map(active -> active.labels().get("alertname"))
          .containsExactly("earlier");
    }
  }

  /** What Alertmanager has no room to receive waits in the sender's kernel, as in a partition. */
  @Test
  void aPostThatHasNotArrivedWhenItsAnswersExpireNeverArrives() throws Exception {
    List<AlertmanagerAlert> pages =
        List.of(page("a".repeat(30_000)), page("b".repeat(30_000)), page("last"));
    try (ServerSocket deaf = new ServerSocket()) {
      deaf.setReceiveBufferSize(2_048);
      deaf.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      URI url = URI.create("http://127.0.0.1:" + deaf.getLocalPort());
      AtomicBoolean areCurrent = new AtomicBoolean(true);
      try (AlertmanagerClient client = new AlertmanagerClient(url, Map.of())) {
        FutureTask<Boolean> posted = new FutureTask<>(() -> client.post(pages, areCurrent::get));
        new Thread(posted).start();
        try (Socket connection = deaf.accept()) {
          InputStream request = connection.getInputStream();
          request.readNBytes(1_000);
          areCurrent.set(false);

          Throwable failure = catchThrowable(() -> assertThat(posted.get()).isFalse());

          assertThatExceptionOfType(SocketException.class).isThrownBy(request::readAllBytes);
          assertThat(failure).isNull();
        }
      }
    }
  }

  /** A proxy may drop a request whose client has gone, and then no page would ever get through. */
  @Test
  void anAlertmanagerThatIsSlowerThanAnAnswerLastsIsWaitedForTheNextTime() throws Exception {
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    CompletableFuture<Void> firstReply = new CompletableFuture<>();
    try (AlertmanagerClient client = new AlertmanagerClient(url, Map.of())) {
      mayReply = () -> firstReply;
      assertThat(client.post(List.of(page("a")), () -> requests.get() == 0)).isFalse();
      mayReply = () -> new CompletableFuture<Void>().completeOnTimeout(null, 1, TimeUnit.SECONDS);
      firstReply.complete(null);

      assertThat(client.post(List.of(page("b")), () -> requests.get() == 1)).isTrue();
    } finally {
      firstReply.complete(null);
    }
  }

  /** A port that takes no more connections stands in for a partition. */
  @Test
  void aPostAfterASlowOneIsCalledBackOnceAlertmanagerIsOutOfReach() throws Exception {
    List<AlertmanagerAlert> pages = List.of(page("a".repeat(60_000)), page("last"));
    ServerSocket deaf = new ServerSocket();
    deaf.setReceiveBufferSize(2_048);
    deaf.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    URI url = URI.create("http://127.0.0.1:" + deaf.getLocalPort());
    try (deaf;
        AlertmanagerClient client = new AlertmanagerClient(url, Map.of())) {
      for (boolean isCutOff : List.of(false, true)) {
        AtomicBoolean areCurrent = new AtomicBoolean(true);
        FutureTask<Boolean> posted = new FutureTask<>(() -> client.post(pages, areCurrent::get));
        new Thread(posted).start();
        try (Socket connection = deaf.accept()) {
          InputStream request = connection.getInputStream();
          request.readNBytes(1_000);
          if (isCutOff) {
            deaf.close();
          }
          areCurrent.set(false);

          assertThat(posted.get()).isFalse();
          assertThatExceptionOfType(SocketException.class).isThrownBy(request::readAllBytes);
        }
      }
    }
  }

  private static AlertmanagerAlert page(String site) {
    return new AlertmanagerAlert(Map.of("site", site), Map.of(), Instant.EPOCH, Instant.EPOCH);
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
