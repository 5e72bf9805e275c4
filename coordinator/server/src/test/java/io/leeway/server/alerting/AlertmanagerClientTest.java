package io.leeway.server.alerting;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpServer;
import io.leeway.server.alerting.AlertmanagerClient.Fate;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.time.Duration;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AlertmanagerClientTest {
  /** Any post is given up after 10 s, so one that lasts so long was not called back. */
  private static final int BEFORE_THE_TIMEOUT_S = 7;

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
    AtomicBoolean areCurrent = new AtomicBoolean(true);
    AlertmanagerClient client =
        new AlertmanagerClient(
            url,
            host -> {
              areCurrent.set(false);
              return InetAddress.getAllByName(host);
            });
    List<AlertmanagerAlert> pages =
        List.of(
            new AlertmanagerAlert(
                Map.of("site", "a"),
                PageFacts.Facts.NONE,
                Map::of,
                "",
                Instant.EPOCH,
                Instant.EPOCH));

    assertThat(client.post(pages, areCurrent::get).fate()).isEqualTo(Fate.UNSENT);
    assertThat(received).isEmpty();

    assertThat(client.post(pages, () -> true).fate()).isEqualTo(Fate.TAKEN);
    assertThat(received).containsExactly("a");
  }

  /** What Alertmanager has no room to receive waits in the sender's kernel, as in a partition. */
  @Test
  void aPostThatHasNotArrivedWhenItsAnswersExpireNeverArrives() throws Exception {
    assertThatAnUnreadPostIsReset(/* staysCurrent= */ false, BEFORE_THE_TIMEOUT_S);
  }

  @Test
  void aPostThatHasNotArrivedWhenItIsGivenUpNeverArrives() throws Exception {
    assertThatAnUnreadPostIsReset(/* staysCurrent= */ true, 60);
  }

  private static void assertThatAnUnreadPostIsReset(boolean staysCurrent, int withinS)
      throws Exception {
    List<AlertmanagerAlert> pages =
        List.of(page("a".repeat(30_000)), page("b".repeat(30_000)), page("last"));
    try (ServerSocket deaf = new ServerSocket()) {
      deaf.setReceiveBufferSize(2_048);
      deaf.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      URI url = URI.create("http://127.0.0.1:" + deaf.getLocalPort());
      try (AlertmanagerClient client = new AlertmanagerClient(url)) {
        AtomicBoolean areCurrent = new AtomicBoolean(true);
        FutureTask<Fate> posted =
            new FutureTask<>(() -> client.post(pages, areCurrent::get).fate());
        new Thread(posted).start();
        try (Socket connection = deaf.accept()) {
          InputStream request = connection.getInputStream();
          request.readNBytes(1_000);
          areCurrent.set(staysCurrent);

          Throwable failure =
              catchThrowable(
                  () -> assertThat(posted.get(withinS, TimeUnit.SECONDS)).isEqualTo(Fate.IN_DOUBT));

          assertThatExceptionOfType(SocketException.class).isThrownBy(request::readAllBytes);
          assertThat(failure).isNull();
        }
      }
    }
  }

  @Test
  void aSlowAlertmanagerIsWaitedForTheFirstTimeWhileTheAlertsAreCurrent() throws Exception {
    mayReply = () -> new CompletableFuture<Void>().completeOnTimeout(null, 4, TimeUnit.SECONDS);
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (AlertmanagerClient client = new AlertmanagerClient(url)) {
      assertThat(client.post(List.of(page("a")), () -> true).fate()).isEqualTo(Fate.TAKEN);
    }
  }

  /** A proxy may drop a request whose client has gone, and then no page would ever get through. */
  @Test
  void anAlertmanagerThatIsSlowerThanAnAnswerLastsIsWaitedForTheNextTime() throws Exception {
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    CompletableFuture<Void> firstReply = new CompletableFuture<>();
    try (AlertmanagerClient client = new AlertmanagerClient(url)) {
      mayReply = () -> firstReply;
      assertThat(client.post(List.of(page("a")), () -> requests.get() == 0).fate())
          .isEqualTo(Fate.IN_DOUBT);
      mayReply = () -> new CompletableFuture<Void>().completeOnTimeout(null, 4, TimeUnit.SECONDS);
      firstReply.complete(null);

      assertThat(client.post(List.of(page("b")), () -> requests.get() == 1).fate())
          .isEqualTo(Fate.TAKEN);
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
        AlertmanagerClient client = new AlertmanagerClient(url)) {
      for (boolean isCutOff : List.of(false, true)) {
        AtomicBoolean areCurrent = new AtomicBoolean(true);
        FutureTask<Fate> posted =
            new FutureTask<>(() -> client.post(pages, areCurrent::get).fate());
        new Thread(posted).start();
        try (Socket connection = deaf.accept()) {
          InputStream request = connection.getInputStream();
          request.readNBytes(1_000);
          if (isCutOff) {
            deaf.close();
          }
          areCurrent.set(false);

          assertThat(posted.get(BEFORE_THE_TIMEOUT_S, TimeUnit.SECONDS)).isEqualTo(Fate.IN_DOUBT);
          assertThatExceptionOfType(SocketException.class).isThrownBy(request::readAllBytes);
        }
      }
    }
  }

  private static AlertmanagerAlert page(String site) {
    return new AlertmanagerAlert(
        Map.of("site", site), PageFacts.Facts.NONE, Map::of, "", Instant.EPOCH, Instant.EPOCH);
  }

  @ParameterizedTest
  @CsvSource({"202, TAKEN", "204, TAKEN", "400, REFUSED", "504, IN_DOUBT"})
  void anySuccessIsTakenAndAnErrorOfAProxyLeavesADoubt(int status, Fate fate) throws Exception {
    replyAt("/other", status, "");
    assertThat(postTo("/other")).isEqualTo(fate);
  }

  @ParameterizedTest
  @ValueSource(ints = {301, 302, 307, 308})
  void aRedirectIsFollowedWithTheAlertsButNotForEver(int status) throws Exception {
    replyAt("/moved", status, "/api/v2/alerts");
    replyAt("/loop", status, "/loop");

    assertThat(postTo("/loop")).isEqualTo(Fate.REFUSED);
    assertThat(postTo("/moved")).isEqualTo(Fate.TAKEN);
    assertThat(received).containsExactly("a");
  }

  @Test
  void aRedirectIsFollowedToReadTheAlerts() throws Exception {
    replyAt("/moved", 308, "/held");
    server.createContext(
        "/held",
        exchange -> {
          String held = "[{'labels': {'a': 'b'}, 'endsAt': '1970-01-01T00:00:00Z'}]";
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(held.replace('\'', '"').getBytes(UTF_8));
          exchange.close();
        });
    URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/moved");

    try (AlertmanagerClient client = new AlertmanagerClient(url)) {
      assertThat(client.readLapses().values()).containsExactly(Instant.EPOCH);
    }
  }

  /** The name has an underscore too, as those of containers often do. */
  @Test
  void everyAddressOfANameIsTried() throws Exception {
    URI url = URI.create("http://alert_manager:" + server.getAddress().getPort());
    InetAddress[] addresses = {
      InetAddress.getByName("127.0.0.2"), server.getAddress().getAddress()
    };
    assertThat(new AlertingOptions(List.of(url), Map.of(), Duration.ZERO).alertmanagers())
        .hasSize(1);

    try (AlertmanagerClient client = new AlertmanagerClient(url, host -> addresses)) {
      assertThat(client.post(List.of(page("a")), () -> true).fate()).isEqualTo(Fate.TAKEN);
    }
  }

  private Fate postTo(String path) throws InterruptedException {
    try (AlertmanagerClient client =
        new AlertmanagerClient(
            URI.create("http://127.0.0.1:" + server.getAddress().getPort() + path))) {
      return client.post(List.of(page("a")), () -> requests.get() == 0).fate();
    }
  }

  private void replyAt(String path, int status, String location) {
    server.createContext(
        path,
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.getResponseHeaders().add("Location", location);
          exchange.sendResponseHeaders(status, -1);
          exchange.close();
        });
  }
}
