package io.leeway.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.leeway.catalog.state.Command.Announce;
import io.leeway.catalog.state.Command.Forget;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.client.Settings;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.Versions;
import io.leeway.server.Http.Reply;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The catalog knows of a coordinator that reads only version 5, and so stays at that version. */
@Timeout(90)
class UnfinishedUpgradeTest {
  private Cluster cluster;
  private CoordinatorHost host;
  private LeewayClient client;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    cluster = new Cluster(dir);
    try (DirectWriter old = new DirectWriter(cluster)) {
      old.write(new Announce("old", "127.0.0.1:1", "127.0.0.1:2", Versions.V6 - 1), 1);
    }
    host = cluster.coordinator("c1");
    client = cluster.client(host);
    client.putMetric(Cluster.LOAD);
  }

  @AfterEach
  void stop() throws Exception {
    cluster.close();
  }

  @Test
  void aLateTryOfALoadCannotUndoALaterLoad() throws Exception {
    Reply refusal = load("first", "\"a0\",\"a1\"");
    assertThat(refusal.status()).isEqualTo(409);
    assertThat(refusal.text()).contains("forget the coordinators old");
    assertThat(client.fleet().listInventory()).isEmpty();

    client.forgetCoordinator("old");
    load("first", "\"a0\",\"a1\"");
    load("second", "\"a0\",\"a1\",\"a2\"");
    load("first", "\"a0\",\"a1\"");

    assertThat(client.fleet().listInventory()).containsExactly("a0", "a1", "a2");
  }

  @Test
  void aChangeOfTheSettingsThatCouldLoseAnotherIsRefused() {
    Settings before = client.getSettings();
    Settings changed = new Settings(before.leaseMs(), 3_600_000, before.estimateBudget());

    assertThatExceptionOfType(LeewayException.class)
        .isThrownBy(() -> client.updateSettings(read -> changed))
        .matches(refusal -> refusal.kind() == LeewayException.Kind.UNAVAILABLE)
        .matches(refusal -> refusal.code().equals("uncertain"))
        .withMessageStartingWith("this try changed nothing");
    assertThat(client.getSettings()).isEqualTo(before);

    client.forgetCoordinator("old");
    client.updateSettings(read -> changed);
    assertThat(client.getSettings()).isEqualTo(changed);
  }

  /**
   * It may be the retry of a write that an old coordinator has made, or will make when it wakes.
   */
  @Test
  void aRefusalDoesNotSayThatTheWriteWasNotMade() throws Exception {
    Reply refusal = load("first", "\"a0\"");

    assertThat(refusal.status()).isEqualTo(409);
    assertThat(Http.JSON.readTree(refusal.text()).at("/error/code").asText())
        .isEqualTo("uncertain");
  }

  /** Another coordinator may have given an answer for any instant before the read was sent. */
  @ParameterizedTest
  @ValueSource(longs = {2_000, 60_000})
  void aPlainReadIsGivenNothingFromBeforeItWasSent(long leaseMs) throws Exception {
    Http http = new Http(host.httpAddress());
    String settings = "{\"lease_ms\":%d,\"retire_after_ms\":0,\"estimate_budget\":1}";
    assertThat(http.send("PUT", "/v1/settings", settings.formatted(leaseMs)).status())
        .isEqualTo(200);
    client.putQuery("q", "sum(load) within 1");
    client.answer("q");
    long sentUs = Clock.SYSTEM.wallUs();

    Reply reply = Cluster.await(() -> http.get("/v1/queries/q/answer"), one -> one.status() != 503);

    assertThat(Http.JSON.readTree(reply.text()).path("timestamp_us").asLong())
        .isGreaterThanOrEqualTo(sentUs);
  }

  /** Another coordinator may have given a read any instant until the write was committed. */
  @Test
  void aReadDuringTheWriteThatEndsAnUpgradeIsCovered() throws Exception {
    Http http = new Http(host.httpAddress());
    String settings = "{\"lease_ms\":60000,\"retire_after_ms\":0,\"estimate_budget\":1}";
    assertThat(http.send("PUT", "/v1/settings", settings).status()).isEqualTo(200);
    client.putQuery("q", "sum(load) within 1");
    long proposedUs = Clock.SYSTEM.wallUs();
    Cluster.await(() -> http.get("/v1/queries/q/answer"), one -> one.status() != 503);
    long readUs = Clock.SYSTEM.wallUs();
    try (DirectWriter other = new DirectWriter(cluster)) {
      other.writeLate(new Forget("old"), proposedUs);
    }

    Reply reply = Cluster.await(() -> http.get("/v1/queries/q/answer"), one -> one.status() != 503);

    assertThat(Http.JSON.readTree(reply.text()).path("timestamp_us").asLong())
        .isGreaterThanOrEqualTo(readUs);
  }

  @Test
  @ExpectedToFail("Bug 107: a write of version 5 cannot say which writes it follows")
  void aWriteThatItsClientGaveUpCannotUndoALaterOne() throws Exception {
    client.putQuery("q", "sum(load) within 1%");

    new Http(host.httpAddress())
        .send(
            "PUT",
            "/v1/queries/q",
            "{\"query\":\"sum(load) within 5%\"}",
            "Leeway-After-Sequence",
            "0");

    assertThat(client.getQuery("q").query()).endsWith("within 1%");
  }

  private Reply load(String key, String targets) throws Exception {
    Http http = new Http(host.httpAddress());
    String body = "[{\"targets\":[" + targets + "]}]";
    return Cluster.await(
        () -> http.send("PUT", "/v1/inventory?force=true", body, "Idempotency-Key", key),
        reply -> reply.status() != 503);
  }
}
