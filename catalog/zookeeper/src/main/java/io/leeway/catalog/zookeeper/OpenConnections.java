package io.leeway.catalog.zookeeper;

import io.leeway.security.Credentials;
import io.leeway.security.Role;
import java.net.Socket;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.apache.zookeeper.server.ServerCnxn;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a member's connections with whoever has only an old key, since TLS checks a certificate only
 * at the start.
 *
 * <p>Honest peers connect again once they have their new certificates, and so are not cut off when
 * the old ones are dropped. Members take turns to do that, so that the others keep a quorum.
 */
final class OpenConnections {
  private static final Logger LOG = LoggerFactory.getLogger(OpenConnections.class);

  static final long REVIEW_MS = 250;

  /** A member that has hung up on its leader is back within so many reviews. */
  private static final int REVIEWS_PER_TURN = 12;

  /** The certificates that the two ends of a connection between members showed. */
  private record Shown(X509Certificate own, X509Certificate peers, boolean isDialled) {}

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
    return credentials.contextFor(this::add, Role.CATALOG);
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
          hangUpIf(shown -> shown.isDialled() && isOutdated(shown));
        } else if (reviews == lastTurn * REVIEWS_PER_TURN) {
          hangUpIf(shown -> !isTrusted(shown.peers()));
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void add(Socket socket, X509Certificate peers) {
    SSLSocket tls = (SSLSocket) socket;
    // A session that was resumed would show no certificate, and so would not be watched.
    tls.getHandshakeSession().invalidate();
    amongMembers.put(
        tls, new Shown(credentials.ownKey().certificate(), peers, tls.getUseClientMode()));
  }

  private boolean isOutdated(Shown shown) {
    return !shown.own().equals(credentials.ownKey().certificate()) || !isTrusted(shown.peers());
  }

  private boolean isTrusted(X509Certificate certificate) {
    return credentials.follow(certificate).review();
  }

  private void closeIfUntrusted(ServerCnxn client) {
    Certificate[] chain = client.getClientCertificateChain();
    if (chain != null && !isTrusted((X509Certificate) chain[0])) {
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
