package io.leeway.catalog.zookeeper;

import static io.leeway.protocol.time.LivenessTimes.SURVEY_WAIT_US;

import io.leeway.protocol.seal.Expiry;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out, when asked, whether one member is serving and when its certificate expires. */
final class MemberCheck {
  private static final Logger LOG = LoggerFactory.getLogger(MemberCheck.class);
  private static final long CERTIFICATE_MAX_AGE_US = 60_000_000;
  private static final int HANDSHAKE_TIMEOUT_MS = 2_000;

  private final InetSocketAddress member;
  private final @Nullable SSLContext tls;
  private volatile List<Expiry> keys = List.of();
  private volatile boolean hasLostWrites;
  private volatile int ensembleSize;

  // The rest belongs to the log's thread.
  private @Nullable Session session;
  private long certificateDueUs = Long.MIN_VALUE;

  MemberCheck(InetSocketAddress member, @Nullable SSLContext tls) {
    this.member = member;
    this.tls = tls;
  }

  void onOpened(Session opened, int members) {
    ensembleSize = members;
    session = opened;
    hasLostWrites = false;
    certificateDueUs = Long.MIN_VALUE;
  }

  void onShunned(boolean forLostWrites) {
    hasLostWrites = forLostWrites;
  }

  /** A session that is renewed is lost only after its successor has opened. */
  void onLost(Session lost) {
    if (lost.equals(session)) {
      session = null;
    }
  }

  /** Never fails. A member that has long left a request unanswered is not waited for again. */
  CompletableFuture<MemberHealth> run() {
    long nowUs = Clock.SYSTEM.monotonicUs();
    if (session == null || session.waitedUs(nowUs) > SURVEY_WAIT_US) {
      return CompletableFuture.completedFuture(notServing());
    }
    CompletableFuture<Boolean> serving =
        session
            .send(Request.confirmation(session.lastIndex()))
            .thenCombine(
                session.send(Request.wouldTakeEntry(session.lastIndex(), 0)),
                (index, takesEntries) -> takesEntries)
            .exceptionally(failure -> false)
            .completeOnTimeout(false, SURVEY_WAIT_US, TimeUnit.MICROSECONDS);
    return maybeReadCertificate(nowUs).thenCompose(read -> serving).thenApply(this::health);
  }

  /** May be called on any thread. */
  MemberHealth notServing() {
    return health(false);
  }

  private MemberHealth health(boolean serving) {
    return new MemberHealth(Addresses.format(member), serving, hasLostWrites, keys, ensembleSize);
  }

  /**
   * A session keeps the certificate that it began with, so only a new handshake shows a new one.
   */
  private CompletableFuture<Boolean> maybeReadCertificate(long nowUs) {
    SSLContext context = tls;
    if (context == null || nowUs < certificateDueUs) {
      return CompletableFuture.completedFuture(false);
    }
    certificateDueUs = nowUs + CERTIFICATE_MAX_AGE_US;
    return CompletableFuture.supplyAsync(
            () -> readCertificate(context),
            task -> Threads.daemon("catalog-certificate", task).start())
        .completeOnTimeout(false, SURVEY_WAIT_US, TimeUnit.MICROSECONDS);
  }

  private boolean readCertificate(SSLContext context) {
    try (SSLSocket socket = (SSLSocket) context.getSocketFactory().createSocket()) {
      socket.connect(
          new InetSocketAddress(member.getHostString(), member.getPort()), HANDSHAKE_TIMEOUT_MS);
      socket.setSoTimeout(HANDSHAKE_TIMEOUT_MS);
      X509Certificate shown = (X509Certificate) socket.getSession().getPeerCertificates()[0];
      keys = List.of(new Expiry(Expiry.Key.CERTIFICATE, shown.getNotAfter().toInstant()));
      return true;
    } catch (IOException e) {
      LOG.debug("Cannot read the certificate of catalog member {}", member, e);
      return false;
    }
  }
}
