package io.leeway.catalog.zookeeper;

import io.leeway.security.Credentials;
import io.leeway.security.Role;
import io.leeway.security.authority.ProcessKey;
import java.net.Socket;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a member's connections with whoever has only an old key, since TLS checks a certificate only
 * at the start.
 *
 * <p>Members connect by the {@linkplain ProcessKey keys of their processes}. Such a connection
 * outlasts its certificate if a member that has a trusted one names that key as its own.
 *
 * <p>Coordinators and members of earlier releases connect again once they have their new
 * certificates. Members take turns to do that, so that the others keep a quorum.
 */
final class OpenConnections {
  private static final Logger LOG = LoggerFactory.getLogger(OpenConnections.class);

  static final long REVIEW_MS = 250;

  /** A member that has hung up on its leader is back within so many reviews. */
  private static final int REVIEWS_PER_TURN = 12;

  /** The certificates that the two ends of a connection between members showed. */
  private record Shown(
      X509Certificate own,
      X509Certificate peers,
      @Nullable String peersProcessKey,
      boolean isDialled) {}

  private final MemberConfig config;
  private final Credentials credentials;
  private final Map<Socket, Shown> amongMembers = new ConcurrentHashMap<>();
  private Object edition;

  OpenConnections(MemberConfig config, Credentials credentials) {
    this.config = config;
    this.credentials = credentials;
    this.edition = credentials.edition();
  }

  /** Returns a context for the replication and election ports, whose sockets are watched. */
  SSLContext contextForMembers() {
    return credentials.contextFor(ProcessKey::endorsedBy, this::add, Role.CATALOG);
  }

  /** Runs until it is interrupted. */
  void watch(ServerCnxnFactory clientPort) {
    try {
      long lastTurn = config.members().size() + 1L;
      for (long reviews = lastTurn * REVIEWS_PER_TURN + 1; ; reviews++) {
        Thread.sleep(REVIEW_MS);
        amongMembers.keySet().removeIf(Socket::isClosed);
        // Not at the handshake: a member asks to be called back by a greeting and an orderly close.
        amongMembers.keySet().forEach(Sockets::resetOnClose);
        Object latest = credentials.edition();
        if (!latest.equals(edition)) {
          edition = latest;
          reviews = 0;
          clientPort.getConnections().forEach(this::closeIfUntrusted);
        } else if (reviews == (long) config.id() * REVIEWS_PER_TURN) {
          hangUpIf(
              shown -> shown.isDialled() && shown.peersProcessKey() == null && isOutdated(shown));
        } else if (reviews == lastTurn * REVIEWS_PER_TURN) {
          hangUpIf(
              shown ->
                  !credentials.stillTrusts(shown.peers())
                      && !isVouchedFor(shown.peersProcessKey()));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void add(Socket socket, X509Certificate[] chain) {
    SSLSocket tls = (SSLSocket) socket;
    // A session that was resumed would show no certificate, and so would not be watched.
    tls.getHandshakeSession().invalidate();
    String processKey =
        Credentials.PROCESS_KEYS.equals(tls.getHandshakeApplicationProtocol())
            ? ProcessKey.nameOf(chain[0].getPublicKey())
            : null;
    X509Certificate peers = chain[processKey == null ? 0 : 1];
    amongMembers.put(
        tls,
        new Shown(credentials.ownKey().certificate(), peers, processKey, tls.getUseClientMode()));
  }

  private boolean isVouchedFor(@Nullable String processKey) {
    // A new context has no session to resume, so each answer's certificate is checked.
    SSLContext tls = credentials.contextFor(Role.CATALOG);
    return processKey != null
        && IntStream.rangeClosed(1, config.members().size())
            .filter(id -> id != config.id())
            .mapToObj(id -> MemberStatusServer.askProcessKey(id, config.statusAddress(id), tls))
            .flatMap(Optional::stream)
            .anyMatch(processKey::equals);
  }

  private boolean isOutdated(Shown shown) {
    return !shown.own().equals(credentials.ownKey().certificate())
        || !credentials.stillTrusts(shown.peers());
  }

  private void closeIfUntrusted(ServerCnxn client) {
    Certificate[] chain = client.getClientCertificateChain();
    if (chain != null && !credentials.stillTrusts((X509Certificate) chain[0])) {
      LOG.warn(
          "Hanging up on {}, whose certificate is no longer trusted",
          client.getRemoteSocketAddress());
      client.close(ServerCnxn.DisconnectReason.SASL_AUTH_FAILURE);
    }
  }

  private void hangUpIf(Predicate<Shown> isOver) {
    amongMembers.forEach(
        (socket, shown) -> {
          if (isOver.test(shown)) {
            LOG.info(
                "Hanging up on {}, since the certificates have changed",
                socket.getRemoteSocketAddress());
            Sockets.hangUp(socket);
          }
        });
  }
}
