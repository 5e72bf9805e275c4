package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static io.leeway.server.SecureCluster.ZONE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.client.Answer;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import io.leeway.client.TlsTrust;
import io.leeway.coordinator.frame.CoordinatorFrames;
import io.leeway.link.Frame;
import io.leeway.link.PeerHello;
import io.leeway.link.RelayHeartbeat;
import io.leeway.link.RelayHello;
import io.leeway.protocol.text.Notation;
import io.leeway.security.Access;
import io.leeway.security.Credentials;
import io.leeway.security.Role;
import io.leeway.security.Tokens;
import io.leeway.security.authority.Authority;
import io.leeway.security.authority.KeyFolder;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who is let in to a coordinator that has security, and to do what. */
@SuppressWarnings("NullAway.Init")
@ResourceLock(SecureCluster.LOCK)
class AccessTest {
  private static final Set<String> PUBLIC =
      Set.of("GET /healthz", "GET /readyz", "HEAD /healthz", "HEAD /readyz", "GET /");
  private static final Set<String> WRITES =
      Set.of("PUT /v1/queries/:id", "DELETE /v1/queries/:id", "PUT /v1/plan");

  private static final Set<String> DEPLOYS =
      Set.of(
          "PUT /v1/maintenance/:id", "PUT /v1/maintenance/:id/until", "DELETE /v1/maintenance/:id");

  @TempDir static Path dir;
  private static SecureCluster cluster;
  private static HttpClient http;

