package io.leeway.security;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Set;
import java.util.function.Supplier;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * The certificate of the other end of an open connection. TLS checks it only at the start, so this
 * checks it again whenever the authority changes, and lets the peer replace it with a newer one of
 * the same role and zone. It belongs to one thread.
 */
public final class PeerCertificate {
  private static final String ALGORITHM = "SHA256withECDSA";

  /** Keeps a signature from meaning anything to TLS, which uses the same key. */
  private static final byte[] PURPOSE =
      "leeway new certificate".getBytes(StandardCharsets.US_ASCII);

  private final Supplier<X509TrustManager> authority;
  private X509Certificate current;
  private Identity identity;

  /** It waits here if this end has yet to be given the authority that issued it. */
  private @Nullable X509Certificate offered;

  private @Nullable X509TrustManager judgedBy;
  private boolean isTrusted;

  PeerCertificate(Supplier<X509TrustManager> authority, X509Certificate shown) {
    this.authority = authority;
    this.current = shown;
    this.identity = Identity.of(shown);
  }

  /**
   * Returns the signature with which the holder of a key offers its certificate.
   *
   * @param binding is different for each end of each connection, so no peer can pass the proof on
   */
  public static byte[] proofOf(CertifiedKey own, byte[] binding) {
    try {
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initSign(own.key());
      signature.update(PURPOSE);
      signature.update(binding);
      signature.update(own.certificate().getEncoded());
      return signature.sign();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this process's key cannot sign", e);
    }
  }

  public Identity identity() {
    return identity;
  }

  /** Returns false unless the peer holds the certificate's key, and keeps its role and zone. */
  public boolean offer(byte[] certificate, byte[] proof, byte[] binding) {
    try {
      X509Certificate next =
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(new ByteArrayInputStream(certificate));
      Signature signature = Signature.getInstance(ALGORITHM);
      signature.initVerify(next.getPublicKey());
      signature.update(PURPOSE);
      signature.update(binding);
      signature.update(certificate);
      Identity claimed = Identity.of(next);
      if (!signature.verify(proof)
          || claimed.role() != identity.role()
          || !claimed.zone().equals(identity.zone())) {
        return false;
      }
      offered = next;
      judgedBy = null;
      return true;
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      return false;
    }
  }

  /**
   * Adopts an offered certificate if it can, and returns whether the peer is still trusted. Dates
   * count only until it is first trusted, so that a rotation can replace expired certificates.
   */
  public boolean review() {
    X509TrustManager present = authority.get();
    if (present != judgedBy) {
      judgedBy = present;
      if (offered != null && isIssuedBy(present, offered)) {
        current = offered;
        identity = Identity.of(current);
        offered = null;
      }
      isTrusted = isTrusted ? RoleTrust.isSignedBy(present, current) : isIssuedBy(present, current);
    }
    return isTrusted;
  }

  private boolean isIssuedBy(X509TrustManager issuer, X509Certificate certificate) {
    try {
      new RoleTrust(() -> issuer, Set.of(identity.role()))
          .checkClientTrusted(new X509Certificate[] {certificate}, "");
      return true;
    } catch (CertificateException e) {
      return false;
    }
  }
}
