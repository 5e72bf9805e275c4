package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.client.Inventory;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.client.Metric;
import io.leeway.client.Settings;
import io.leeway.network.EventLoops;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URL;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Requests that a paused coordinator would have held, served after their clients have moved on. */
@Timeout(90)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LateWritesTest {
  private Cluster cluster;
  private EventLoops loops;
  private CoordinatorHost host;
  private LeewayClient client;
  private Http http;

  @BeforeAll
  void start(@TempDir Path dir) throws Exception {
    cluster = new Cluster(dir);
    loops = cluster.own(new EventLoops("coordinator", 1));
    host = cluster.coordinator("c1", loops);
    client = cluster.client(host);
    http = new Http(host.httpAddress());
    await(() -> http.get("/readyz").status(), status -> status == 200);
    client.putMetric(Cluster.LOAD);
  }

  @AfterAll
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aPutThatFailedCannotUndoALaterOne() throws Exception {
    byte[] held = hold(earlier -> earlier.putQuery("bound", "sum(load) within 5%"));
    client.putQuery("bound", "sum(load) within 1%");

    serve(held);

    assertThat(client.getQuery("bound").query()).endsWith("within 1%");
  }

  @Test
  void aPutThatFailedCannotBringBackADeletedQuery() throws Exception {
    byte[] held = hold(earlier -> earlier.putQuery("gone", "sum(load) within 5%"));
    client.deleteQuery("gone");

    serve(held);

    assertThat(http.get("/v1/queries/gone").status()).isEqualTo(404);
  }

  @Test
  void aWriteThatFailedStillCountsIfNothingHasReplacedIt() throws Exception {
    byte[] held = hold(earlier -> earlier.putQuery("alone", "sum(load) within 5%"));
    client.putQuery("another", "sum(load) within 1%");

    assertThat(serve(held)).contains("200");
  }

  @Test
  void otherKindsOfWriteCannotUndoLaterOnesEither() throws Exception {
    Settings settings = client.getSettings();
    String backup = client.backup();
    List<byte[]> held =
        List.of(
            hold(earlier -> earlier.putMetric(new Metric("heat", "", 0, 1, 1))),
            hold(earlier -> earlier.drain("c1")),
            hold(earlier -> earlier.putSettings(settings)),
            hold(earlier -> earlier.fleet().clearInventory()),
            hold(earlier -> earlier.fleet().endMaintenance("w")),
            hold(earlier -> earlier.restore(backup)));
    client.putMetric(new Metric("heat", "", 0, 2, 1));
    client.undrain("c1");
    client.putSettings(settings);
    client.fleet().clearInventory();
    client.fleet().endMaintenance("w");

    for (byte[] request : held) {
      assertThat(serve(request)).as(new String(request, UTF_8)).contains("503");
    }
  }

  @Test
  void aLateTryOfALoadCannotUndoALaterLoad() throws Exception {
    assertThat(load("first", "\"a0\",\"a1\"")).isEqualTo(200);
    assertThat(load("second", "\"a0\",\"a1\",\"a2\"")).isEqualTo(200);

    assertThat(load("first", "\"a0\",\"a1\"")).isEqualTo(409);

    assertThat(client.fleet().listInventory()).containsExactly("a0", "a1", "a2");
  }

  @Test
  void aLateTryOfAClearingCannotUndoALaterLoad() throws Exception {
    http.send("DELETE", "/v1/inventory", "", "Idempotency-Key", "clear");
    Inventory later = new Inventory("[{\"targets\":[\"b0\"]}]", null);
    client.fleet().loadInventory(later, Inventory.LargeChange.FORCE);

    http.send("DELETE", "/v1/inventory", "", "Idempotency-Key", "clear");

    assertThat(client.fleet().listInventory()).containsExactly("b0");
  }

  @Test
  void aLoadThatIsOvertakenDoesNotSayThatItChangedNothing() throws Exception {
    String path = "/v1/inventory?force=true";
    http.send("PUT", path, "[{\"targets\":[\"a0\"]}]", "Idempotency-Key", "made");
    client.fleet().loadInventory(inventoryOf(1), Inventory.LargeChange.FORCE);

    Http.Reply retry =
        http.send("PUT", path, "[{\"targets\":[\"a0\"]}]", "Idempotency-Key", "made");
    client.fleet().clearInventory();

    assertThat(retry.json().at("/error/code").asText()).isEqualTo("uncertain");
  }

  @Test
  void aLoadOrARestoreThatIsRefusedOvertakesNothing() throws Exception {
    client.putQuery("not-in-the-backup", "sum(load) within 1");
    client.fleet().loadInventory(inventoryOf(10), Inventory.LargeChange.FORCE);
    String sequence = sequence();

    assertThatThrownBy(
            () -> client.fleet().loadInventory(inventoryOf(1), Inventory.LargeChange.REFUSE))
        .hasMessageContaining("leaves out");
    assertThatThrownBy(() -> client.restore(Backups.ofIdleSources(1)))
        .hasMessageContaining("not the backup's");

    assertThat(http.send("DELETE", "/v1/inventory", "", "Leeway-After-Sequence", sequence).status())
        .isEqualTo(200);
  }

  @Test
  void aLoadThatIsCutOffBeforeItsLabelsMustBeForced() {
    Inventory whole = new Inventory("[{\"targets\":[\"a0\"],\"labels\":{\"site\":\"a\"}}]", null);
    Inventory cut = new Inventory("[{\"targets\":[\"a0\"]}]", null);
    client.fleet().loadInventory(whole, Inventory.LargeChange.FORCE);

    assertThatThrownBy(() -> client.fleet().loadInventory(cut, Inventory.LargeChange.REFUSE))
        .hasMessageContainingAll("labels", "a0", "force");

    client.fleet().loadInventory(cut, Inventory.LargeChange.FORCE);
  }

  @Test
  void twoChangesOfDifferentSettingsBothCount() {
    long hourMs = 3_600_000;
    client.putSettings(new Settings(2_000, 0, 1));
    LeewayClient other = cluster.client(host);

    client.updateSettings(
        read -> {
          if (read.estimateBudget() == 1) {
            other.putSettings(new Settings(2_000, 0, 2, List.of("task"), List.of()));
          }
          return new Settings(
              read.leaseMs(),
              hourMs,
              read.estimateBudget(),
              read.passingLabels(),
              read.controllerTokens());
        });

    assertThat(client.getSettings())
        .isEqualTo(new Settings(2_000, hourMs, 2, List.of("task"), List.of()));
  }

  @Test
  void aPlainRequestWhoseClientHasHungUpCannotUndoALaterOne() throws Exception {
    CompletableFuture<Void> hungUp = new CompletableFuture<>();
    try (Socket abandoned = connect()) {
      abandoned
          .getOutputStream()
          .write("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
      assertThat(statusLine(abandoned)).contains("200");
      client.putQuery("plain", "sum(load) within 1%");
      String body = "{\"query\":\"sum(load) within 5%\"}";
      String put =
          "PUT /v1/queries/plain HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s";
      loops.newRunner().execute(hungUp::join);
      abandoned.getOutputStream().write(put.formatted(body.length(), body).getBytes(UTF_8));
      abandoned.shutdownOutput();
      abandoned.getInputStream().readAllBytes();
    } finally {
      hungUp.complete(null);
    }
    // Each of these follows a try of the abandoned write through the log.
    IntStream.range(0, 4).forEach(each -> client.deleteQuery("none"));

    assertThat(client.getQuery("plain").query()).endsWith("within 1%");
  }

  @Test
  void clientsThatAreWaitingAllGetTheirWritesOfOneQuery() throws Exception {
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (int i = 1; i <= 4; i++) {
      String query = "sum(load) within " + i;
      LeewayClient own = cluster.client(host);
      writes.add(
          CompletableFuture.runAsync(
              () -> own.putQuery("shared", query), task -> new Thread(task).start()));
      await(
          () -> http.send("PUT", "/v1/queries/shared", "{\"query\":\"" + query + "\"}").status(),
          status -> status == 200);
    }
    writes.forEach(CompletableFuture::join);
  }

  private static Inventory inventoryOf(int sources) {
    String targets =
        IntStream.range(0, sources).mapToObj("\"s%d\""::formatted).collect(joining(","));
    return new Inventory("[{\"targets\":[" + targets + "]}]", null);
  }

  private String sequence() throws IOException {
    URL health = host.httpAddress().resolve("/healthz").toURL();
    return health.openConnection().getHeaderField("Leeway-Sequence");
  }

  private int load(String key, String targets) throws Exception {
    String body = "[{\"targets\":[" + targets + "]}]";
    return http.send("PUT", "/v1/inventory", body, "Idempotency-Key", key).status();
  }

  /** Returns what a client sent to a coordinator that said nothing until the client gave up. */
  private static byte[] hold(Consumer<LeewayClient> write) throws IOException {
    // A busy machine may need longer to send the request at all.
    for (long timeoutMs = 200; timeoutMs < 10_000; timeoutMs *= 2) {
      try (WriteHolder paused = new WriteHolder()) {
        Duration timeout = Duration.ofMillis(timeoutMs);
        LeewayClient earlier =
            LeewayClient.builder(List.of(paused.address())).timeout(timeout).build();
        assertThatThrownBy(() -> write.accept(earlier)).isInstanceOf(LeewayException.class);
        if (paused.firstWrite().isPresent()) {
          return paused.firstWrite().orElseThrow();
        }
      }
    }
    throw new AssertionError("the client sent no write");
  }

  private String serve(byte[] request) throws IOException {
    try (Socket socket = connect()) {
      socket.getOutputStream().write(request);
      return statusLine(socket);
    }
  }

  private Socket connect() throws IOException {
    return new Socket("127.0.0.1", host.httpAddress().getPort());
  }

  private static String statusLine(Socket socket) throws IOException {
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
  }
}