  @BeforeAll
  static void start() throws IOException {
    cluster = new SecureCluster(dir);
    http =
        HttpClient.newBuilder()
            .sslContext(TlsTrust.inAuthority(cluster.keys.authorityCertificate()))
            .build();
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"PUT /v1/plan", "DELETE /v1/queries/repeated"})
  void aTokenThatRepeatsOneWriteLeavesTimeForOthersToMakeTheirs(String write) throws Exception {
    String token = issue("repeater-" + write.length(), Access.WRITE);

    for (int count = 0; count < 50; count++) {
      assertThat(status(write, token)).isIn(200, 404);
    }

    await(() -> status(write, token), status -> status == 503);
    assertThat(status(write, issue("other-" + write.length(), Access.WRITE))).isIn(200, 404);
    assertThat(status("DELETE /v1/queries/another", token)).isIn(200, 404);
    await(() -> status(write, token), status -> status != 503);
  }

  @Test
  void everyEndpointNeedsItsRole() throws Exception {
    Map<Access, String> tokens =
        Map.of(
            Access.READ,
            issue("reader", Access.READ),
            Access.WRITE,
            issue("writer", Access.WRITE),
            Access.DEPLOY,
            issue("deployer", Access.DEPLOY),
            Access.ADMIN,
            issue("second-admin", Access.ADMIN));

    for (String endpoint : Description.endpoints()) {
      if (PUBLIC.contains(endpoint) || endpoint.startsWith("GET /console/")) {
        assertThat(status(endpoint, "")).as(endpoint).isNotIn(401, 403);
        continue;
      }

      assertThat(status(endpoint, "")).as(endpoint).isEqualTo(401);
      assertThat(status(endpoint, Tokens.newSecret())).as(endpoint).isEqualTo(401);
      for (Map.Entry<Access, String> token : tokens.entrySet()) {
        int status = status(endpoint, token.getValue());
        assertThat(status).as(endpoint).isNotEqualTo(401);
        assertThat(status == 403)
            .as("%s is forbidden to %s", endpoint, token.getKey())
            .isEqualTo(!rolesFor(endpoint).contains(token.getKey()));
      }
    }
    assertThatThrownBy(() -> cluster.client("").status())
        .isInstanceOfSatisfying(
            LeewayException.class,
            refusal -> assertThat(refusal.kind()).isEqualTo(LeewayException.Kind.DENIED));
  }

  @Test
  void aLateWriteCannotReplaceThatOfAnyTokenAndAQueryNamesItsLastWriter() throws Exception {
    String busy = issue("busy", Access.WRITE);
    cluster.client(busy).putQuery("contested", "sum(load) within 1");

    assertThat(putAfterNoWrite(Files.readString(cluster.keys.adminToken()).strip())).isEqualTo(503);
    assertThat(putAfterNoWrite(busy)).isEqualTo(503);

    assertThat(cluster.admin.getQuery("contested").query()).endsWith("within 1");
    assertThat(cluster.admin.getQuery("contested").changedBy()).isEqualTo("busy");
    LeewayClient other = cluster.client(issue("on-call", Access.ADMIN));
    other.putQuery("contested", "sum(load) within 2");
    assertThat(other.getQuery("contested").changedBy()).isEqualTo("on-call");
    cluster.admin.deleteQuery("contested");
  }

  private static int putAfterNoWrite(String token) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(cluster.coordinator.httpAddress().resolve("/v1/queries/contested"))
            .header("Authorization", "Bearer " + token)
            .header("Leeway-After-Sequence", "0")
            .PUT(HttpRequest.BodyPublishers.ofString("{\"query\":\"sum(load) within 2\"}"))
            .build();
    return http.send(request, BodyHandlers.discarding()).statusCode();
  }

  @Test
  void aReaderMayAskAQuestion() throws Exception {
    LeewayClient reader = cluster.client(issue("curious", Access.READ));

    assertThat(reader.ask("sum(irate(load[1m]))").question()).contains("within 25%");
  }

  @Test
  void aWritersQueryIsChargedToItsTokenAndAnAdministratorsToNone() throws Exception {
    LeewayClient writer = cluster.client(issue("dashboards", Access.WRITE));

    writer.explain("sum(load) within 1");
    writer.putQuery("charged", "sum(load) within 1");
    cluster.admin.putQuery("free", "sum(load) within 1");

    assertThat(cluster.admin.backup())
        .containsPattern("\"charged\"[^}]*\"owner\":\"dashboards\"")
        .containsPattern("\"free\"[^}]*\"owner\":\"\"");
  }

  @Test
  @Timeout(value = 40, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void revokingATokenEndsItsWatch() throws Exception {
    String token = issue("leaked", Access.READ);
    HttpResponse<InputStream> watch = send("GET /v1/watch", token);
    assertThat(watch.statusCode()).isEqualTo(200);

    cluster.authority.revokeToken("leaked");
    assertThatThrownBy(() -> watch.body().transferTo(OutputStream.nullOutputStream()))
        .isInstanceOf(IOException.class);
    assertThat(status("GET /v1/status", token)).isEqualTo(401);
  }

  @Test
  void aLinkIsRefusedUnlessItsCertificateBearsOutItsHello() throws IOException {
    Path folder = cluster.authority.issueRelay("lon", List.of());
    SocketFactory relay = callerWith(Credentials.open(folder, Role.RELAY));
    SocketFactory catalog = callerWith(Credentials.open(cluster.keys.catalog(), Role.CATALOG));
    Path foreign =
        Authority.initialise(new KeyFolder(dir.resolve("foreign")), List.of())
            .issueRelay("lon", List.of());
    Files.writeString(
        foreign.resolve(Credentials.AUTHORITY_FILE),
        Files.readString(cluster.keys.authorityCertificate()));
    RelayHello own = new RelayHello("lon", "r", 0, 0);

    assertThat(isAnswered(relay, own)).isTrue();
    assertThat(isAnswered(relay, new RelayHello(ZONE, "r", 0, 0))).isFalse();
    assertThat(isAnswered(relay, new PeerHello("c2"))).isFalse();
    assertThat(isAnswered(catalog, new PeerHello("c2"))).isFalse();
    assertThat(isAnswered(callerWith(Credentials.open(foreign, Role.RELAY)), own)).isFalse();
    assertThat(isAnswered(http.sslContext().getSocketFactory(), own)).isFalse();
  }

  @Test
  void aSourceWithAnotherSitesLabelIsNotEnrolledAndItsNeighbourIs() throws Exception {
    cluster.start(cluster.config("liar", cluster.relay.address()).label("site", "lon"), 100);
    cluster.start(cluster.config("honest", cluster.relay.address()), 1);
    cluster.admin.putQuery("all", "sum(load) within 1");
    cluster.admin.putQuery("lon", "sum(load{site=\"lon\"}) within 1");

    // The neighbour's value is heard. The liar's is not, and it is missing under its zone's label.
    Answer all =
        await(
            () -> cluster.admin.answer("all"),
            answer -> answer.members() > 1 && answer.missing() == 1 && answer.reported() != null);
    assertThat(all.members()).isEqualTo(2);
    assertThat(all.missingSources()).containsExactly("liar");
    assertThat(requireNonNull(all.reported()).hi()).isLessThan(100);
    await(() -> cluster.admin.answer("lon"), lon -> lon.timestampUs() >= all.timestampUs());
    assertThat(cluster.admin.answer("lon").members()).isZero();
    assertThat(await(() -> cluster.admin.status().sources(), sources -> sources > 0)).isOne();
    await(
        () -> String.join(" ", cluster.admin.status().warnings()),
        warnings -> warnings.contains("liar is missing"));
  }

  private static String issue(String name, Access access) throws Exception {
    String token = cluster.authority.issueToken(new Tokens.Holder(name, access));
    await(() -> status("GET /v1/status", token), status -> status == 200);
    return token;
  }

  private static int status(String endpoint, String token) throws Exception {
    HttpResponse<InputStream> response = send(endpoint, token);
    response.body().close();
    return response.statusCode();
  }

  private static HttpResponse<InputStream> send(String endpoint, String token) throws Exception {
    String[] parts = endpoint.replace(":id", "x").replace("{", "").replace("}", "").split(" ", 2);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(cluster.coordinator.httpAddress().resolve(parts[1]))
            .method(parts[0], HttpRequest.BodyPublishers.noBody());
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    return http.send(request.build(), BodyHandlers.ofInputStream());
  }

  private static SocketFactory callerWith(Credentials credentials) {
    return credentials.contextFor(Role.COORDINATOR).getSocketFactory();
  }

  /** A link that is accepted is answered, or in a peer's case at least left open. */
  private static boolean isAnswered(SocketFactory caller, Frame hello) {
    InetSocketAddress address = Notation.address(cluster.coordinator.address());
    try (Socket socket = caller.createSocket(address.getHostString(), address.getPort())) {
      socket.setSoTimeout(5_000);
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      for (Frame frame : List.of(hello, new RelayHeartbeat(0, RelayHeartbeat.Status.NEW, null))) {
        byte[] bytes = CoordinatorFrames.WIRE.encode(frame);
        out.writeInt(bytes.length);
        out.write(bytes);
      }
      return socket.getInputStream().read() >= 0;
    } catch (SocketTimeoutException e) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static Set<Access> rolesFor(String endpoint) {
    if (WRITES.contains(endpoint)) {
      return Set.of(Access.WRITE, Access.ADMIN);
    } else if (DEPLOYS.contains(endpoint)) {
      return Set.of(Access.DEPLOY, Access.ADMIN);
    }
    boolean changes =
        endpoint.startsWith("PUT")
            || endpoint.startsWith("DELETE")
            || endpoint.equals("POST /v1/backup/steps");
    return changes ? Set.of(Access.ADMIN) : Set.of(Access.values());
  }
}
