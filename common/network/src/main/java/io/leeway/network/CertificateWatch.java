package io.leeway.network;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.link.NewCertificate;
import io.leeway.security.CertifiedKey;
import io.leeway.security.Credentials;
import io.leeway.security.Identity;
import io.leeway.security.PeerCertificate;
import java.security.cert.CertificateEncodingException;
import java.security.cert.X509Certificate;
import java.util.Optional;

/**
 * Keeps one link's certificates current. Each end shows the other its new one, so new pins apply
 * and a rotation breaks no link, except those of whoever has only the old key.
 */
final class CertificateWatch {
  static final long REVIEW_US = 250_000;

  /** Each process reads its files at its own moment, up to two seconds apart. */
  private static final int REVIEWS_OF_GRACE = 8;

  /** What each end's proofs are bound to. Both are empty if this platform cannot bind them. */
  @SuppressWarnings("ArrayRecordComponent")
  record Bindings(byte[] own, byte[] peers) {
    static final Bindings NONE = new Bindings(new byte[0], new byte[0]);
  }

  private final Credentials credentials;
  private final PeerCertificate peer;
  private final Bindings bindings;
  private X509Certificate shown;
  private int reviewsUntrusted;

  /** Takes this end's certificate from before the handshake, and the other end's. */
  CertificateWatch(
      Credentials credentials, X509Certificate own, X509Certificate peers, Bindings bindings) {
    this.bindings = bindings;
    this.credentials = credentials;
    this.shown = own;
    this.peer = credentials.follow(peers);
  }

  Credentials credentials() {
    return credentials;
  }

  Identity peer() {
    return peer.identity();
  }

  void onOffer(NewCertificate offer) {
    require(
        bindings.peers().length > 0
            && peer.offer(offer.certificate(), offer.proof(), bindings.peers()),
        "it has not shown that its new certificate is its own");
  }

  /** A handshake that resumes an old session checks no certificate, so this must be asked first. */
  boolean isPeerTrusted() {
    return peer.review();
  }

  /**
   * Returns whether the link may go on. Call it every {@link #REVIEW_US} while the peer is not
   * trusted.
   */
  boolean reviewPeer() {
    reviewsUntrusted = peer.review() ? 0 : reviewsUntrusted + 1;
    return reviewsUntrusted <= REVIEWS_OF_GRACE;
  }

  /** Returns this end's certificate, if the peer has yet to be shown it. */
  Optional<NewCertificate> takeNews() {
    CertifiedKey own = credentials.ownKey();
    if (own.certificate().equals(shown)) {
      return Optional.empty();
    }
    shown = own.certificate();
    try {
      return Optional.of(
          new NewCertificate(shown.getEncoded(), PeerCertificate.proofOf(own, bindings.own())));
    } catch (CertificateEncodingException e) {
      throw new IllegalStateException("a certificate that was parsed cannot be encoded", e);
    }
  }
}
