package io.leeway.security;

import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Trusts a certificate that the cluster's authority issued for one of certain roles. The role takes
 * the place of a host name, which would say less and would tie a certificate to a machine.
 */
final class RoleTrust extends X509ExtendedTrustManager {
  /** TLS 1.3 has no key exchange to name, and this is the JDK's word for that. */
  private static final String ANY_EXCHANGE = "UNKNOWN";

  private final Supplier<X509TrustManager> authority;
  private final Set<Role> roles;
  private final BiConsumer<Socket, X509Certificate[]> onTrusted;

  RoleTrust(Supplier<X509TrustManager> authority, Set<Role> roles) {
    this(authority, roles, (socket, chain) -> {});
  }

  RoleTrust(
      Supplier<X509TrustManager> authority,
      Set<Role> roles,
      BiConsumer<Socket, X509Certificate[]> onTrusted) {
    this.onTrusted = onTrusted;
    this.authority = authority;
    this.roles = roles;
  }

  /** The JDK's own validation of a chain, against the certificates in this text. */
  static X509TrustManager validatorOf(String pem) {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (X509Certificate certificate : Pem.certificates(pem)) {
        store.setCertificateEntry("authority-" + store.size(), certificate);
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(store);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("its certificates cannot be trusted: " + e, e);
    }
  }

  /** Whether one of these authorities signed a certificate, whatever its dates. */
  static boolean isSignedBy(X509TrustManager authority, X509Certificate certificate) {
    for (X509Certificate issuer : authority.getAcceptedIssuers()) {
      try {
        certificate.verify(issuer.getPublicKey());
        return true;
      } catch (GeneralSecurityException ofAnotherIssuer) {
        // There are two during a rotation.
      }
    }
    return false;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    authority.get().checkClientTrusted(chain, ANY_EXCHANGE);
    checkRole(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    authority.get().checkServerTrusted(chain, ANY_EXCHANGE);
    checkRole(chain[0]);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkClientTrusted(withoutProcessKey(chain, socket), type);
    onTrusted.accept(socket, chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    checkServerTrusted(withoutProcessKey(chain, socket), type);
    onTrusted.accept(socket, chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, type);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, type);
  }

  /**
   * Empty, since the peer has only one certificate to offer, and a list would be out of date after
   * a rotation.
   */
  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }

  private static X509Certificate[] withoutProcessKey(X509Certificate[] chain, Socket socket)
      throws CertificateException {
    if (!OwnKey.isOfProcess(socket)) {
      return chain;
    } else if (chain.length != 2) {
      throw new CertificateException("a process's key must come with its endorser's certificate");
    }
    try {
      chain[0].verify(chain[1].getPublicKey());
    } catch (GeneralSecurityException e) {
      throw new CertificateException("the process's key is not endorsed", e);
    }
    return new X509Certificate[] {chain[1]};
  }

  private void checkRole(X509Certificate certificate) throws CertificateException {
    Identity identity;
    try {
      identity = Identity.of(certificate);
    } catch (IllegalArgumentException e) {
      throw new CertificateException(e.getMessage(), e);
    }
    if (!roles.contains(identity.role())) {
      throw new CertificateException(
          "the certificate is that of " + identity + ", not of " + roles);
    }
  }
}
