package io.leeway.server;

import static io.leeway.server.Cluster.await;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.client.Answer;
import io.leeway.client.TlsTrust;
import io.leeway.network.Newcomers;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client with no token makes the API hold is limited, and only strangers pay for it. */
@Timeout(120)
@ResourceLock(SecureCluster.LOCK)
class StrangerTest {
  /** Decoded, it takes half a megabyte. */
  private static final String LARGE_HEAD =
      "GET /" + "x".repeat(65_000) + " HTTP/1.1\r\n" + "a:b\r\n".repeat(2_700);

  /** Together they hold over 64 MiB. */
  private static final int STRANGERS = 130;

  @TempDir Path dir;

  @Test
  void unfinishedRequestsAreCutOffAndAnOlderOneWithATokenIsNot() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.start(cluster.config("s1", cluster.relay.address()), 42);
      cluster.admin.putQuery("bystander", "sum(load) within 1");
      SocketFactory tls =
          TlsTrust.inAuthority(cluster.keys.authorityCertificate()).getSocketFactory();
      String token = Files.readString(cluster.keys.adminToken()).strip();
      String body = "{\"query\": \"sum(load) within 2\"}";
      Socket slow =
          send(
              cluster,
              tls,
              "PUT /v1/queries/slow HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n "
                  .formatted(token, 1 + body.length()));

      List<Socket> strangers = new ArrayList<>();
      while (strangers.size() < STRANGERS) {
        // Half of them finish the head, and hold back the body.
        String end = strangers.size() % 2 == 0 ? "" : "Content-Length: 9\r\n\r\n";
        strangers.add(send(cluster, tls, LARGE_HEAD + end));
      }

      await(() -> strangers.stream().filter(StrangerTest::isClosed).count(), closed -> closed > 0);
      slow.getOutputStream().write(body.getBytes(US_ASCII));
      assertThat(new String(slow.getInputStream().readNBytes(10), US_ASCII))
          .isEqualTo("HTTP/1.1 2");
      await(
          () -> cluster.admin.answer("bystander"),
          answer -> answer.status() == Answer.Status.BOUNDED && answer.members() == 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofUnfinishedHandshakesTheBusiestHostsOldestIsCutOff(boolean atLinkPort) throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      cluster.start(cluster.config("s1", cluster.relay.address()), 42);
      cluster.admin.putQuery("bystander", "sum(load) within 1");
      int port =
          atLinkPort
              ? URI.create("//" + cluster.coordinator.address()).getPort()
              : cluster.coordinator.httpAddress().getPort();
      InetAddress loopback = InetAddress.getByName("127.0.0.1");
      InetAddress elsewhere = InetAddress.getByName("127.0.0.2");

      Socket older = cluster.own(new Socket(loopback, port));
      List<Socket> strangers = new ArrayList<>();
      while (strangers.size() < Newcomers.MOST) {
        strangers.add(cluster.own(new Socket(loopback, port, elsewhere, 0)));
      }

      await(() -> isClosed(strangers.get(0)), closed -> closed);
      // Only the limit can close the later one first, since all have the same time to finish.
      assertThat(isClosed(older)).isFalse();
      await(
          () -> cluster.admin.answer("bystander"),
          answer -> answer.status() == Answer.Status.BOUNDED && answer.members() == 1);
    }
  }

  private static Socket send(SecureCluster cluster, SocketFactory tls, String request)
      throws IOException {
    URI address = cluster.coordinator.httpAddress();
    Socket socket = cluster.own(tls.createSocket(address.getHost(), address.getPort()));
    socket.setTcpNoDelay(true);
    try {
      socket.getOutputStream().write(request.getBytes(US_ASCII));
    } catch (IOException cutOff) {
      socket.close();
    }
    return socket;
  }

  private static boolean isClosed(Socket socket) {
    try {
      socket.setSoTimeout(1);
      socket.getInputStream().readAllBytes();
      return true;
    } catch (SocketTimeoutException e) {
      return false;
    } catch (IOException e) {
      return true;
    }
  }
}
